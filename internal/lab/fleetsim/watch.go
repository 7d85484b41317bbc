package fleetsim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/lab/plot"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A watcher adds up the odds that plotters had of a quorum. It takes it that a plotter who
// is looked at is always picked. It trusts the rules, so only counting wrong jobs can find a hole in them.
type watcher struct {
	sim   *Sim
	looks []look
	// gambles has the candidates of each until it was lost or won, in the order of their first draws.
	gambles []*gamble
}

type gamble struct {
	plot.Block
	// Of its candidates, lastChoice was the last that a draw went on to, though it had found a machine.
	candidates, lastChoice int
	// The chances that none of them was a plotter, and that just one was.
	none, one float64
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
func (w *watcher) Drew(job uint64, span reduce.Block, c trust.Candidate) {
	block := plot.Block{Job: job, Span: span}
	if c.ForPair {
		w.looks = append(w.looks, look{block, c.Odds, c.Spent})
	}
	if w.sim.plot.Gambler(block).Caught() || w.sim.Ledger().Job(job).Block(span).Accepted() { // it is decided, though its block may be opened again
		return
	}
	at := slices.IndexFunc(w.gambles, func(g *gamble) bool { return g.Block == block })
	if at < 0 {
		at, w.gambles = len(w.gambles), append(w.gambles, &gamble{Block: block, none: 1})
	}
	g := w.gambles[at]
	g.candidates, g.none, g.one = g.candidates+1, g.none*(1-c.Odds), g.one*(1-c.Odds)+g.none*c.Odds
	if c.IsChoice {
		g.lastChoice = g.candidates
	}
}

// weighGambles fills in what their candidates come to.
func (w *watcher) weighGambles(risk *Risk) {
	for _, g := range w.gambles {
		risk.ExpectedByThree += max(1-g.none-g.one, 0)
		risk.WidestChoice = max(risk.WidestChoice, g.lastChoice)
	}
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
