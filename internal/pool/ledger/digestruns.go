package ledger

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Jobs, sets, workers and owners may be in the store, where a stride would cost a read for each
// record. So once there is an index, a digest takes a run of neighbours of each kind, which is one scan.

// countJob adds a new job to the census.
func (c *clerk) countJob(j *Job) {
	if c.census.Jobs%digestRecords == 0 {
		c.census.RunStarts = append(c.census.RunStarts, j.Serial())
	}
	c.census.Jobs, c.census.LastSerial = c.census.Jobs+1, j.Serial()
}

// LastSerial returns that of the newest job, or zero.
func (c *clerk) LastSerial() uint64 { return c.census.LastSerial }

// RoundWith returns a round whose [Ledger.Digest] has a job's record.
func (l *Ledger) RoundWith(j *Job) uint64 {
	if !l.indexed {
		return uint64(slices.Index(l.jobs, j))
	}
	next, _ := slices.BinarySearch(l.census.RunStarts, j.Serial()+1)
	return uint64(next - 1)
}

func (l *Ledger) addRuns(d *digest) {
	first := d.round % stride(l.workers.Len(), digestRecords) * digestRecords
	addRun(l.clerk, d, workerKind, first+1, min(first+digestRecords, l.census.Workers), func(id uint64) *schema.Worker {
		if w := l.WorkerAtHand(WorkerID(id)); w != nil {
			return w.record
		}
		return nil
	})
	if owners := l.census.Owners; owners > 0 {
		first = d.round % stride(int(owners), digestRecords) * digestRecords
		addRun(l.clerk, d, ownerKind, first, min(first+digestRecords, owners)-1, func(id uint64) *schema.Owner { return l.ownersInUse.Held(uint32(id)) })
	}
	l.addRunOfJobs(d)
	l.addRunOfSets(d)
	var large []*Job
	for j := range l.sealedInMemory() {
		if !l.evictable(j) {
			large = append(large, j)
		}
	}
	d.addJobs(large, digestSealedPages, digestSealedPages)
}

type storedPointer[R any] interface {
	*R
	storedMessage
}

// addRun adds the records with each number from first to last. inMemory returns nil for one that is only in the store.
func addRun[R any, P storedPointer[R]](c *clerk, d *digest, kind byte, first, last uint64, inMemory func(uint64) P) {
	known := map[uint64]P{}
	for number := first; number <= last; number++ {
		if r := inMemory(number); r != nil {
			known[number] = r
		}
	}
	if uint64(len(known)) < last+1-first {
		readOthers(c, kind, first, last, known)
	}
	addAll(d, known)
}

// readOthers adds to some records the stored ones that they lack, with numbers from first to last.
func readOthers[R any, P storedPointer[R]](c *clerk, kind byte, first, last uint64, records map[uint64]P) {
	for rest, value := range c.scan([]byte{kind}, numberKey(kind, first)) {
		number := binary.BigEndian.Uint64(rest)
		if number > last {
			break
		}
		if _, known := records[number]; !known {
			records[number] = new(R)
			mustHaveRead(numberKey(kind, number), records[number].UnmarshalVT(value))
		}
	}
}

// addAll passes over a nil record, which stands for one that the store has yet to delete.
func addAll[R any, P storedPointer[R]](d *digest, records map[uint64]P) {
	for number, r := range records {
		if r != nil {
			d.addEncoded(number, r, marshal(r))
		}
	}
}

func (l *Ledger) addRunOfJobs(d *digest) {
	starts := l.census.RunStarts
	if len(starts) == 0 {
		return
	}
	run := int(d.round % uint64(len(starts)))
	first, last := starts[run], l.census.LastSerial
	if run+1 < len(starts) {
		last = starts[run+1] - 1
	}
	records, newer := map[uint64]*schema.Job{}, l.lately
	if !l.consultsStore() {
		newer = l.jobs[run*digestRecords : min((run+1)*digestRecords, len(l.jobs))]
	}
	for _, j := range newer {
		if first <= j.Serial() && j.Serial() <= last {
			records[j.Serial()] = j.record
		}
	}
	readOthers(l.clerk, jobKind, first, last, records)
	for serial := range records {
		if j := l.jobsBySerial[serial]; j != nil { // what clients are told comes from there
			records[serial] = j.record
		}
	}
	addAll(d, records)
	if l.RulesVersion() >= 6 {
		l.addIndex(d, slices.Sorted(maps.Keys(records)), d.round/uint64(len(starts)))
	}
}

// addIndex adds what rules read of the index and no record has: how many blocks sealed jobs
// have in all, and who voted in one of some jobs. The rest of the index is made from the records.
func (l *Ledger) addIndex(d *digest, serials []uint64, lap uint64) {
	d.sum += mix(1, uint64(l.recheckBlocks))
	for _, serial := range sample(serials, 1, lap) {
		if j := l.jobAt(serial); j.isSealedWithVotes() && j.small() {
			d.sum += l.hashVoters(j, lap/uint64(len(serials)))
		}
	}
}

// addRunOfSets takes an equal part of all possible ids, which are random.
func (l *Ledger) addRunOfSets(d *digest) {
	runs := stride(int(l.census.Sets), digestRecords)
	run, width := d.round%runs, math.MaxUint64/runs
	first, last := run*width, math.MaxUint64-(runs-1-run)*width
	records := map[uint64]*schema.Set{}
	for id, s := range l.setsByID {
		if first <= id && id <= last {
			if records[id] = s.record; s.dropped {
				records[id] = nil
			}
		}
	}
	readOthers(l.clerk, setKind, first, last, records)
	addAll(d, records)
}
