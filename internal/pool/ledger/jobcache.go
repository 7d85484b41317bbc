package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A job rests once it has ended for good, and nothing is left to do for it but the checks of idle machines.
// It then lives in the store. Memory has every other job, and a cache of those that rest.
//
// Whoever holds a job that has left the cache still has the only object for it, and any change brings that back.

func (c *clerk) mayRest(j *Job) bool {
	return c.indexed && !j.Open() && !j.inDoubt() && j.Dispute() == nil && (j.record.VotesDropped || c.evictable(j))
}

// jobAt returns the job with a serial, which must exist. It leaves the cache as it is.
func (book *jobBook) jobAt(serial uint64) *Job {
	if j := book.jobsBySerial[serial]; j != nil {
		return j
	}
	if j := book.uncached.Held(serial); j != nil && !j.Deleted() && book.setsByID[j.record.Order.Set] != nil {
		return j // its set holds it
	}
	// It is read even if somebody else holds it, so that what a simulated store sees does not depend on the collector.
	return book.uncached.Of(serial, book.readResting(serial))
}

// findJob returns the job whose serial an entry of the index has, or nil. It keeps it in the cache.
func (book *jobBook) findJob(key []byte) *Job {
	serial, found := book.findNumber(key)
	if !found {
		return nil
	}
	j := book.jobAt(serial)
	book.cache(j)
	return j
}

func decodeJob(serial uint64, value []byte) *Job {
	var j *Job
	r := &schema.Job{}
	err := r.UnmarshalVT(value)
	if err == nil {
		j, err = newJob(r)
	}
	if err != nil {
		mustHaveRead(numberKey(jobKind, serial), err)
	}
	return j
}

func (book *jobBook) readResting(serial uint64) *Job {
	j := decodeJob(serial, book.get(numberKey(jobKind, serial)))
	j.rests, j.uncached = true, true
	if j.isSealedWithVotes() {
		j.recheckBlocks = int(numberIn(book.get(withNumbers(listKey(rememberedList), serial))))
		j.blocks, j.settled, j.folded, j.readBack = j.recheckBlocks-j.Pages(), j.contract.Shards, j.Pages(), book.readPagesBack
	}
	if prefix := numberKey(subtreeKind, serial); j.Bulky() {
		for _, value := range book.scan(prefix, prefix) {
			s := &subtree{}
			mustHaveRead(prefix, s.UnmarshalVT(value))
			j.subtrees, j.objectBytes = append(j.subtrees, s), j.objectBytes+s.Object.Size
		}
	}
	j.listed, j.counted, j.charged = j.listing(), j.count(), j.charge()
	return j
}

func (book *jobBook) cache(j *Job) {
	if j.uncached {
		j.uncached, j.usedAt = false, book.checkpoints
		book.absent.add(j.listed.shares, -1)
		book.mapJob(j)
		book.cached++
	}
}

// noteChange is for a job that the command being applied has changed, or is about to.
func (book *jobBook) noteChange(j *Job) {
	book.cache(j)
	j.changed, j.usedAt, book.changed = true, book.checkpoints, append(book.changed, j)
	book.noteLately(j)
	if j.rests && !j.record.VotesDropped {
		book.remembered = enlist(book.remembered, j)
	}
}

func (book *jobBook) noteLately(j *Job) {
	if book.consultsStore() && !j.changedLately {
		j.changedLately, book.lately = true, append(book.lately, j)
	}
}

// reviewChanged ends a command.
func (book *jobBook) reviewChanged() {
	book.noteGists()
	for _, j := range book.changed {
		rests := book.mayRest(j)
		if rests != j.rests || book.indexed && j.hasUnlistedVoters() {
			book.saveJob(j)
		}
		book.cached += int(bit(rests)) - int(bit(j.rests))
		j.rests, j.changed, j.announced = rests, false, false
		book.counts.update(j)
	}
	clear(book.changed)
	book.changed = book.changed[:0]
	book.directory.catchUp()
}

// isStored reports whether what was last changed at so many checkpoints can be read back. The newest may not be in the store yet.
func (c *clerk) isStored(usedAt uint64) bool { return usedAt+2 <= c.checkpoints }

// trimCache follows a checkpoint. It drops half of a full cache at once, since that takes a look at every job in memory.
func (book *jobBook) trimCache() {
	book.lately = slices.DeleteFunc(book.lately, func(j *Job) bool {
		j.changedLately = !book.isStored(j.usedAt)
		return !j.changedLately
	})
	if book.uncached.Prune(); book.cached <= book.rules.Cache.Jobs {
		return
	}
	book.jobs = slices.DeleteFunc(book.jobs, func(j *Job) bool {
		hasPages := j.rests && !j.record.VotesDropped && j.readBack == nil
		if j.rests && !hasPages && book.isStored(j.usedAt) && book.cached > book.rules.Cache.Jobs/2 {
			book.uncache(j)
		}
		return j.uncached
	})
	book.remembered = slices.DeleteFunc(book.remembered, func(j *Job) bool { return j.uncached })
}

func (book *jobBook) uncache(j *Job) {
	j.uncached = true
	book.uncached.Of(j.Serial(), j)
	book.absent.add(j.listed.shares, +1)
	book.cached--
	delete(book.jobsByID, j.ID())
	delete(book.unread, j.ID())
	delete(book.jobsBySerial, j.Serial())
	delete(book.jobsByKey, submissionKey{j.record.Order.Analyst, j.record.Order.Key})
	for _, id := range j.directSources() {
		unlistUnder(book.readersAtHand, id, j)
	}
	if hash := j.Result().GetHash(); isHash(hash) {
		unlistUnder(book.twinsAtHand, contract.Hash(hash), j)
	}
}

func unlistUnder[Key comparable](lists map[Key][]*Job, key Key, j *Job) {
	if lists[key] = unlist(lists[key], j); len(lists[key]) == 0 {
		delete(lists, key)
	}
}

// loadLiveJobs reads those that do not rest. The totals stand for the others.
func (book *jobBook) loadLiveJobs() {
	book.recheckBlocks = int(book.absent[recheckTotal][""])
	book.counts.startFrom(book.absent)
	prefix := listKey(liveList)
	var serials []uint64
	for rest := range book.scan(prefix, prefix) {
		serials = append(serials, binary.BigEndian.Uint64(rest))
	}
	// Most are the newest, and one scan reads all that follow each other.
	for len(serials) > 0 {
		first := serials[0]
		for rest, value := range book.scan([]byte{jobKind}, numberKey(jobKind, first)) {
			if len(serials) == 0 || binary.BigEndian.Uint64(rest) != serials[0] {
				break
			}
			book.holdJob(decodeJob(serials[0], value))
			serials = serials[1:]
		}
		if len(serials) > 0 && serials[0] == first {
			mustHaveRead(numberKey(jobKind, first), keyvalue.ErrNotFound)
		}
	}
}
