package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// reopenedPerSlot keeps every agent busy, with work in hand.
	reopenedPerSlot = 4
	// minReopened does the same for a small fleet of short blocks, between two ticks.
	minReopened = 2048
)

// A backlog is the blocks that were screened on one vote and now need more, in
// order. Sealing reopens millions at once. To draw for them all would stop the
// leader for a minute, so they become tasks only as fast as they are settled.
type backlog struct {
	spans  []reduce.Block
	shards uint64
	// open counts the tasks that came from it and have not been dropped.
	open int
}

// reopened reports whether a block was settled by screening alone, and is no longer.
func reopened(b ledger.Block) bool { return !b.Settled() && b.Screened() && !b.Accepted() }

func (q *backlog) add(span reduce.Block) {
	q.spans, q.shards = append(q.spans, span), q.shards+span.Size()
}

func (q *backlog) startsBefore(shard uint64) bool {
	return len(q.spans) > 0 && q.spans[0].Start < shard
}

// findUnsettled gives each unsettled block a task, or a place in the backlog.
func (d *Dispatcher) findUnsettled(w *work) {
	w.backlog.spans, w.backlog.shards = nil, 0
	for number := range w.job.Pages() {
		p := w.job.Page(number)
		if p.Settled() {
			continue
		}
		for b := range p.Blocks() {
			switch {
			case b.Settled() || w.taskAt(b.Span()) != nil:
			case reopened(b):
				w.backlog.add(b.Span())
			default:
				d.recount(d.addTask(w, b.Span()), b)
			}
		}
	}
	d.admitBacklog(w)
}

func (d *Dispatcher) admitBacklog(w *work) {
	q, room := &w.backlog, max(minReopened, reopenedPerSlot*w.roster.census.slots)
	for range leasesPerCall {
		if len(q.spans) == 0 || q.open >= room {
			return
		}
		span := q.spans[0]
		q.spans, q.shards = q.spans[1:], q.shards-span.Size()
		if t := d.reopen(w, span); t != nil {
			t.fromBacklog = true
			q.open++
			d.supply(t)
		}
	}
}

// reopen makes the task for a block of the backlog. It returns nil if a late answer or an adopted lease came first.
func (d *Dispatcher) reopen(w *work, span reduce.Block) *task {
	b := w.job.Block(span)
	if !reopened(b) || w.taskAt(span) != nil {
		return nil
	}
	t := d.addTask(w, span)
	d.recount(t, b)
	return t
}
