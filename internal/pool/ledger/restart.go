package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/room"
)

// startAgain is for a screened job that is asked to seal after its votes were dropped. It keeps its id and its progress, and runs every shard anew.
func (l *Ledger) startAgain(j *Job) {
	l.dropResult(j)
	r := j.record
	r.VotesDropped, r.AcceptedBefore, r.Accepted, r.OneClassShards, r.TwoMakerShards = false, j.Accepted(), 0, 0, 0
	r.ValueBytes, r.ValueShards, r.UnloggedBytes, r.Slips = 0, 0, 0, nil
	j.clearTotals()
	l.relistOpen(j)
	l.restarted = enlist(l.restarted, j)
	if base := l.Job(r.Order.Extends); base != nil && !base.Deleted() {
		screened := r.Screened
		_ = l.inherit(j, base) // if it cannot, it runs those shards too
		r.Screened = screened
	}
}

// clearTotals is for a job without pages.
func (j *Job) clearTotals() {
	j.waived, j.unfit, j.folded, j.onTwo = 0, 0, 0, 0
	j.countInherited()
}

func (l *Ledger) relistOpen(j *Job) {
	j.need = room.NeedOf(j.contract, j.record.Order, j.LeastLevel())
	l.remembered, l.open = enlist(l.remembered, j), enlist(l.open, j)
	l.linkSources(j)
	l.inheritFaults(j)
}

// forgetOldVoters ends a command. A coordinator that has been restarted no longer lists the old votes of such jobs, and no rule may tell.
func (l *Ledger) forgetOldVoters() {
	if len(l.restarted) == 0 {
		return
	}
	for _, w := range l.inMemory {
		w.votedIn = slices.DeleteFunc(w.votedIn, func(page pageRef) bool {
			_, found := slices.BinarySearchFunc(l.restarted, page.serial(), compareSerial)
			return found
		})
	}
	l.restarted = nil
}
