package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Records refer to each other, so a ledger that has lost some cannot be loaded. Salvage first takes them from
// other states of the pool where they cannot have changed much. It then deletes whatever belongs to one that is
// still lost, and puts a stand-in wherever something that stays refers to it.

// linkedKinds names in words the kinds of record that this can make up for.
var linkedKinds = map[byte]string{
	accountKind: "accounts", invitationKind: "invitations", workerKind: "machines", ownerKind: "machines", requestKind: "answered requests",
	setKind: "sets", jobKind: "jobs", blobKind: "files", uploadKind: "files", packKind: "files", subtreeKind: "outputs", batchKind: "outputs", crateKind: "outputs",
}

// A donor visits the records of another state of the same pool, in order.
type donor = func(visit func(key, value []byte))

// A patcher makes one store fit to load.
type patcher struct {
	store  Draft
	gaps   keyvalue.Gaps
	donors []donor
	pool   *schema.Pool
	// jobs are those that the store has, by id. known has the analysts of all that anything tells of.
	jobs  map[uint64]*schema.Job
	known map[uint64]string
	patches
}

// patches are what a [patcher] leaves for the loaded ledger to deal with.
type patches struct {
	// earlierJobs are as a donor had them, by id.
	earlierJobs map[uint64]bool
	lostJobs    []Loss
	lostWorkers []WorkerID
	// deleted has the ids of the jobs and sets whose deletion is in the audit log.
	deleted map[uint64]bool
	// disputes has those that the audit log has not lifted, by the jobs' serials.
	disputes map[uint64]*schema.Verdict
	// liftedAt has the log index at which it last lifted one.
	liftedAt map[uint64]uint64
}

// hasRevived reports that a job is as a donor had it before its deletion.
func (p patches) hasRevived(j *Job) bool {
	return p.earlierJobs[j.ID()] && !j.Deleted() && (p.deleted[j.ID()] || p.deleted[j.Order().Set])
}

