package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

// A Reader reads what [Ledger.Checkpoint] wrote.
type Reader = keyvalue.Reader

type record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func marshal(r record) []byte { return appendRecord([]byte{}, r) }

func appendRecord(data []byte, r record) []byte {
	size := r.SizeVT()
	data = slices.Grow(data, size)[:len(data)+size]
	if _, err := r.MarshalToSizedBufferVT(data[len(data)-size:]); err != nil {
		panic(err) // marshalling into a buffer of its own size cannot fail
	}
	return data
}

// unsaved is what has changed since the last checkpoint, so that a checkpoint
// costs as much as the changes, however large the ledger is.
type unsaved struct {
	records map[string]record // nil deletes
	// Every vote changes one of each of these, so they have flags in place of map entries.
	jobs    []*Job
	pages   []*page
	workers []*Worker
	// lastBatch is known to be among the records.
	lastBatch *schema.Batch
	// Jobs whose pages are to be deleted.
	forgotten    []*Job
	formerVoters []formerVoters
	// wholeIndex says that the index is yet to be written for the first time.
	wholeIndex bool
	sets       []*Set
}

func (c *clerk) save(key []byte, r record) { c.unsaved.records[string(key)] = r }

func (c *clerk) saveJob(j *Job) {
	c.touch(j)
	if !j.changed {
		c.onChange(j)
	}
	if !j.unsaved {
		j.unsaved, c.unsaved.jobs = true, append(c.unsaved.jobs, j)
	}
}

func (c *clerk) savePage(p *page) {
	if j := p.job; !j.changed && j.Sealed() { // a recheck may change nothing in its record
		c.onChange(j)
	}
	if !p.unsaved {
		p.unsaved, c.unsaved.pages = true, append(c.unsaved.pages, p)
	}
}

// Checkpoint writes the records that have changed since the last one.
func (l *Ledger) Checkpoint(store Writer) { l.WriteCheckpoint(store)() }

// WriteCheckpoint is the slow part of a checkpoint. It changes nothing that a view shows, so others
// may read the ledger meanwhile. Once they have stopped, and before the next command, the caller calls finish.
func (l *Ledger) WriteCheckpoint(store Writer) (finish func()) {
	store.Set([]byte{poolKind}, marshal(l.pool))
	for _, key := range slices.Sorted(maps.Keys(l.unsaved.records)) {
		if r := l.unsaved.records[key]; r != nil {
			store.Set([]byte(key), marshal(r))
		} else {
			store.Delete([]byte(key))
		}
	}
	// The store takes keys that come in order several times as fast.
	slices.SortFunc(l.unsaved.workers, func(a, b *Worker) int { return cmp.Compare(a.id, b.id) })
	l.unsaved.pages = slices.DeleteFunc(l.unsaved.pages, func(p *page) bool { return !p.unsaved })
	slices.SortFunc(l.unsaved.pages, func(a, b *page) int { return cmp.Compare(refOf(a), refOf(b)) })
	for _, w := range prefetch.Ahead(l.unsaved.workers, prefetchWorkers) {
		store.Set(numberKey(workerKind, uint64(w.id)), marshal(w.record))
		w.unsaved = false
	}
	for _, j := range l.unsaved.jobs {
		store.Set(numberKey(jobKind, j.record.Serial), marshal(j.record))
		j.unsaved = false
	}
	for _, s := range l.unsaved.sets {
		s.checkpoint(store)
	}
	if l.indexed {
		l.writeIndex(store)
	}
	for _, j := range l.unsaved.forgotten { // first, since some of its blocks may have been recalled since
		store.DeletePrefix(numberKey(pageKind, j.record.Serial))
	}
	pages, wholes := l.unsaved.pages, make([][]byte, len(l.unsaved.pages))
	for i, p := range pages {
		wholes[i] = p.checkpoint(store)
		p.unsaved, p.job.idle = false, false
	}
	l.unsaved = unsaved{records: map[string]record{}}
	return func() {
		for i, p := range pages {
			if wholes[i] != nil && p.done() {
				p.freeze(wholes[i])
			}
		}
		l.checkpoints++
		l.evictIdle()
		l.evictParked()
		if l.consultsStore() {
			l.trimSets()
			l.trimCache()
			l.trimWorkers()
		}
	}
}

