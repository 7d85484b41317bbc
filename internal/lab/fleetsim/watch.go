package fleetsim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/lab/plot"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A watcher adds up the odds that plotters had of a quorum of two. It takes it that a plotter who
// is looked at is always picked. It trusts the rules, so only counting wrong jobs can find a hole in them.
type watcher struct {
	sim   *Sim
	looks []look
}

// A look for a gamble had some odds of finding a plotter, and brought the cost of the block's looks to a total.
type look struct {
	plot.Block
	odds  float64
	total int
}

// Watches implements [trust.Watcher].
func (w *watcher) Watches(job uint64, span reduce.Block) bool {
	return w.sim.plot.Gambler(plot.Block{Job: job, Span: span}) != nil
}

// Colludes implements [trust.Watcher].
func (w *watcher) Colludes(id ledger.WorkerID) bool { return w.sim.machine(id).plots() }

// Drew implements [trust.Watcher].
func (w *watcher) Drew(job uint64, span reduce.Block, odds float64, total int) {
	w.looks = append(w.looks, look{plot.Block{Job: job, Span: span}, odds, total})
}

// expectedWins counts the looks that were within their gamble's chances, once all earlier gambles had been paid for.
func (w *watcher) expectedWins() (wins float64) {
	l := w.sim.Ledger()
	for _, look := range w.looks {
		gambler, _ := w.sim.plot.Gambler(look.Block).(*machine)
		if look.total <= l.BudgetHad(l.Job(look.Job).Block(look.Span), l.Worker(gambler.id)) {
			wins += look.odds
		}
	}
	return wins
}

// wonByTwo reports whether a gamble has won with a single backer.
func (w *watcher) wonByTwo() bool {
	l := w.sim.Ledger()
	return slices.ContainsFunc(w.looks, func(look look) bool {
		b := l.Job(look.Job).Block(look.Span)
		return b.Settled() && b.Winner().Hash != w.sim.job(look.Job).right.hash && l.Count(b, nil).Backers == quorum.Trusted
	})
}