func kindsTouchedBy(gaps keyvalue.Gaps) (words []string) {
	for kind, word := range linkedKinds {
		if gaps.Touch([]byte{kind}) {
			words = append(words, word)
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}

func patchRecords(store Draft, gaps keyvalue.Gaps, donors []donor) (patches, error) {
	p := &patcher{store: store, gaps: gaps, donors: donors, jobs: map[uint64]*schema.Job{}, known: map[uint64]string{}}
	p.earlierJobs, p.deleted, p.disputes = map[uint64]bool{}, map[uint64]bool{}, map[uint64]*schema.Verdict{}
	p.liftedAt = map[uint64]uint64{}
	// Each step reads what the last has written.
	for _, step := range []func(Writer) error{p.readJobs, p.takeJobs, p.takeTheirRecords, p.dropOrphans, p.replaceJobs, p.replaceWorkers, p.replaceOwners} {
		var err error
		if failed := store.Change(func(w Writer) { err = step(w) }); failed != nil || err != nil {
			return p.patches, cmp.Or(failed, err)
		}
	}
	return p.patches, store.Change(func(w Writer) { w.Delete([]byte{censusKind}) }) // so the index is made anew
}

// isLater reports whether a record of a job has something that another lacks, and that a job only gains.
func isLater(r, other *schema.Job) bool {
	isSealed := func(r *schema.Job) bool { return r.State == schema.State_STATE_SEALED }
	return isSealed(r) && !isSealed(other) || r.Result != nil && other.Result == nil || r.Dispute != nil && other.Dispute == nil
}

// takeJobs leaves out their votes, which may have changed since, and so may who they are shared with.
func (p *patcher) takeJobs(w Writer) error {
	for _, records := range p.donors {
		records(func(key, value []byte) {
			r := &schema.Job{}
			if key[0] != jobKind || !p.gaps.Have(key) || r.UnmarshalVT(value) != nil || cmp.Or(r.LogIndex, r.Serial) > p.pool.Applied {
				return
			}
			if r.Dispute.GetIndex() < p.liftedAt[r.Serial] {
				r.Dispute, r.Contradictions = nil, nil
			}
			if r.Result != nil {
				r.Dispute = cmp.Or(r.Dispute, p.disputes[r.Serial])
			}
			if taken := p.jobs[r.Order.Id]; taken == nil || isLater(r, taken) {
				r.Settings.SharedWith = nil
				p.jobs[r.Order.Id], p.earlierJobs[r.Order.Id] = r, true
				w.Set(key, marshal(r))
				w.DeletePrefix(numberKey(pageKind, r.Serial))
				w.DeletePrefix(numberKey(subtreeKind, r.Serial))
				w.DeletePrefix(numberKey(crateKind, r.Order.Id))
			}
		})
	}
	return nil
}

// takeTheirRecords gives no account its token, which may have been revoked since.
func (p *patcher) takeTheirRecords(w Writer) error {
	sets := map[uint64]bool{}
	for _, r := range p.jobs {
		sets[r.Order.Set] = true
	}
	for _, records := range p.donors {
		sameOutputs := p.jobsWithTheSameResult(records)
		records(func(key, value []byte) {
			take := p.gaps.Have(key)
			switch key[0] {
			case accountKind:
				account := &schema.Account{}
				take = take && account.UnmarshalVT(value) == nil
				account.TokenHash, account.Lapsed = nil, account.Lapsed || isHash(account.TokenHash)
				value = marshal(account)
			case blobKind:
			case packKind:
				take = take && serialIn(key) <= p.pool.Applied
			case setKind:
				set := &schema.Set{}
				if take = take && sets[serialIn(key)] && set.UnmarshalVT(value) == nil; take && set.Settings != nil {
					set.Settings.SharedWith = nil
				}
				value = marshal(set)
			case subtreeKind, crateKind:
				id, same := sameOutputs[string(key[:1+8])]
				take = same && (take || p.earlierJobs[id])
			default:
				take = false
			}
			if take {
				w.Set(key, value)
			}
		})
	}
	return nil
}

// jobsWithTheSameResult returns their ids, by the prefixes of their subtrees' and crates' keys.
func (p *patcher) jobsWithTheSameResult(records donor) map[string]uint64 {
	ids := map[string]uint64{}
	records(func(key, value []byte) {
		if r := (&schema.Job{}); key[0] == jobKind && r.UnmarshalVT(value) == nil && r.Result != nil {
			if id := r.Order.Id; bytes.Equal(marshal(p.jobs[id].GetResult()), marshal(r.Result)) {
				ids[string(numberKey(subtreeKind, r.Serial))], ids[string(numberKey(crateKind, id))] = id, id
			}
		}
	})
	return ids
}

// dropOrphans deletes all that belongs to a lost job, and the files that lay in a lost pack.
func (p *patcher) dropOrphans(w Writer) (err error) {
	owned := map[uint64]bool{} // ids and serials, which never meet
	for id, r := range p.jobs {
		owned[id], owned[r.Serial], owned[r.ValueSerial], owned[r.SumsSerial] = true, true, true, true
		if (&Job{record: r}).lacksBatches(p.gaps) {
			w.DeletePrefix(numberKey(pageKind, r.Serial))
		}
	}
	for _, kind := range []byte{pageKind, subtreeKind, batchKind, crateKind, archiveKind, valueKind, keptKind, rootKind} {
		err = errors.Join(err, p.store.Scan([]byte{kind}, func(key, _ []byte) error {
			if !owned[serialIn(key)] {
				w.Delete(key)
			}
			return nil
		}))
	}
	lacksPack := func(id uint64) bool {
		_, err := p.store.Get(numberKey(packKind, id))
		return err != nil
	}
	p.pool.LoosePacks = slices.DeleteFunc(p.pool.LoosePacks, lacksPack)
	w.Set([]byte{poolKind}, marshal(p.pool))
	return errors.Join(err, loader(blobKind, infallible(func(blob *schema.Blob) {
		if slices.ContainsFunc(blob.Extents, func(extent *schema.Extent) bool { return lacksPack(extent.Pack) }) {
			w.Delete(nameKey(blobKind, blob.Hash))
		}
	}))(p.store))
}

func (j *Job) lacksBatches(gaps keyvalue.Gaps) bool {
	return j.keepsItsBlocks() && gaps.Touch(numberKey(batchKind, j.ValueSerial()))
}

// replaceJobs lets a lost job that others rest on pass for a deleted one, and lists all that are lost.
func (p *patcher) replaceJobs(w Writer) error {
	bySerial := map[uint64]*schema.Job{}
	for _, r := range p.jobs {
		bySerial[r.Serial] = r
	}
	replaced := map[uint64]bool{}
	for _, serial := range slices.Sorted(maps.Keys(bySerial)) {
		reader := &Job{record: bySerial[serial]}
		for _, id := range reader.directSources() {
			if p.jobs[id] != nil || replaced[id] {
				continue
			}
			for bySerial[serial] != nil { // its own was lower, and is free
				serial--
			}
			order := &schema.Order{Id: id, Analyst: cmp.Or(p.known[id], reader.Order().Analyst), Group: reader.Order().Group}
			bySerial[serial] = &schema.Job{Order: order, Settings: &schema.Settings{}, Serial: serial, State: schema.State_STATE_DELETED, VotesDropped: true}
			p.known[id], replaced[id] = order.Analyst, true
			w.Set(numberKey(jobKind, serial), marshal(bySerial[serial]))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.known)) {
		_, lacksSet := p.store.Get(numberKey(setKind, id))
		if p.jobs[id] == nil && lacksSet != nil && (replaced[id] || !p.deleted[id]) {
			p.lostJobs = append(p.lostJobs, Loss{id, p.known[id]})
		}
	}
	return nil
}

// replaceWorkers keeps the others' ids, which are their places. It needs to know how many there were.
func (p *patcher) replaceWorkers(w Writer) error {
	var count uint64
	counted := false
	err := errors.Join(
		p.store.Scan([]byte{workerKind}, func(key, _ []byte) error { count = serialIn(key); return nil }),
		loader(censusKind, infallible(func(census *schema.Census) { count, counted = census.Workers, true }))(p.store),
	)
	if !counted && p.gaps.Have(numberKey(workerKind, count+1)) {
		return errRecordsLost
	}
	for id := uint64(1); id <= count; id++ {
		if key := numberKey(workerKind, id); p.gaps.Have(key) {
			p.replaceWorker(key, 0, w)
		}
	}
	return err
}

const lostName = "(lost with a damaged disk)"

func (p *patcher) replaceWorker(key []byte, owner uint32, w Writer) {
	nobodys := contract.HashOf(key)
	w.Set(key, marshal(&schema.Worker{PublicKey: nobodys[:], Owner: owner, Name: lostName, Left: true}))
	p.lostWorkers = append(p.lostWorkers, WorkerID(serialIn(key)))
}

// replaceOwners keeps the others' ids too. A lost owner's machines count as lost, since its next
// one will make a new owner of the same name, and the two would confirm each other's votes.
func (p *patcher) replaceOwners(w Writer) error {
	var count uint64
	err := errors.Join(
		p.store.Scan([]byte{ownerKind}, func(key, _ []byte) error { count = serialIn(key) + 1; return nil }),
		loader(workerKind, func(key []byte, r *schema.Worker) error {
			if p.gaps.Have(numberKey(ownerKind, uint64(r.Owner))) && !p.gaps.Have(key) {
				p.replaceWorker(key, r.Owner, w)
				if r.Banned {
					p.pool.BannedKeys = append(p.pool.BannedKeys, r.PublicKey)
				}
			}
			count = max(count, uint64(r.Owner)+1)
			return nil
		})(p.store),
	)
	for id := range count {
		if key := numberKey(ownerKind, id); p.gaps.Have(key) {
			w.Set(key, marshal(&schema.Owner{Name: lostName}))
		}
	}
	w.Set([]byte{poolKind}, marshal(p.pool))
	return err
}

// lacksRecords reports whether a job needs a source or a file whose record is lost.
func (l *Ledger) lacksRecords(j *Job, gaps keyvalue.Gaps, patched patches) bool {
	isLost := func(id uint64) bool {
		_, found := slices.BinarySearchFunc(patched.lostJobs, id, func(job Loss, id uint64) int { return cmp.Compare(job.ID, id) })
		return found
	}
	lacksBlob := func(hash contract.Hash) bool {
		return l.Blob(hash) == nil && (gaps.Have(nameKey(blobKind, hash[:])) || gaps.Touch([]byte{packKind}) || patched.earlierJobs[j.ID()])
	}
	lacksPack := func(id uint64) bool {
		return l.pack(id) == nil && (gaps.Have(numberKey(packKind, id)) || patched.earlierJobs[j.ID()])
	}
	lacksInput := l.NeedsOf(j).Inputs && (slices.ContainsFunc(j.directSources(), isLost) || slices.ContainsFunc(j.Order().Packs, lacksPack))
	return lacksInput || slices.ContainsFunc(j.blobsInUse(), lacksBlob)
}

// recountCrates brings a job's sums in line with the crates that are left, and reports whether any is lost.
func (l *Ledger) recountCrates(j *Job) (lost bool) {
	var size, shards uint64
	for _, crate := range l.crates[j.ID()] {
		size += crate.Object.Size
		for _, span := range crate.Spans {
			shards += packedSpan(span).unpack().Size()
		}
	}
	if size == j.record.CrateBytes && shards == j.record.CratedShards {
		return false
	}
	lost = shards < j.record.CratedShards
	l.saveJob(j)
	j.record.CrateBytes, j.record.CratedShards = size, shards
	return lost
}