// Load returns the ledger as it was at the store's last checkpoint. Later checkpoints must go to the same store.
func Load(rules Rules, store Reader) (*Ledger, error) {
	l := New(rules)
	l.stored = store
	// In this order: each kind refers only to earlier ones.
	loaders := []func(Reader) error{
		loader(poolKind, l.loadPool),
		loader(accountKind, infallible(l.indexAccount)),
		loader(invitationKind, infallible(l.indexInvitation)),
		loader(requestKind, infallible(l.indexRequest)),
		loader(censusKind, infallible(l.loadCensus)),
		l.loadWorkers,
		loader(blobKind, infallible(l.indexBlob)),
		loader(packKind, infallible(l.indexPack)),
		loader(uploadKind, infallible(func(u *schema.Upload) { l.uploads[u.Id] = u })),
		l.loadJobs,
		loader(subtreeKind, l.loadSubtree),
		loader(batchKind, l.loadBatch),
		loader(crateKind, l.loadCrate),
		l.loadLivePages,
	}
	for _, load := range loaders {
		var err error
		if unreadable := Reading(func() { err = load(store) }); unreadable != nil || err != nil {
			return nil, cmp.Or(unreadable, err)
		}
	}
	for _, j := range l.remembered {
		j.findLowestFailure()
		l.weighIfSealed(j)
	}
	if l.indexed {
		for _, j := range l.jobs {
			j.listed = j.listing()
			l.relistVoters(j)
		}
	}
	for _, w := range l.inMemory {
		l.holdWorker(w)
	}
	l.repairSpeeds()
	l.loadCharges()
	l.startIndexIfDue()
	l.reviewChanged()
	return l, nil
}

func (l *Ledger) loadWorkers(store Reader) error {
	if l.indexed {
		l.loadNotableWorkers()
		return nil
	}
	if err := loader(ownerKind, infallible(l.indexOwner))(store); err != nil {
		return err
	}
	return loader(workerKind, infallible(func(r *schema.Worker) { l.indexWorker(r, l.allOwners[r.Owner]) }))(store)
}

func (l *Ledger) loadJobs(store Reader) error {
	if l.indexed {
		l.loadTotals()
		l.loadLiveJobs()
		return nil
	}
	if err := loader(setKind, infallible(l.indexSet))(store); err != nil {
		return err
	}
	return loader(jobKind, l.loadJob)(store)
}

// loadLivePages reads those of the jobs in memory. One look at the store passes over all the waiting jobs before the next that has any.
func (l *Ledger) loadLivePages(store Reader) error {
	if !l.indexed {
		return l.loadPages(store)
	}
	var next uint64
	for _, j := range l.remembered {
		if next < j.Serial() {
			next = math.MaxUint64
			for rest := range l.scan([]byte{pageKind}, numberKey(pageKind, j.Serial())) {
				next = binary.BigEndian.Uint64(rest)
				break
			}
		}
		if next == j.Serial() {
			if err := l.loadPages(store, next); err != nil {
				return err
			}
		}
	}
	return nil
}

func loader[R any, P interface {
	*R
	record
}](kind byte, add func(key []byte, r P) error, within ...uint64,
) func(Reader) error {
	return func(store Reader) error {
		return store.Scan(numberKey(kind, within...), func(key, value []byte) error {
			r := P(new(R))
			err := r.UnmarshalVT(value)
			if err == nil {
				err = add(key, r)
			}
			if err != nil {
				return fmt.Errorf("ledger record %q: %w", key, err)
			}
			return nil
		})
	}
}

func infallible[R any](add func(*R)) func([]byte, *R) error {
	return func(_ []byte, r *R) error {
		add(r)
		return nil
	}
}

func (c *clerk) loadPool(_ []byte, r *schema.Pool) error {
	if r.Rules > schema.Version {
		return fmt.Errorf("the pool runs version %d of the rules, and this program knows up to %d: upgrade the program", r.Rules, schema.Version)
	}
	c.pool = r
	if !c.Founded() {
		return nil
	}
	return c.useSecret(r.Secret)
}
