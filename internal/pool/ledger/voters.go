package ledger

import (
	"encoding/binary"
	"maps"
	"slices"
)

// A catch must reach every job that its worker voted in, and read no other. Of an open or a large job,
// each worker has the pages in memory: see [voteBook.noteVote]. Of a small sealed one, the index has
// an entry for each voter. The job has the same in firstPages, until its pages are evicted.

// noteVoter keeps what a catch must know of a small job without reading it back.
func (j *Job) noteVoter(id WorkerID, page int) {
	if j.firstPages == nil {
		j.firstPages = map[WorkerID]uint16{}
	}
	if first, voted := j.firstPages[id]; !voted || page < int(first) {
		j.firstPages[id] = uint16(page)
		if !j.readingBack {
			j.newVoters = append(j.newVoters, id)
		}
	}
}

func (j *Job) hasUnlistedVoters() bool { return j.Sealed() && len(j.newVoters) > 0 }

// relistVoters is for a job that has just been loaded with its pages. The next checkpoint writes its entries afresh, and
// so before an eviction can take what they are made from. That also mends those which 0.6.0 has spoilt: all are of disputed jobs, which never rest.
func (c *clerk) relistVoters(j *Job) {
	if j.hasUnlistedVoters() {
		c.saveJob(j)
	}
}

func votedInKey(id WorkerID, serial uint64) []byte {
	return withNumbers(listKey(votedInList), uint64(id), serial)
}

func votersKey(serial uint64) []byte { return withNumbers(listKey(votersList), serial) }

// forgetVoters is for a job whose votes are being dropped.
func (c *clerk) forgetVoters(j *Job) {
	// Only a job that has been sealed has recheckBlocks.
	if c.indexed && j.recheckBlocks > 0 && j.small() {
		voters := encodeVoters(j.firstPages)
		if j.firstPages == nil {
			voters, _ = c.find(votersKey(j.Serial()))
		}
		c.unsaved.formerVoters = append(c.unsaved.formerVoters, formerVoters{j.Serial(), voters})
	}
	j.firstPages, j.newVoters = nil, nil
}

type formerVoters struct {
	serial  uint64
	encoded []byte
}

// encodeVoters gives the steps from each id to the next.
func encodeVoters(firstPages map[WorkerID]uint16) (encoded []byte) {
	var last WorkerID
	for _, id := range slices.Sorted(maps.Keys(firstPages)) {
		encoded, last = binary.AppendUvarint(encoded, uint64(id-last)), id
	}
	return encoded
}

func decodeVoters(encoded []byte) (ids []WorkerID) {
	for id := WorkerID(0); len(encoded) > 0; {
		step, size := binary.Uvarint(encoded)
		id, encoded = id+WorkerID(step), encoded[max(size, 1):]
		ids = append(ids, id)
	}
	return ids
}

// hashVoters sums up what a catch would find of a small sealed job: all its voters, and the first pages of some.
func (c *clerk) hashVoters(j *Job, round uint64) (hash uint64) {
	ids, evicted := slices.Sorted(maps.Keys(j.firstPages)), j.readBack != nil && j.firstPages == nil
	if evicted {
		encoded, _ := c.find(votersKey(j.Serial()))
		ids = decodeVoters(encoded)
	}
	for _, id := range ids {
		hash = mix(hash, uint64(id))
	}
	for _, id := range sample(ids, digestVoters, round) {
		page, listed := uint64(j.firstPages[id]), true
		if evicted {
			page, listed = c.findNumber(votedInKey(id, j.Serial()))
		}
		hash = mix(hash, page<<1|bit(listed))
	}
	return hash
}

// writeVoters deletes first, since an archived job may have been recalled and voted on since.
func (c *clerk) writeVoters(store Writer) {
	for _, former := range c.unsaved.formerVoters {
		for _, id := range decodeVoters(former.encoded) {
			store.Delete(votedInKey(id, former.serial))
		}
		store.Delete(votersKey(former.serial))
	}
	for _, j := range c.unsaved.jobs {
		if !j.hasUnlistedVoters() {
			continue
		}
		slices.Sort(j.newVoters)
		for _, id := range slices.Compact(j.newVoters) {
			store.Set(votedInKey(id, j.Serial()), binary.AppendUvarint(nil, uint64(j.firstPages[id])))
		}
		store.Set(votersKey(j.Serial()), encodeVoters(j.firstPages))
		j.newVoters = nil
	}
}

// A participation is a job that a worker has voted in, from a page on.
type participation struct {
	job       *Job
	firstPage int
}

// participationsOf returns those in the jobs that still have their votes, in order of submission.
func (book *jobBook) participationsOf(w *Worker) (all []participation) {
	for _, j := range book.remembered {
		if page, voted := w.firstPageIn(j); voted {
			all = append(all, participation{j, page})
		}
	}
	prefix := withNumbers(listKey(votedInList), uint64(w.id))
	for rest, value := range book.scan(prefix, prefix) {
		j := book.jobAt(binary.BigEndian.Uint64(rest))
		if j.readBack != nil {
			all = append(all, participation{j, int(numberIn(value))})
		} else if page, voted := j.firstPages[w.id]; voted { // it may have changed since the checkpoint
			all = append(all, participation{j, int(page)})
		}
	}
	slices.SortFunc(all, func(a, b participation) int { return compareSerial(a.job, b.job.Serial()) })
	return slices.Compact(all)
}
