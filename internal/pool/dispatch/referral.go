package dispatch

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

// Few machines may suit a job, or be left to vote on a block, and a cell may have none of them. It then refers the
// pages or the block to the next cell. What no cell can run goes round and round, but more slowly with each lap.
const firstLapSeconds, lapGrowth, longestLapSeconds = 0.25, 4, 60

// stay returns how long something stays in a cell that has nobody for it, after so many laps.
func stay(laps int) float64 {
	return min(firstLapSeconds*math.Pow(lapGrowth, float64(laps)), longestLapSeconds)
}

// referIfStuck follows a vain search for an agent.
func (d *Dispatcher) referIfStuck(t *task) {
	w := t.work
	if !d.ledger.Spreads(w.job) || slices.ContainsFunc(t.leases, func(l *lease) bool { return !l.late }) {
		return
	}
	if laps := w.job.Block(t.span).Referrals() / d.ledger.Cells(); d.now >= max(t.openedAt+stay(laps), d.ledSince+ReconnectSeconds) {
		t.referSoon()
	}
}

// referIfHeldUp is for a task that has been open for too long, in a cell with so few owners that nobody may be left to rescue it.
// That ends its leases, so each cell gives it twice as long as the last.
func (d *Dispatcher) referIfHeldUp(t *task) {
	const patience = 4 // times the expected time
	w := t.work
	if !d.ledger.Spreads(w.job) || t.side || len(t.leases) == 0 || !w.trust.HasFewOwners() {
		return
	}
	growth := math.Exp2(float64(w.job.Block(t.span).Referrals() + w.pagesRefused))
	mayYetAnswer := func(l *lease) bool {
		return !l.running() || d.now-t.openedAt < growth*(valuePatience+patience*l.agent.expects(t))
	}
	if !slices.ContainsFunc(t.leases, mayYetAnswer) {
		t.referSoon()
	}
}

func (t *task) referSoon() {
	if !t.referring {
		t.referring, t.work.toRefer = true, append(t.work.toRefer, t)
	}
}

// nextReferral returns nil if nothing is to go.
func (d *Dispatcher) nextReferral(w *work) *schema.Referral {
	next := uint32((d.cell + 1) % d.ledger.Cells())
	if pages := d.unwantedPages(w); pages != nil {
		return &schema.Referral{Job: w.id, To: next, Pages: pages}
	}
	for len(w.askers) > 0 {
		to := w.askers[0]
		w.askers = w.askers[1:]
		if pages := w.lastPages(d.ledger.ShareOfCell(int(to))); pages != nil {
			return &schema.Referral{Job: w.id, To: to, Pages: pages}
		}
	}
	var referral *schema.Referral
	w.toRefer = slices.DeleteFunc(w.toRefer, func(t *task) bool {
		to, exists := next, w.job.Block(t.span).Exists()
		if t.NeedsFirstCell() {
			to = ledger.FirstCell
		}
		switch {
		case t.place < 0:
			return true
		case referral == nil:
			referral = &schema.Referral{Job: w.id, To: to}
		case referral.To != to:
			return false
		}
		if t.referring = false; exists {
			referral.Blocks = append(referral.Blocks, &schema.Span{Start: t.span.Start, Level: uint32(t.span.Level)})
		} else if page := uint32(w.job.PageOf(t.span.Start).Number()); !slices.Contains(referral.Pages, page) {
			referral.Pages = append(referral.Pages, page)
		}
		return true
	})
	if len(referral.GetPages()) > 0 {
		w.pagesRefused++
	}
	return referral
}

// unwantedPages returns those that have uncut shards, if no machine here could run them.
func (d *Dispatcher) unwantedPages(w *work) (pages []uint32) {
	if w.uncut.shards == 0 || d.now < max(w.referAt, w.lastCut+firstLapSeconds, d.ledSince+ReconnectSeconds) {
		return nil
	}
	w.referAt = d.now + 1
	couldRun := func(m *trust.Machine) bool {
		a := d.agentOf(m)
		return a.MayVote() && d.available(a) && w.trust.Suits(m) && !d.isResting(a, w)
	}
	if slices.ContainsFunc(d.referee.Connected(w.trust.Group()), couldRun) {
		return nil
	}
	w.pagesRefused++
	for g, found := w.uncut.from(0); found; g, found = w.uncut.from(w.job.PageOf(g.start).Span().End()) {
		pages = append(pages, uint32(w.job.PageOf(g.start).Number()))
	}
	return pages
}

// Pages are dealt by the number of machines, but those differ in size, and come and go. So a cell
// that runs out asks for more, and each other cell gives it its share of what that has left.

func (w *work) runsOut() bool {
	slots := uint64(w.slots())
	return !w.hasAsked && w.job.Running() && w.cuts > 0 && w.uncut.shards < slots && w.dealt > 2*slots
}

// lastPages returns some that are wholly uncut, and come to at most a share of the uncut shards that no slot is about to take.
func (w *work) lastPages(share float64) (pages []uint32) {
	spare := share * (float64(w.uncut.shards) - float64(w.slots()))
	for number := w.job.Pages() - 1; number >= 0 && spare >= 1; number-- {
		if span := w.job.Page(number).Span(); w.uncut.has(span) {
			if spare -= float64(span.Size()); spare >= 0 {
				pages = append(pages, uint32(number))
			}
		}
	}
	return pages
}

// followReferral takes pages on, or gives them up. Blocks need nothing here, since the ledger counts them again.
func (d *Dispatcher) followReferral(referral *schema.Referral, gave bool) {
	w := d.workByID[referral.Job]
	if w == nil || !w.job.Open() {
		return
	}
	for _, number := range referral.Pages {
		switch p := w.job.Page(int(number)); {
		case gave:
			d.giveUpPage(w, p)
		case int(referral.To) == d.cell:
			w.referAt, w.hasAsked = d.now+stay(w.pagesRefused), false
			w.takePage(p)
			d.feedAllSoon()
		}
	}
	d.advanceTurn(d.wake(w.id))
}

func (d *Dispatcher) giveUpPage(w *work, p ledger.Page) {
	w.dealt -= p.Span().Size()
	w.uncut.remove(p.Span())
	for start := p.Span().Start; start < p.Span().End(); start++ {
		if t := w.byStart.at(start); t != nil && !w.job.Block(t.span).Exists() {
			d.dropTask(t)
		}
	}
}
