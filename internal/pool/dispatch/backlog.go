package dispatch

import (
	"container/heap"
	"math"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// reopenedPerSlot keeps every agent busy, with work in hand.
	reopenedPerSlot = 4
	// minReopened does the same for a small fleet of short blocks, between two ticks.
	minReopened = 2048
	// drawsPerCall take 5 to 10 ms on a large fleet.
	drawsPerCall = 1024
)

// A backlog is the blocks that need more votes and have no task yet, in order. A new leader
// may find a million, as may a job that is resumed, and sealing a screened job reopens as many.
// To draw for them all at once would stop the leader for seconds. So each tick makes
// tasks of a few, and only as fast as the earlier ones are settled.
//
// A block does not wait for its turn if an agent reports a lease of it, or votes on it.
// It gets its task then, before any draw, and its place here is passed over.
type backlog struct {
	spans  lowestFirst
	shards uint64
	// open counts the reopened tasks that have not been dropped. credit is the work that it may reopen on a busy pool, in seconds.
	open   int
	credit float64
}

// lowestFirst is a heap, since sealing a job reopens blocks below those that wait already.
type lowestFirst []reduce.Block

func (h *lowestFirst) Len() int           { return len(*h) }
func (h *lowestFirst) Less(a, b int) bool { return (*h)[a].Start < (*h)[b].Start }
func (h *lowestFirst) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *lowestFirst) Push(span any)      { *h = append(*h, span.(reduce.Block)) }

func (h *lowestFirst) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// reopened reports whether a block was settled by screening alone, and is no longer.
func reopened(b ledger.Block) bool { return !b.Settled() && b.Screened() && !b.Accepted() }

func (q *backlog) add(span reduce.Block) {
	heap.Push(&q.spans, span)
	q.shards += span.Size()
}

func (q *backlog) startsBefore(shard uint64) bool {
	return len(q.spans) > 0 && q.spans[0].Start < shard
}

// readLedger finds the job's uncut shards, and puts its open blocks in the backlog.
func (d *Dispatcher) readLedger(w *work) {
	w.uncut = newUncut(w.contract.Shards, w.job.Page(0).Span().Size())
	blankFrom := w.job.BlankFrom()
	for number := range w.job.Pages() {
		p := w.job.Page(number)
		if p.Span().Start >= blankFrom {
			// A job has thousands of pages, and a new leader may find thousands of jobs just begun. So it reads none of these.
			w.uncut.add(gap{p.Span().Start, w.contract.Shards})
			return
		}
		if p.Settled() {
			continue
		}
		if w.job.Running() { // a sealed job's other blocks are in its archive, and a failed one runs no more
			next := p.Span().Start
			for b := range p.Blocks() {
				w.uncut.add(gap{next, b.Span().Start})
				next = b.Span().End()
			}
			w.uncut.add(gap{next, p.Span().End()})
		}
		for b := range p.Blocks() {
			if !b.Settled() && d.ledger.IsWorthRunning(b) {
				w.backlog.add(b.Span())
			}
		}
	}
}

// catchUp draws for some of the blocks that wait, or are in a backlog. The jobs that have any share one call's worth.
func (d *Dispatcher) catchUp(works []*work, elapsed float64) {
	d.fundReopening(works, elapsed)
	most := max(drawsPerCall/max(d.total.behind, 1), maxFailedDraws)
	for _, w := range works {
		d.retryWaiting(w, most)
		d.admitBacklog(w, most)
	}
}

func (d *Dispatcher) admitBacklog(w *work, most int) {
	q := &w.backlog
	// A job that may run only its lowest blocks needs those, however many later ones have tasks.
	isNeeded := func() bool { return w.confinedTo != math.MaxUint64 && q.startsBefore(w.confinedTo) }
	for ; most > 0 && len(q.spans) > 0 && (d.hasRoomToReopen(w) || isNeeded()); most-- {
		span := heap.Pop(&q.spans).(reduce.Block)
		q.shards -= span.Size()
		t := d.reopen(w, span)
		if t == nil {
			continue
		}
		if !w.job.Running() {
			d.closeIfAllHeard(t) // or it would queue behind all that have a waiver
		}
		d.supply(t)
		d.countAsReopened(t)
	}
}

// reopen makes the task for a block of the backlog. It returns nil if a late answer or an adopted lease came first.
func (d *Dispatcher) reopen(w *work, span reduce.Block) *task {
	if w.taskAt(span) != nil {
		return nil
	}
	b := w.job.Block(span)
	if !b.Exists() || b.Settled() || !d.ledger.IsWorthRunning(b) {
		return nil
	}
	t := d.addTask(w, span)
	d.recount(t, b)
	return t
}
