package trust

import (
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A pool that has shrunk waits for days for its other owners. The log says how long they have been away, so that a new leader goes on counting.

// AbsencePeriod is how many seconds pass between two such notes.
const AbsencePeriod = 3600

// awayFor returns for how many seconds the worker has offered no slot to this leader, and to those before it.
func (r *Referee) awayFor(w *ledger.Worker) float64 {
	switch m := r.machine(w.ID()); {
	case m != nil && m.open:
		return 0
	case m != nil && m.slots > 0:
		return r.clock() - max(m.closedAt, r.startedAt)
	case r.forgotten[w.ID()] > 0:
		return r.clock() - r.forgotten[w.ID()]
	}
	return r.clock() - r.startedAt + float64(r.awayAtStart(w))
}

func (r *Referee) awayAtStart(w *ledger.Worker) uint32 {
	if seconds, hasNoted := r.awayBefore[w.ID()]; hasNoted {
		return seconds
	}
	return w.AwaySeconds()
}

// Absences returns what is news to the log of those who are away, in each group that has only a few owners at work.
func (r *Referee) Absences() (absences []*schema.Absence) {
	note := func(w *ledger.Worker) bool {
		away := uint32(min(r.awayFor(w), forgottenAfter*day))
		if away >= AbsencePeriod && away != w.AwaySeconds() {
			r.awayBefore[w.ID()] = r.awayAtStart(w)
			absences = append(absences, &schema.Absence{Worker: uint32(w.ID()), Seconds: away})
		}
		return false
	}
	for _, group := range slices.Sorted(maps.Keys(r.rosters)) {
		if r.rosters[group].hasFewOwnersAtWork() {
			r.ledger.HasWorker(group, func(uint32) bool { return true }, func(ledger.WorkerID) bool { return true }, note)
		}
	}
	return absences
}

// hasFewOwnersAtWork is false if they are too few for any quorum, as in an outage of a large pool's gateways.
func (r *Roster) hasFewOwnersAtWork() bool {
	owners := map[uint32]bool{}
	for _, m := range r.machines {
		if m.open && m.MayVote() {
			owners[m.owner] = true
		}
		if len(owners) > draw.FewOwners {
			return false
		}
	}
	return len(owners) >= quorum.Trusted
}
