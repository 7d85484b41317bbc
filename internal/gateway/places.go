package gateway

import (
	"sync"
	"time"
)

// leastLag is more than a lost packet costs.
const leastLag = time.Second

// An occupant is a transfer that holds one of some places.
type occupant interface {
	behind(now time.Duration) time.Duration
	// abort must not block.
	abort()
}

// places bound the transfers of one kind that are under way. A slow peer keeps its place only while there are others free.
type places struct {
	mu    sync.Mutex
	taken map[occupant]struct{}
}

// take finds e one of most places. If none is free, it ends the transfer that is furthest behind.
func (p *places) take(e occupant, most int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.taken) >= most {
		var slowest occupant
		now, worst := uptime(), leastLag
		for other := range p.taken {
			if lag := other.behind(now); lag > worst {
				slowest, worst = other, lag
			}
		}
		if slowest == nil {
			return false
		}
		slowest.abort()
		delete(p.taken, slowest)
	}
	p.taken[e] = struct{}{}
	return true
}

func (p *places) leave(e occupant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.taken, e)
}
