package trust

import (
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Watcher is told the exact odds of some draws, so that a simulator can add up a risk that is too rare to count.
type Watcher interface {
	Watches(job uint64, span reduce.Block) bool
	// Colludes reports whether a worker is one of those whose odds are wanted.
	Colludes(ledger.WorkerID) bool
	// Drew hears of each candidate to confirm a vote, on a block that it watches and that has no dissent.
	Drew(job uint64, span reduce.Block, c Candidate)
}

// A Candidate is what a [Watcher] hears of one.
type Candidate struct {
	// Odds is the chance that it was a colluder.
	Odds float64
	// Spent is what its block has now spent.
	Spent int
	// ForPair says that its block sought a pair, and IsChoice that its draw had already found a machine that would do.
	ForPair, IsChoice bool
}

// Watch has a watcher told of the draws from now on.
func (r *Referee) Watch(watcher Watcher) { r.watcher = watcher }

func (d *Draw) watch(u draw.Urn[*Machine]) func(spent int) {
	b := d.block
	watcher, job := b.job.referee.watcher, b.job.job.ID()
	if b.firstIndex == 0 || b.contested || !watcher.Watches(job, b.span) {
		return nil
	}
	odds := u.Odds(func(m *Machine) bool { return watcher.Colludes(m.id) })
	return func(spent int) { watcher.Drew(job, b.span, Candidate{odds, spent, b.SeeksPair(), d.found}) }
}
