package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Watcher is told the exact odds of some draws, so that a simulator can add up a risk that is too rare to count.
type Watcher interface {
	Watches(job uint64, span reduce.Block) bool
	// Plots reports whether a worker is one of those whose odds are wanted.
	Plots(ledger.WorkerID) bool
	// Looked hears of each look for a block that it watches: its odds of finding one who plots, and what the block's looks have now cost.
	Looked(job uint64, span reduce.Block, odds float64, total int)
}

// Watch has a watcher told of the draws from now on that could make a quorum of two.
func (d *Dispatcher) Watch(watcher Watcher) { d.watcher = watcher }

func (d *Dispatcher) watch(t *task, u draw.Urn[*agent]) func(total int) {
	if u.Looks == nil || t.chances == 0 || t.need.contested || !d.watcher.Watches(t.work.id, t.span) {
		return nil
	}
	odds := u.Odds(func(a *agent) bool { return d.watcher.Plots(a.ID()) })
	return func(total int) { d.watcher.Looked(t.work.id, t.span, odds, total) }
}
