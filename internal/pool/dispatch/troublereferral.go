package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// No cell may have enough owners to give a shard up. So its trouble goes with it
// from cell to cell, and counts how many in a row had nobody left to try.

// addTroubles gives a referral those of its pages and blocks.
func (d *Dispatcher) addTroubles(w *work, referral *schema.Referral) {
	isInPages := func(shard uint64) bool { return slices.Contains(referral.Pages, uint32(w.job.PageOf(shard).Number())) }
	goes := func(span reduce.Block) bool {
		if !w.job.Block(span).Exists() {
			return isInPages(span.Start)
		}
		return slices.ContainsFunc(referral.Blocks, func(b *schema.Span) bool { return b.Start == span.Start })
	}
	add := func(t *trouble, hasHeard func(owner uint32) bool) {
		passed := &schema.Trouble{
			Failure: t.failure, Abstained: slices.Clone(t.abstained), Excused: slices.Clone(t.excused), FastOne: t.fastOne,
			Retries: uint32(t.retries), SecondsToRetry: float32(max(t.retryAt-d.now, 0)),
		}
		if !d.hasUntried(w, t, hasHeard) {
			passed.ExhaustedCells = uint32(t.exhaustedCells + 1)
		}
		referral.Troubles = append(referral.Troubles, passed)
	}
	for _, t := range w.tasks {
		if t.trouble.abstainers() > 0 && goes(t.span) {
			add(t.trouble, t.HasHeard)
		}
	}
	w.inherited = slices.DeleteFunc(w.inherited, func(t *trouble) bool {
		if !isInPages(*t.failure.Shard) {
			return false
		}
		add(t, func(uint32) bool { return false })
		return true
	})
}

// inheritTroubles keeps those of a referral to this cell until their tasks are made.
func (d *Dispatcher) inheritTroubles(referral *schema.Referral) {
	if int(referral.To) != d.cell || len(referral.Troubles) == 0 {
		return
	}
	if w := d.wake(referral.Job); w != nil {
		for _, t := range referral.Troubles {
			t = t.CloneVT()
			w.inherited = append(w.inherited, &trouble{
				failure: t.Failure, abstained: t.Abstained, excused: t.Excused, fastOne: t.FastOne,
				retries: int(t.Retries), retryAt: d.now + float64(t.SecondsToRetry), exhaustedCells: int(t.ExhaustedCells),
			})
		}
	}
}

// takeInherited is for a new task. Its shards may have been cut in another way before.
func (t *task) takeInherited() {
	t.work.inherited = slices.DeleteFunc(t.work.inherited, func(trouble *trouble) bool {
		isItsOwn := t.span.Start <= *trouble.failure.Shard && *trouble.failure.Shard < t.span.End()
		if isItsOwn && trouble.abstainers() > t.trouble.abstainers() {
			t.trouble = trouble
		}
		return isItsOwn
	})
}

// mayBeTriedElsewhere reports whether another cell may have an owner who has yet to try the task.
func (d *Dispatcher) mayBeTriedElsewhere(t *task) bool {
	return d.ledger.Spreads(t.work.job) && t.trouble.exhaustedCells < d.ledger.Cells()-1
}
