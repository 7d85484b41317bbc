package fleet

import (
	"context"
	"sync"
	"time"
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

// sleepUntil returns once the clock is running, and shows due or later.
func (c *clock) sleepUntil(ctx context.Context, due time.Time) error {
	for {
		c.mu.Lock()
		wait := time.Until(later(due.Add(c.lost), c.frozenUntil))
		c.mu.Unlock()
		if wait <= 0 {
			return ctx.Err()
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *clock) thaw(ctx context.Context) error { return c.sleepUntil(ctx, time.Time{}) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
