package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// CheckBooks works out afresh all that the dispatcher keeps as it goes, for tests and simulators.
func (d *Dispatcher) CheckBooks() error {
	errs := []error{d.CheckEstimates()}
	var total totals
	for _, w := range d.workByID {
		errs = append(errs, d.checkWork(w), d.checkCuts(w), d.checkTurn(w))
		total.add(w.counted, +1)
	}
	if total != d.total {
		errs = append(errs, fmt.Errorf("the totals are %+v, but the jobs add up to %+v", d.total, total))
	}
	for _, j := range d.ledger.OpenJobs() {
		if d.needsRuns(j) && d.workByID[j.ID()] == nil && !d.queue.has(j.ID()) {
			errs = append(errs, fmt.Errorf("job %d needs runs, and has been forgotten", j.ID()))
		}
	}
	seats := 0
	for _, a := range d.agents {
		if a != nil {
			errs = append(errs, d.checkAgent(a))
			seats += len(slices.DeleteFunc(slices.Concat(a.owed, a.held, a.uncounted), func(l *lease) bool { return !l.grant.IsSeat() }))
		}
	}
	if seats != d.seats {
		errs = append(errs, fmt.Errorf("%d seats are counted, but agents have %d", d.seats, seats))
	}
	return errors.Join(errs...)
}

// checkTurn checks that something will come back to all that a job has left.
func (d *Dispatcher) checkTurn(w *work) error {
	line := d.queue.lineOf(w.id)
	switch {
	case w.isOffered != slices.Contains(w.analyst.inTurn, w), w.isOffered && !w.hasTurn, w.hasTurn && line != nil, w.uncut.shards > 0 && !w.hasTurn && line == nil:
		return fmt.Errorf("job %d must either have its turn or wait for it", w.id)
	case line != nil && line.first == nil && !slices.Contains(d.stirred, line):
		return fmt.Errorf("job %d waits in a line that does not move", w.id)
	case w.isDormant() && (line == nil || !w.hasNothingOut()):
		return fmt.Errorf("job %d is dormant, but needs tending", w.id)
	}
	return nil
}

func (d *Dispatcher) checkWork(w *work) error {
	var unconfirmed int64
	for place, t := range w.tasks {
		if t.firstIndex != 0 && !t.side {
			unconfirmed += int64(t.span.Size())
		}
		if t.place != place || !t.side && w.byStart.at(t.span.Start) != t {
			return fmt.Errorf("the task for %v is misfiled", t.span)
		}
		if d.started && !t.side && !t.waiting && t.lacking() > 0 {
			return fmt.Errorf("%v lacks leases, and nothing will draw them", t.span)
		}
		for _, l := range t.leases {
			if a := l.agent; l.task != t || a.list(l.state) == nil || !slices.Contains(*a.list(l.state), l) {
				return fmt.Errorf("worker %d does not list its lease of %v", a.ID(), t.span)
			}
		}
	}
	if unconfirmed != w.unconfirmed {
		return fmt.Errorf("job %d counts %d unconfirmed shards, but has %d", w.id, w.unconfirmed, unconfirmed)
	}
	return nil
}

// checkCuts checks that each shard is in exactly one gap, task, settled block or block of the backlog.
func (d *Dispatcher) checkCuts(w *work) error {
	gaps, uncut := []gap{}, w.uncut.shards
	for g, found := w.uncut.from(0); found; g, found = w.uncut.from(g.end) {
		gaps, uncut = append(gaps, g), uncut-(g.end-g.start)
	}
	for _, n := range w.byStart {
		for _, t := range n.tasks {
			if t != nil {
				gaps = append(gaps, wholeGap(t.span))
			}
		}
	}
	for number := range w.job.Pages() {
		for b := range w.job.Page(number).Blocks() {
			if b.Settled() || w.taskAt(b.Span()) == nil && slices.Contains(w.backlog.spans, b.Span()) {
				gaps = append(gaps, wholeGap(b.Span()))
			}
		}
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.start, b.start) })
	var next uint64
	for _, g := range gaps {
		if g.start < next || g.start > next && w.job.Running() {
			break
		}
		next = g.end
	}
	if next != w.job.Contract().Shards && w.job.Running() || uncut != 0 {
		return fmt.Errorf("job %d is miscut at shard %d: %v", w.id, next, gaps)
	}
	return nil
}

func (d *Dispatcher) checkAgent(a *agent) error {
	if a.Connected() != slices.Contains(d.everyone.Machines(), &a.Machine) {
		return fmt.Errorf("worker %d is misfiled", a.ID())
	}
	if a.wantsFill {
		return fmt.Errorf("worker %d wants filling, and the last call did not do it", a.ID())
	}
	leases := slices.Concat(a.owed, a.held, a.uncounted)
	for _, l := range leases {
		t := l.task
		if t.place < 0 || !slices.Contains(t.leases, l) || t.work.retired && len(d.unswept) == 0 || find(leases, t.work.id, t.span) != l {
			return fmt.Errorf("worker %d has a stray or second lease of %v", a.ID(), t.span)
		}
	}
	return nil
}
