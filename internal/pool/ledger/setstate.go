package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Unfilled counts the set's places that have no job.
func (s *Set) Unfilled() int { return max(int(s.record.Places)-s.wholeTotals().Jobs, 0) }

// EndOf returns how a set has ended, by some current jobs of which none is running. That is the first state which applies, so a set is sealed only if all of it is.
func (s *Set) EndOf(current *SetTotals) schema.State {
	switch r := s.record; {
	case len(current.Failed) > 0:
		return schema.State_STATE_FAILED
	case current.cancelled > 0:
		return schema.State_STATE_CANCELLED
	case r.MoreToCome:
		return schema.State_STATE_RUNNING
	case r.CutShort || current.Jobs == 0:
		return schema.State_STATE_CANCELLED
	case s.Unfilled() > 0:
		return schema.State_STATE_FAILED
	case current.screened > 0:
		return schema.State_STATE_SCREENED
	}
	return schema.State_STATE_SEALED
}

// IdleSets returns the ids of the sets that a command has touched, and in which no job is known to run. Any set that it has ended is among them.
func (book *jobBook) IdleSets(outcome Outcome) []uint64 {
	ids := slices.Clone(outcome.changedSets)
	for _, j := range outcome.Changed {
		if set := j.record.Order.GetSet(); set != 0 && !j.Running() {
			ids = append(ids, set)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		s := book.setsByID[id]
		return s != nil && s.hasRunningJob()
	})
}

func (s *Set) hasRunningJob() bool {
	if s.totals != nil && len(s.totals.Running) > 0 {
		return true
	}
	for _, j := range slices.Backward(s.jobs) { // since the first to be submitted mostly end first
		if j.Running() {
			return true
		}
	}
	return false
}
