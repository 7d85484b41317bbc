package pool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

func (r *rig) checkBooks() {
	if err := CheckBooks(r.ledger, r.dispatcher); err != nil {
		r.t.Fatal(err)
	}
}

// CheckBooks works out afresh all that the ledger and the dispatcher keep as they go. d may be nil.
func CheckBooks(l *Ledger, d *Dispatcher) error {
	errs := []error{l.checkLists()}
	for _, j := range l.remembered {
		errs = append(errs, l.checkJob(j))
	}
	if d != nil {
		for _, w := range d.work {
			errs = append(errs, d.checkWork(w), d.checkCuts(w))
		}
		for _, a := range d.agents {
			if a != nil {
				errs = append(errs, d.checkAgent(a))
			}
		}
	}
	return errors.Join(errs...)
}

func (l *Ledger) checkLists() error {
	var open []*Job
	recheckBlocks := 0
	for _, j := range l.jobs {
		if j.Open() {
			open = append(open, j)
		} else if j.sealed() && !j.VotesDropped {
			recheckBlocks += j.blocks + len(j.pages)
		}
	}
	if !slices.Equal(open, l.open) || recheckBlocks != l.recheckBlocks {
		return fmt.Errorf("the ledger counts %d open jobs and %d blocks to recheck, but has %d and %d", len(l.open), l.recheckBlocks, len(open), recheckBlocks)
	}
	return nil
}

func (l *Ledger) checkJob(j *Job) error {
	var settled, accepted uint64
	for _, p := range j.pages {
		if j.foldable[p.number] != (!p.folded && p.valued == p.span.Size()) {
			return fmt.Errorf("page %d is marked foldable=%v, against its blocks", p.number, j.foldable[p.number])
		}
		for _, b := range p.blocks() {
			if !b.Inherited && b.Settled != l.tally(j, b).settled {
				return fmt.Errorf("%v is marked settled=%v, against its votes", spanOf(b), b.Settled)
			}
			if b.Settled {
				settled += spanOf(b).Size()
			}
			if b.Accepted {
				accepted += spanOf(b).Size()
			}
		}
	}
	if settled != j.settled || accepted != j.Accepted {
		return fmt.Errorf("job %d counts %d settled and %d accepted, but has %d and %d", j.ID(), j.settled, j.Accepted, settled, accepted)
	}
	return nil
}

func (d *Dispatcher) checkWork(w *work) error {
	var runsOwed int64
	for place, t := range w.tasks {
		runsOwed += t.runsOwed
		if t.place != place || !t.side && w.byStart[t.span.Start] != t {
			return fmt.Errorf("the task for %v is misfiled", t.span)
		}
		if d.started && !t.side && !t.waiting && t.lacking() > 0 {
			return fmt.Errorf("%v lacks leases, and nothing will draw them", t.span)
		}
		for _, l := range t.leases {
			if a := l.agent; l.task != t || l.state == ended || !slices.Contains([][]*lease{a.owed, a.held, a.uncounted}[l.state], l) {
				return fmt.Errorf("worker %d does not list its lease of %v", a.ID, t.span)
			}
		}
	}
	if runsOwed != w.runsOwed {
		return fmt.Errorf("job %d counts %d runs owed, but has %d", w.id, w.runsOwed, runsOwed)
	}
	return nil
}

// checkCuts checks that each shard is in exactly one gap, task, settled block or block of the backlog.
func (d *Dispatcher) checkCuts(w *work) error {
	gaps, uncut := slices.Concat(w.uncut.gaps...), w.uncut.shards
	for _, g := range gaps {
		uncut -= g.end - g.start
	}
	for _, t := range w.byStart {
		gaps = append(gaps, wholeGap(t.span))
	}
	for _, p := range w.job.pages {
		for _, b := range p.blocks() {
			if b.Settled || w.taskAt(spanOf(b)) == nil && slices.Contains(w.backlog.spans, pack(spanOf(b))) {
				gaps = append(gaps, wholeGap(spanOf(b)))
			}
		}
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.start, b.start) })
	var next uint64
	for _, g := range gaps {
		if g.start != next {
			break
		}
		next = g.end
	}
	if next != w.job.Contract.Shards || uncut != 0 {
		return fmt.Errorf("job %d is miscut at shard %d: %v", w.id, next, gaps)
	}
	return nil
}

func (d *Dispatcher) checkAgent(a *agent) error {
	if a.attached != slices.Contains(d.everyone.agents, a) || !a.attached && len(a.owed) > 0 {
		return fmt.Errorf("worker %d is misfiled", a.ID)
	}
	leases := slices.Concat(a.owed, a.held, a.uncounted)
	for _, l := range leases {
		t := l.task
		if t.place < 0 || !slices.Contains(t.leases, l) || d.workByID[t.work.id] != t.work || find(leases, t.work.id, t.span) != l {
			return fmt.Errorf("worker %d has a stray or second lease of %v", a.ID, t.span)
		}
	}
	return nil
}
