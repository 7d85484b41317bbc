package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// clock is one stand-in's time, which stands still while it is frozen.
type clock struct {
	mu          sync.Mutex
	frozenUntil time.Time
	lost        time.Duration // to all freezes, including the rest of this one
}

func (c *clock) freeze(duration time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozenUntil, c.lost = later(time.Now(), c.frozenUntil).Add(duration), c.lost+duration
}

func (c *clock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return later(time.Now(), c.frozenUntil).Add(-c.lost)
}

func (c *clock) frozen() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.frozenUntil)
}

func (c *clock) frozenSoFar() time.Duration { return -time.Until(c.now()) }

// sleepUntil returns once the clock is running, and shows due or later.
func (c *clock) sleepUntil(ctx context.Context, due time.Time) error {
	for {
		c.mu.Lock()
		left := time.Until(later(due.Add(c.lost), c.frozenUntil))
		c.mu.Unlock()
		if left <= 0 || !wait.For(ctx, left) {
			return ctx.Err()
		}
	}
}

func (c *clock) thaw(ctx context.Context) error { return c.sleepUntil(ctx, time.Time{}) }

// backToBack is the longest gap between two shards that is no idleness: the
// agent's own work of folding one and picking the next.
const backToBack = 2 * time.Millisecond

// pace keeps late timers from adding up: a shard that follows another starts when that was due.
type pace struct {
	mu               sync.Mutex
	lastDue, lastEnd time.Time
}

// wait returns when a shard that was called for, and takes a time, is due.
func (p *pace) wait(ctx context.Context, c *clock, called time.Time, takes time.Duration) error {
	due := p.startOf(called).Add(takes)
	if err := c.sleepUntil(ctx, due); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastDue, p.lastEnd = due, c.now()
	return nil
}

// startOf makes up for each late timer only once, however many slots start a shard after it.
func (p *pace) startOf(called time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if called.Sub(p.lastEnd) >= backToBack || called.Before(p.lastEnd) {
		return called
	}
	p.lastEnd = time.Time{}
	return p.lastDue
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
