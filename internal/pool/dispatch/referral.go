package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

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
	b := w.job.Block(t.span)
	if d.shouldBeTimedElsewhere(t) {
		w.hasSentToBeTimed = true
		t.referSoon()
	}
	growth := math.Exp2(float64(t.doublings))
	if b.Exists() {
		growth = math.Exp2(float64(b.Referrals()))
	}
	mayYetAnswer := func(l *lease) bool {
		return !l.running() && (l.state == uncounted || !d.seemsHung(l.agent, growth)) || d.now-t.openedAt < growth*(valuePatience+patience*l.agent.expects(t))
	}
	if t.referring || slices.ContainsFunc(t.leases, mayYetAnswer) || d.mayBeRescuedHere(t, growth) {
		return
	}
	if t.referSoon(); t.referring && !b.Exists() {
		w.doublings++
	}
}

// shouldBeTimedElsewhere picks one task of a job that has had no answer, once no machine here is free for a copy.
// Only a time can tell long shards from machines that hang. If they are long, this costs one page a minute in each cell.
func (d *Dispatcher) shouldBeTimedElsewhere(t *task) bool {
	w := t.work
	if w.hasSentToBeTimed || w.doublings > 0 || w.anyShardSeconds() > 0 || t.place != len(w.tasks)-1 || d.now-t.openedAt < 2*maxBlindPatience {
		return false
	}
	return !slices.ContainsFunc(d.referee.Connected(w.job.Order().Group), func(m *trust.Machine) bool {
		return m.MayVote() && w.trust.Suits(m) && d.canUse(d.agentOf(m), t) && !d.agentOf(m).isFull()
	})
}

// anyShardSeconds goes by as little as one answer, in any cell.
func (w *work) anyShardSeconds() float64 { return cmp.Or(w.job.ShardSeconds(), w.longestSeen) }

// mayBeRescuedHere reports whether another machine could take the task, which would end no run. That is
// only a guess at what a draw would allow, so it holds only until all of the shards should have timed out,
// or a block that has been timed is far overdue.
func (d *Dispatcher) mayBeRescuedHere(t *task, growth float64) bool {
	w, helps := t.work, t.OnlyHelpers()
	limit := d.timeLimit(t)
	if t.firstIndex != 0 {
		limit = min(limit, growth*farOverdue(max(t.seconds(), t.meanSeconds())))
	}
	if d.now-t.openedAt > limit {
		return false
	}
	return slices.ContainsFunc(d.referee.Connected(w.job.Order().Group), func(m *trust.Machine) bool {
		return m.MayVote() && w.trust.Suits(m) && !t.HasHeard(m.Owner()) && (helps == nil || helps(m)) &&
			d.canUse(d.agentOf(m), t) && !d.seemsHung(d.agentOf(m), growth)
	})
}

// seemsHung reports whether an agent has runs, and all have far outlasted a known time, or else their limit. Nothing should wait behind those.
func (d *Dispatcher) seemsHung(a *agent, growth float64) bool {
	mayEnd := func(l *lease) bool {
		expected := cmp.Or(a.expects(l.task), float64(l.task.span.Size())*l.task.work.anyShardSeconds())
		return l.running() && (expected == 0 && d.ran(l) < growth*d.timeLimit(l.task) || d.ran(l) < growth*farOverdue(expected))
	}
	return slices.ContainsFunc(a.held, (*lease).running) && !slices.ContainsFunc(a.held, mayEnd)
}

func (d *Dispatcher) timeLimit(t *task) float64 {
	return valuePatience + float64(t.span.Size())*cmp.Or(float64(d.TimeoutMs(t.work.job))/1000, time.Hour.Seconds())
}

func farOverdue(expected float64) float64 { return valuePatience + silentFactor*expected }

func (t *task) referSoon() {
	if !t.referring && t != t.work.hopeless && !t.IsCalled() {
		t.referring, t.work.toRefer = true, append(t.work.toRefer, t)
	}
}

// nextReferral returns nil if nothing is to go.
func (d *Dispatcher) nextReferral(w *work) *schema.Referral {
	next := uint32((d.cell + 1) % d.ledger.Cells())
	if pages := d.unwantedPages(w); pages != nil {
		return &schema.Referral{Job: w.id, To: next, Pages: pages}
	}
	if pages := d.starvedPages(w); pages != nil {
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
		if d.allSeemHung(w) { // one by one, each page would wait twice as long as the last
			referral.Pages = w.unvotedPages()
		}
		w.pagesRefused++
	}
	return referral
}

// allSeemHung reports whether this cell has machines for the job, and each has outlasted the wait that was last doubled.
func (d *Dispatcher) allSeemHung(w *work) (all bool) {
	growth := math.Exp2(float64(max(w.pagesRefused, w.doublings-1)))
	for _, m := range d.referee.Connected(w.job.Order().Group) {
		if !m.MayVote() || !w.trust.Suits(m) {
			continue
		}
		if all = d.seemsHung(d.agentOf(m), growth); !all {
			break
		}
	}
	return all
}

// unvotedPages returns those with shards that have had no vote.
func (w *work) unvotedPages() []uint32 {
	pages := w.uncutPages()
	for _, t := range w.tasks {
		if !t.side && !w.job.Block(t.span).Exists() {
			pages = append(pages, uint32(w.job.PageOf(t.span.Start).Number()))
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages)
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
	if slices.ContainsFunc(d.referee.Connected(w.job.Order().Group), couldRun) {
		return nil
	}
	w.pagesRefused++
	return w.uncutPages()
}

func (w *work) uncutPages() (pages []uint32) {
	for g, found := w.uncut.from(0); found; g, found = w.uncut.from(w.job.PageOf(g.start).Span().End()) {
		pages = append(pages, uint32(w.job.PageOf(g.start).Number()))
	}
	return pages
}

// starvedPages returns the uncut ones of a job that waits mostly for them, has long been its analyst's next, and got no machine.
// Confirmations of other cells' first votes can take all that a cell has, or all of that analyst's share of it.
func (d *Dispatcher) starvedPages(w *work) (pages []uint32) {
	const farBehind, shardTimes, leastSeconds = 1.5, 3, 1
	patience := max(shardTimes*d.lastCost, leastSeconds) * math.Exp2(float64(w.pagesRefused))
	waited := d.now - max(w.lastCut, w.referredAt, d.ledSince+ReconnectSeconds)
	holdsItUp := float64(w.uncut.shards) >= farBehind*d.shareOf(w.job)*float64(w.job.Unsettled())
	if !holdsItUp || w.job.Order().Abreast || waited < patience || !w.hasTurn || !w.hasFreshWork() || w.analyst.inTurn[0] != w {
		return nil
	}
	w.pagesRefused++
	for number := range w.job.Pages() {
		if w.uncut.has(w.job.Page(number).Span()) {
			pages = append(pages, uint32(number))
		}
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
	w.doublings = max(w.doublings, int(referral.Doublings))
	for _, number := range referral.Pages {
		switch p := w.job.Page(int(number)); {
		case gave:
			d.giveUpPage(w, p)
		case int(referral.To) == d.cell:
			w.referredAt, w.referAt, w.hasAsked = d.now, d.now+stay(w.pagesRefused), false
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
