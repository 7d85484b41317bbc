package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// maxQueuedBytes is how far the gateway runs ahead of slow coordinators. Past a cell's share of it,
	// it stops reading from that cell's agents that have something to say.
	maxQueuedBytes = 32 << 20
	// batchBytes ends a batch, so that the leader works on one while the next travels.
	batchBytes = 1 << 20
)

// A holder is one coordinator's time in charge of a cell, as this gateway follows it. The first cell's
// is the leader. What is queued for it dies with it: the next one gets a fresh report.
type holder struct {
	link *link
	holderID
	since time.Duration // uptime
	// ctx ends when the gateway stops following.
	ctx context.Context
	end context.CancelFunc

	// Guarded by Gateway.mu.
	queue []*wire.FromGateway
	// The size of the events in the queue, and in its last batch.
	queuedBytes, lastBytes int
	filled                 *sync.Cond
	drained                *sync.Cond
	depot                  parcelTable
}

// A holderID tells one holder of a cell from another. granted is zero for the first cell.
type holderID struct{ granted, term uint64 }

func (t holderID) isAfter(other holderID) bool {
	return cmp.Or(cmp.Compare(t.granted, other.granted), cmp.Compare(t.term, other.term)) > 0
}

// chooseHolder follows the coordinator that has the latest claim to a cell. The caller holds g.mu.
func (g *Gateway) chooseHolder(c *cell) {
	var best *link
	for _, l := range c.links {
		if g.mayFollow(l) && (best == nil || l.isAfter(best.holderID)) {
			best = l
		}
	}
	if best != nil && best.unheard != (holderID{}) && best.unheard == best.holderID {
		best.close(errMissedNews)
		best = nil
	}
	old := c.holder
	if old == nil && best == nil || old != nil && old.link == best && old.holderID == best.holderID {
		return
	}
	if old != nil {
		g.abandon(old)
	}
	if best != nil {
		g.follow(best)
	}
	close(g.elected)
	g.elected = make(chan struct{})
}

func (g *Gateway) mayFollow(l *link) bool {
	isCurrent := l.cell == g.first || l.timeline == g.timeline && l.granted >= l.cell.granted
	return l.leading && isCurrent && l.ctx.Err() == nil && g.pool.Check(l.timeline) == nil
}

func (g *Gateway) abandon(old *holder) {
	l := old.link
	if l.cell == g.first {
		g.log.Info("lost the leader", "address", l.address, "term", old.term)
	}
	l.cell.holder = nil
	old.end()
	old.filled.Broadcast()
	old.drained.Broadcast()
	// One that still thinks it has the cell would keep sessions that no longer get events.
	if l.leading && l.holderID == old.holderID {
		l.close(errDeposed)
	}
}

func (g *Gateway) follow(l *link) {
	c := l.cell
	if c == g.first {
		g.log.Info("following a leader", "address", l.address, "term", l.term, "agents", len(g.sessions))
		g.metrics.leaderChanges.Inc()
		g.followLayout(l)
	} else {
		g.log.Info("following a cell's coordinator", "cell", c.number, "address", l.address)
	}
	h := &holder{link: l, holderID: l.holderID, since: uptime(), filled: sync.NewCond(&g.mu), drained: sync.NewCond(&g.mu)}
	h.ctx, h.end = context.WithCancel(l.ctx)
	h.depot.parcels = map[uint64]parcel{}
	c.holder, c.granted = h, l.granted
	// Oldest first, so that of two connections with one key the holder takes the later for the newer.
	sessions := slices.DeleteFunc(slices.Collect(maps.Values(g.sessions)), func(s *session) bool { return g.sessionIn(c, s.id) == nil })
	slices.SortFunc(sessions, func(a, b *session) int { return cmp.Compare(a.id, b.id) })
	for _, s := range sessions {
		if s.cell == c {
			c.report(s.attachEvent())
		} else {
			c.report(&wire.Event{Session: s.id, Pass: s.pass})
		}
	}
	h.batch().Reported = true
	go g.feed(h)
}

// batch returns the one that is being filled. The caller holds Gateway.mu.
func (h *holder) batch() *wire.FromGateway {
	if len(h.queue) == 0 || h.lastBytes >= batchBytes {
		h.queue, h.lastBytes = append(h.queue, &wire.FromGateway{Term: h.term, Since: h.granted}), 0
	}
	return h.queue[len(h.queue)-1]
}

// report queues an event for the session's cell. The caller holds Gateway.mu.
func (s *session) report(event *wire.Event) {
	if !s.betweenCells {
		s.cell.report(event)
	}
}

func (c *cell) report(event *wire.Event) {
	if h := c.holder; h != nil {
		batch, size := h.batch(), event.SizeVT()
		batch.Events, h.queuedBytes, h.lastBytes = append(batch.Events, event), h.queuedBytes+size, h.lastBytes+size
		h.filled.Signal()
	}
}

// feed sends whatever has queued up since the last write, so batches grow with the load.
func (g *Gateway) feed(h *holder) {
	var buffer []byte
	var pacer wire.Pacer
	for gap := wire.FrameGap; h.ctx.Err() == nil; {
		g.awaitEvents(h)
		pacer.Wait(h.ctx, gap)
		g.mu.Lock()
		gap = wire.LinkGap(len(g.cells))
		batches := h.queue
		h.queue, h.queuedBytes = nil, 0
		h.drained.Broadcast()
		g.mu.Unlock()

		for ; len(batches) > 0 && h.ctx.Err() == nil; batches = batches[1:] {
			buffer = marshal(buffer, batches[0])
			h.link.write(buffer)
			g.metrics.batches.Inc()
		}
	}
}

// awaitEvents also returns once the gateway follows another holder.
func (g *Gateway) awaitEvents(h *holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(h.queue) == 0 && h.link.cell.holder == h {
		h.filled.Wait()
	}
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// marshal encodes m over the contents of buffer.
func marshal(buffer []byte, m message) []byte {
	size := m.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := m.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // our messages have no required fields
	}
	return buffer
}

// awaitLeader returns a leader that is answering, or nil once ctx ends.
func (g *Gateway) awaitLeader(ctx context.Context) *holder {
	for {
		g.mu.Lock()
		ld, elected := g.first.holder, g.elected
		g.mu.Unlock()
		if ld != nil && ld.ctx.Err() == nil && !ld.link.quiet() {
			return ld
		}
		select {
		case <-elected:
		case <-time.After(quietPoll): // a quiet leader may speak again
		case <-ctx.Done():
			return nil
		}
	}
}

// awaitNewLink returns the same leader in the same term, or nil if that is not back by the time that its silence would have been too long.
// A leader ends its links to have all agents reported again, as for a new layout. Requests have connections of their own, and it still answers them.
func (g *Gateway) awaitNewLink(ctx context.Context, old *holder) *holder {
	linkBroke := !errors.Is(context.Cause(old.ctx), context.Canceled) // or else the gateway chose to leave it
	for linkBroke && ctx.Err() == nil && !old.link.quiet() {
		g.mu.Lock()
		ld, elected := g.first.holder, g.elected
		isSame := ld != nil && ld.holderID == old.holderID && ld.link.timeline == old.link.timeline
		g.mu.Unlock()
		if ld != nil && ld != old {
			if isSame {
				return ld
			}
			break
		}
		select {
		case <-elected:
		case <-time.After(quietPoll):
		}
	}
	return nil
}
