package gateway

import (
	"sync"
	"time"
)

// leastLag is more than a lost packet costs.
const leastLag = time.Second

// places bound the API requests that are under way. A slow peer keeps its place only while there are others free.
type places struct {
	mu    sync.Mutex
	taken map[*exchange]struct{}
}

// take finds e one of most places. If none is free, it ends the exchange that is furthest behind.
func (p *places) take(e *exchange, most int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.taken) >= most {
		var slowest *exchange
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

func (p *places) leave(e *exchange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.taken, e)
}
