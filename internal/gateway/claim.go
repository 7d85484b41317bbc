package gateway

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A budget is memory that the frames of all sessions share.
type budget struct {
	*semaphore.Weighted
	// partial bounds what is held by frames that may ask for more. It leaves room
	// for any one frame whole, so they can never all be waiting for each other.
	partial *semaphore.Weighted
}

func newBudget(bytes, largestFrame int64) budget {
	return budget{semaphore.NewWeighted(bytes), semaphore.NewWeighted(bytes - largestFrame)}
}

// A claim grows with its frame, since the limit may be far more than will come, as with an output of any number of rows.
type claim struct {
	budget               budget
	limit, held, partial int64
}

// grow reserves a quarter more. If too many frames are partly read, it waits for all the rest at once.
func (c *claim) grow(ctx context.Context) error {
	more := c.limit - c.held
	if step := max(c.held/4, wire.MaxFrameBytes); step < more && c.budget.partial.TryAcquire(step) {
		more, c.partial = step, c.partial+step
	}
	if err := c.budget.Acquire(ctx, more); err != nil {
		return err
	}
	c.held += more
	return nil
}

// settle gives back all but kept bytes.
func (c *claim) settle(kept int64) {
	c.budget.Release(c.held - kept)
	c.budget.partial.Release(c.partial)
}
