package gateway

import (
	"sync"
	"time"
)

// minBytesPerSecond is a dial-up modem's speed. A slower peer falls behind.
const minBytesPerSecond = 8 << 10

// A pace tells how far a peer is behind minBytesPerSecond. Only the time spent
// waiting for that peer counts, and a fast start earns no right to stall later.
type pace struct {
	mu      sync.Mutex
	lag     time.Duration
	waiting bool
	since   time.Duration // uptime
}

// time calls move, which waits for the peer, and counts the bytes that it returns.
func (p *pace) time(move func() (int, error)) (int, error) {
	p.begin(uptime())
	n, err := move()
	p.end(n, uptime())
	return n, err
}

func (p *pace) begin(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting, p.since = true, now
}

func (p *pace) end(bytes int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(bytes, now)
	p.waiting = false
}

// credit counts bytes that the peer has taken, while a wait for it to send goes on.
func (p *pace) credit(bytes int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(bytes, now)
}

func (p *pace) settle(bytes int, now time.Duration) {
	if p.waiting {
		p.lag, p.since = p.lag+now-p.since, now
	}
	p.lag = max(p.lag-time.Duration(bytes)*time.Second/minBytesPerSecond, 0)
}

func (p *pace) behind(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting {
		return p.lag + now - p.since
	}
	return p.lag
}
