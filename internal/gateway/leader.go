package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// maxQueuedBytes is how far the gateway runs ahead of a slow leader. Past it,
	// it stops reading from agents that have something to say.
	maxQueuedBytes = 32 << 20
	// batchBytes ends a batch, so that the leader works on one while the next travels.
	batchBytes = 1 << 20
)

// A leader is one coordinator's leadership in one term, as this gateway follows
// it. What is queued for it dies with it: the next one gets a fresh report.
type leader struct {
	link  *link
	term  uint64
	since time.Duration // uptime
	// ctx ends when the gateway stops following.
	ctx context.Context
	end context.CancelFunc
	// heard is for [leader.whileHeard].
	heard struct {
		sync.Mutex
		ctx context.Context
	}

	// Guarded by Gateway.mu.
	queue []*wire.FromGateway
	// The size of the events in the queue, and in its last batch.
	queuedBytes, lastBytes int
	filled                 *sync.Cond
	drained                *sync.Cond
	depot                  depot
	rollCall               rollCall
}

// chooseLeader follows the coordinator that leads in the highest term. The caller holds g.mu.
func (g *Gateway) chooseLeader() {
	var best *link
	for _, l := range g.links {
		if l.leading && l.ctx.Err() == nil && g.pool.Check(l.timeline) == nil && (best == nil || l.term > best.term) {
			best = l
		}
	}
	if best != nil && best.unheardTerm != 0 && best.unheardTerm == best.term {
		best.close(errMissedNews)
		best = nil
	}
	old := g.leader
	if old == nil && best == nil || old != nil && old.link == best && old.term == best.term {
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

func (g *Gateway) abandon(old *leader) {
	g.log.Info("lost the leader", "address", old.link.address, "term", old.term)
	g.leader = nil
	old.end()
	old.filled.Broadcast()
	old.drained.Broadcast()
	// One that still thinks it leads would keep sessions that no longer get events.
	if old.link.leading && old.link.term == old.term {
		old.link.close(errDeposed)
	}
}

func (g *Gateway) follow(l *link) {
	g.log.Info("following a leader", "address", l.address, "term", l.term, "agents", len(g.sessions))
	g.metrics.leaderChanges.Inc()
	ld := &leader{link: l, term: l.term, since: uptime(), filled: sync.NewCond(&g.mu), drained: sync.NewCond(&g.mu)}
	ld.ctx, ld.end = context.WithCancel(l.ctx)
	ld.depot.parcels = map[uint64][]byte{}
	g.leader = ld
	clear(g.deletions.known) // a restore may have brought those jobs back
	g.beginRollCall()
	go g.feed(ld)
}

// batch returns the one that is being filled. The caller holds Gateway.mu.
func (ld *leader) batch() *wire.FromGateway {
	if len(ld.queue) == 0 || ld.lastBytes >= batchBytes {
		ld.queue, ld.lastBytes = append(ld.queue, &wire.FromGateway{Term: ld.term, QueuedMs: uint64(uptime().Milliseconds()) + 1}), 0
		ld.filled.Signal()
	}
	return ld.queue[len(ld.queue)-1]
}

// report queues an event for the leader, if there is one. The caller holds g.mu.
func (g *Gateway) report(event *wire.Event) {
	if ld := g.leader; ld != nil {
		batch, size := ld.batch(), event.SizeVT()
		batch.Events, ld.queuedBytes, ld.lastBytes = append(batch.Events, event), ld.queuedBytes+size, ld.lastBytes+size
	}
}

// feed sends whatever has queued up since the last write, so batches grow with the load.
func (g *Gateway) feed(ld *leader) {
	var buffer []byte
	var pacer wire.Pacer
	for ld.ctx.Err() == nil {
		g.awaitEvents(ld)
		pacer.Wait(ld.ctx)
		g.mu.Lock()
		batches := ld.queue
		ld.queue, ld.queuedBytes = nil, 0
		ld.drained.Broadcast()
		g.mu.Unlock()

		for ; len(batches) > 0 && ld.ctx.Err() == nil; batches = batches[1:] {
			buffer = marshal(buffer, batches[0])
			ld.link.write(buffer)
			g.metrics.batches.Inc()
		}
	}
}

// awaitEvents also returns once the gateway follows another leader.
func (g *Gateway) awaitEvents(ld *leader) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(ld.queue) == 0 && g.leader == ld {
		ld.filled.Wait()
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
func (g *Gateway) awaitLeader(ctx context.Context) *leader {
	for {
		g.mu.Lock()
		ld, elected := g.leader, g.elected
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
