package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Only the leader knows who is connected, so the ledger goes by who has voted. A worker whose record has not changed
// for a while lives in the store, and is read back whole when it returns or its vote is counted again.
// Whoever holds it meanwhile, as its session does, still has the only object for it. An owner is in memory while one of its workers is.

// A workerStatus is all that the index says of a worker, and that can change. The zero value is of one that it lacks.
type workerStatus struct {
	known, notable, left bool
	group                string
}

func (w *Worker) status() workerStatus { return workerStatus{true, w.isNotable(), w.Left(), w.Group()} }

// isNotable reports whether the worker stays in memory for good, since some rules look at all such.
func (w *Worker) isNotable() bool {
	return w.Vouched() || len(w.Verdicts()) > 0 || !w.MayVote() || w.BannedAt() > 0 || w.Unconfirmed() != nil
}

func (book *workerBook) listingOf(w *Worker, status workerStatus) (l listing) {
	if !status.known {
		return l
	}
	id, owner := uint64(w.id), uint64(w.Owner())
	l.note(listKey(workerKeyList, string(w.PublicKey())), id)
	l.note(listKey(ownerNameList, book.ownerKey(w.owner.Name)), owner)
	l.list(listKey(ownedList), owner, id)
	if w.record.Number != 0 {
		l.note(withNumbers(listKey(numberList), uint64(w.record.Number)), id)
	}
	if status.notable {
		l.list(listKey(notableList), id)
	}
	if !status.left {
		for _, group := range slices.Compact([]string{"", status.group}) {
			l.list(listKey(stayingList, group), owner, id)
		}
	}
	return l
}

// Worker returns the worker with an id, or nil. Several goroutines may call it at once.
func (book *workerBook) Worker(id WorkerID) *Worker {
	if id == 0 || int(id) > book.workers.Len() {
		return nil
	}
	if w := book.workers.Get(int(id - 1)); w != nil {
		return w
	}
	return book.workers.Fill(int(id-1), func() *Worker { return book.queueWorker(book.readWorker(id)) })
}

// peekWorker is [workerBook.Worker] for one that exists, and leaves the cache as it is.
func (book *workerBook) peekWorker(id WorkerID) *Worker {
	w := book.WorkerAtHand(id)
	if w == nil {
		book.workers.Exclusively(func() { w = book.readWorker(id) })
	}
	return w
}

// readWorker reads the store even if somebody holds the worker, so that what a simulated store sees does not depend on the collector.
func (book *workerBook) readWorker(id WorkerID) *Worker {
	r, owner := &schema.Worker{}, &schema.Owner{}
	book.read(numberKey(workerKind, uint64(id)), r)
	book.read(numberKey(ownerKind, uint64(r.Owner)), owner)
	w := &Worker{record: r, id: id, owner: book.ownersInUse.Of(r.Owner, owner)}
	w.listedAs, w.rank = w.status(), book.rankOf(w)
	return book.departed.Of(id, w)
}

// queueWorker is for one that comes into the cache.
func (book *workerBook) queueWorker(w *Worker) *Worker {
	w.usedAt, book.inMemory = book.checkpoints, append(book.inMemory, w)
	return w
}

// saveWorker comes after any change to a worker's record or its owner's.
func (book *workerBook) saveWorker(w *Worker) {
	if !w.unsaved {
		w.unsaved, w.usedAt, book.unsaved.workers = true, book.checkpoints, append(book.unsaved.workers, w)
		book.holdWorker(w)
	}
	book.listIfNotable(w)
	book.countTrust(w)
}

// holdWorker lets a worker be found without the store.
func (book *workerBook) holdWorker(w *Worker) {
	if !w.keyed {
		w.keyed, book.workerIDs[string(w.PublicKey())] = true, w.id
		book.workers.Fill(int(w.id-1), func() *Worker { return book.queueWorker(w) })
	}
}

// trimWorkers follows a checkpoint. It looks at those that have waited longest for that, and puts back any that must stay.
func (l *Ledger) trimWorkers() {
	const mostLooks = 4096
	for range min(len(l.inMemory)-l.rules.Cache.Workers, mostLooks) {
		w := l.inMemory[0]
		l.inMemory[0], l.inMemory = nil, l.inMemory[1:]
		if !l.isStored(w.usedAt+l.rules.Cache.WorkerCheckpoints) || w.isNotable() || slices.ContainsFunc(w.votedIn, l.isUnderItsVoters) {
			l.inMemory = append(l.inMemory, w)
			continue
		}
		w.keyed, w.votedIn = false, nil
		l.departed.Of(w.id, w)
		l.workers.Set(int(w.id-1), nil)
		delete(l.workerIDs, string(w.PublicKey()))
		delete(l.keyedNumbers, w.record.Number)
		delete(l.ownerIDs, l.ownerKey(w.owner.Name))
	}
	l.workerIDs, l.ownerIDs = l.workerIDsRoom.Shrunk(l.workerIDs), l.ownerIDsRoom.Shrunk(l.ownerIDs)
	l.departed.Prune()
	l.ownersInUse.Prune()
}

