package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// CheckBooks works out afresh all that the ledger keeps as it goes, for tests and simulators.
func (l *Ledger) CheckBooks() error {
	errs := []error{l.checkLists(), l.checkCounts(), l.checkObjects(), l.checkCharges(), l.checkTotals(), l.checkCrates(), l.CheckEstimates()}
	for _, j := range l.remembered {
		errs = append(errs, l.checkJob(j), j.checkPairs())
	}
	for _, j := range l.open {
		errs = append(errs, l.checkBatches(j))
	}
	return errors.Join(errs...)
}

func (l *Ledger) checkLists() error {
	var open []*Job
	recheckBlocks := 0
	for _, j := range l.Jobs() {
		if j.Open() {
			open = append(open, j)
		} else if j.Sealed() && !j.VotesDropped() {
			recheckBlocks += j.blocks + j.Pages()
		}
	}
	if !slices.Equal(open, l.open) || recheckBlocks != l.recheckBlocks {
		return fmt.Errorf("the ledger counts %d open jobs and %d blocks to recheck, but has %d and %d", len(l.open), l.recheckBlocks, len(open), recheckBlocks)
	}
	return nil
}

func (l *Ledger) checkCounts() error {
	counts, standings := JobCounts{InState: maps.Clone(l.counts.InState)}, map[Standing]int{}
	for _, j := range l.Jobs() {
		counts.InState[j.State()]--
		counts.Paused, counts.Accepted = counts.Paused+int(j.count().paused), counts.Accepted+j.Accepted()
	}
	maps.DeleteFunc(counts.InState, func(_ schema.State, excess int) bool { return excess == 0 })
	if len(counts.InState) > 0 || counts.Paused != l.counts.Paused || counts.Accepted != l.counts.Accepted {
		return fmt.Errorf("the ledger counts %+v, but has %d paused, %d accepted and %v too many", l.counts, counts.Paused, counts.Accepted, counts.InState)
	}
	for _, w := range l.Workers() {
		standings[l.Standing(w)]++
	}
	if l.rules.TrustStreak > 0 && !maps.Equal(standings, l.Standings()) {
		return fmt.Errorf("the ledger counts the standings %v, but has %v", l.Standings(), standings)
	}
	return nil
}

func (l *Ledger) checkJob(j *Job) error {
	if j.readBack != nil {
		return nil
	}
	var settled, accepted, waived uint64
	for p := range j.usedPages(0) {
		if p.number < len(j.pages) && j.foldable[p.number] != (!p.folded && p.valued == p.span.Size()) {
			return fmt.Errorf("page %d is marked foldable=%v, against its blocks", p.number, j.foldable[p.number])
		}
		for _, b := range p.blocks() {
			if !b.Inherited && !j.recounting() && b.Settled != l.tally(j, b).settled {
				return fmt.Errorf("%v is marked settled=%v, against its votes", spanOf(b), b.Settled)
			}
			if b.Settled {
				settled += spanOf(b).Size()
			}
			if b.Closing.GetWaiver() {
				waived += spanOf(b).Size()
			}
			if b.Accepted {
				accepted += spanOf(b).Size()
			}
		}
	}
	if j.record.Archived { // the shards that have no block are both
		settled, accepted = j.contract.Shards-accepted+settled, j.contract.Shards
	}
	if waived != j.waived || waived > j.Unsettled() {
		return fmt.Errorf("job %d counts %d waived of %d unsettled, but has %d", j.ID(), j.waived, j.Unsettled(), waived)
	}
	if settled != j.settled || accepted != j.record.Accepted {
		return fmt.Errorf("job %d counts %d settled and %d accepted, but has %d and %d", j.ID(), j.settled, j.record.Accepted, settled, accepted)
	}
	return nil
}

func (j *Job) checkPairs() error {
	pairs, counted, onTwo := j.checksOf(thirdVote), j.onTwo, uint64(0)
	if j.Sealed() {
		counted = pairs.GetShards()
	}
	if j.readBack != nil || j.record.Archived || j.Sealed() && counted == 0 {
		return nil
	}
	for _, p := range j.pages {
		for _, b := range p.blocks() {
			onTwo += bit(b.OnTwo && !hasBit(pairs.GetPages(), p.number)) * spanOf(b).Size()
		}
	}
	if onTwo != counted {
		return fmt.Errorf("job %d counts %d shards on two votes, but has %d", j.ID(), counted, onTwo)
	}
	return nil
}

// checkObjects counts again the references of jobs' values, and looks at every subtree.
func (l *Ledger) checkObjects() error {
	references := map[ObjectName]int{}
	for _, j := range l.Jobs() {
		var bytes, next uint64
		values := map[ObjectName]int{}
		for _, s := range j.subtrees {
			if s.Start < next {
				return fmt.Errorf("the subtree of %v overlaps the one before it", subtreeSpan(s))
			}
			references[NameOf(s.Object)]++
			bytes, next = bytes+s.Object.Size, subtreeSpan(s).End()
		}
		for _, p := range j.pages {
			for _, b := range p.blocks() {
				for _, answer := range b.Answers {
					if answer.Object != nil && j.Open() {
						references[NameOf(answer.Object)]++
						values[NameOf(answer.Object)]++
						bytes += answer.Object.Size
					}
				}
			}
		}
		if bytes != j.objectBytes || !maps.Equal(values, j.values) {
			return fmt.Errorf("job %d counts %d bytes of objects, but has %d", j.ID(), j.objectBytes, bytes)
		}
	}
	for name, count := range references {
		if l.objects[name] < count {
			return fmt.Errorf("object %s has %d references, but a count of %d", name.Hash, count, l.objects[name])
		}
	}
	return nil
}

func (l *Ledger) checkBatches(j *Job) error {
	values := map[uint64]uint32{}
	for _, p := range j.pages {
		for _, b := range p.blocks() {
			for _, answer := range b.Answers {
				values[answer.Batch]++
			}
		}
	}
	delete(values, 0)
	for id, count := range values {
		// A job that took over from a longer one counts that one's values too.
		if counted := l.batchOf(j, id).GetValues(); counted < count || counted > count && j.record.FirstId == 0 {
			return fmt.Errorf("batch %x has %d values, but a count of %d", id, count, counted)
		}
	}
	return nil
}
