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
	// Drew hears of each candidate for a block that it watches: the odds that it was a colluder, and what the block has now spent.
	Drew(job uint64, span reduce.Block, odds float64, spent int)
}

// Watch has a watcher told of the draws from now on that could make a quorum of two.
func (r *Referee) Watch(watcher Watcher) { r.watcher = watcher }

func (b *Block) watch(u draw.Urn[*Machine]) func(spent int) {
	watcher, job := b.job.referee.watcher, b.job.job.ID()
	if !b.SeeksPair() || b.contested || !watcher.Watches(job, b.span) {
		return nil
	}
	odds := u.Odds(func(m *Machine) bool { return watcher.Colludes(m.id) })
	return func(spent int) { watcher.Drew(job, b.span, odds, spent) }
}