// owner returns one that exists.
func (book *workerBook) owner(id uint32) (owner *schema.Owner) {
	key, stored := numberKey(ownerKind, uint64(id)), &schema.Owner{}
	value, _ := book.find(key) // one that is not stored yet is held by its worker
	mustHaveRead(key, stored.UnmarshalVT(value))
	book.workers.Exclusively(func() { owner = book.ownersInUse.Of(id, stored) })
	return owner
}

func (book *workerBook) loadNotableWorkers() {
	book.workers.Grow(int(book.census.Workers))
	prefix := listKey(notableList)
	for id := range book.scan(prefix, prefix) {
		book.listWorker(book.Worker(WorkerID(binary.BigEndian.Uint64(id))))
	}
}

func (book *workerBook) startListingWorkers() {
	book.pool.TrustedWorkers = 0
	for _, owner := range book.allOwners {
		owner.Ranks, owner.Trusted = nil, 0
	}
	for _, w := range book.inMemory {
		w.rank = rank{}
		book.saveWorker(w)
	}
	if book.stored != nil {
		book.allOwners = nil
	}
}

// WorkersAtHand returns, in no order, those that have voted or joined lately, and all that
// are vouched for, have a verdict or were ever banned. It reads nothing. No rule may depend on which others it has.
func (book *workerBook) WorkersAtHand() (workers []*Worker) {
	book.workers.Exclusively(func() { workers = book.inMemory })
	return workers
}

// WorkerAtHand returns nil unless the worker with an id, which must exist, is among [workerBook.WorkersAtHand].
func (book *workerBook) WorkerAtHand(id WorkerID) *Worker { return book.workers.Get(int(id - 1)) }

// A WorkerFilter asks for the workers with an owner's name and a standing. Either may be empty.
type WorkerFilter struct {
	Owner    string
	Standing Standing
	// AnySpelling takes the owner's name as an invitation does, whatever its case and spaces.
	AnySpelling bool
}

// Passes reports whether a worker is one that a filter asks for.
func (book *workerBook) Passes(w *Worker, f WorkerFilter) bool {
	isOwned := f.Owner == "" || f.Owner == w.OwnerName() || f.AnySpelling && book.ownerKey(f.Owner) == book.ownerKey(w.OwnerName())
	return isOwned && (f.Standing == "" || f.Standing == book.Standing(w))
}

// WorkersAfter yields, after an id, all the workers that pass a filter, and any others that it had to look at.
func (book *workerBook) WorkersAfter(after WorkerID, f WorkerFilter) iter.Seq[*Worker] {
	return func(yield func(*Worker) bool) {
		last := after
		if number, listed := book.findNumber(listKey(ownerNameList, book.ownerKey(f.Owner))); listed && f.Owner != "" {
			prefix := withNumbers(listKey(ownedList), number)
			for id := range book.scan(prefix, withNumbers(prefix, uint64(after)+1)) {
				if last = WorkerID(binary.BigEndian.Uint64(id)); !yield(book.peekWorker(last)) {
					return
				}
			}
		}
		// An owner's list lacks only its newest workers.
		restAreAtHand := f.Owner != "" || f.Standing == Caught || f.Standing == Banned
		for id := last + 1; int(id) <= book.workers.Len(); id++ {
			if (!restAreAtHand || book.WorkerAtHand(id) != nil) && !yield(book.peekWorker(id)) {
				return
			}
		}
	}
}

// Workers reads all workers, by id. That is too slow for a pool at work.
func (book *workerBook) Workers() []*Worker {
	if !book.consultsStore() {
		return book.inMemory
	}
	return slices.Collect(book.WorkersAfter(0, WorkerFilter{}))
}

// HasWorker reports whether some worker passes a test, among those that have not left, may run a group's jobs, and
// whose owner and id are wanted. It reads no other worker, so a few large offices or a crowd that left long ago cost little.
func (book *workerBook) HasWorker(group string, wanted func(owner uint32) bool, wantedID func(WorkerID) bool, test func(*Worker) bool) bool {
	passes := func(w *Worker) bool {
		return !w.Left() && (group == "" || group == w.Group()) && wanted(w.Owner()) && wantedID(w.id) && test(w)
	}
	if slices.ContainsFunc(book.WorkersAtHand(), passes) {
		return true
	}
	prefix := listKey(stayingList, group)
	for next := prefix; next != nil; {
		from := next
		next = nil
		for rest := range book.scan(prefix, from) {
			owner, id := binary.BigEndian.Uint64(rest), WorkerID(binary.BigEndian.Uint64(rest[8:]))
			if !wanted(uint32(owner)) {
				next = withNumbers(prefix, owner+1)
				break
			}
			if book.WorkerAtHand(id) == nil && wantedID(id) && passes(book.Worker(id)) {
				return true
			}
		}
	}
	return false
}

// NotableWorkers returns, in no order, all that are vouched for, have a verdict or were ever banned, and some that once were.
func (book *workerBook) NotableWorkers() []*Worker { return book.notable }
