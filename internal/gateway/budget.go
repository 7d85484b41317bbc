package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A budget is memory that the frames of all sessions share. A slow sender may
// keep its part for as long as nobody waits. After that it moves to the slow
// lane, or is dropped if the lane is full. So slow frames cannot stop fast ones,
// and in a crowd of slow ones some always finish.
type budget struct {
	open *semaphore.Weighted
	// partial bounds what frames that may ask for more hold of open. It leaves room
	// for any one frame whole, so they can never all be waiting for each other.
	partial *semaphore.Weighted
	// slow is a quarter of the memory. A frame there has room for its whole limit, and keeps it.
	slow         *semaphore.Weighted
	largestFrame int64
	// patience is how long a sender has to fill each step before it counts as slow.
	patience time.Duration

	mu sync.Mutex
	// filling has the claims on open that wait for their senders, with the uptime of their last step.
	filling   map[*claim]time.Duration
	reclaimed time.Duration // uptime
}

// looksPerPatience is how often waiting frames look for slow ones.
const looksPerPatience = 10

// newBudget needs at least four times largestFrame.
func newBudget(bytes, largestFrame int64, patience time.Duration) *budget {
	slow := bytes / 4
	return &budget{
		open: semaphore.NewWeighted(bytes - slow), partial: semaphore.NewWeighted(bytes - slow - largestFrame), slow: semaphore.NewWeighted(slow),
		largestFrame: largestFrame, patience: patience, filling: map[*claim]time.Duration{},
	}
}

// A reservation is memory that a whole frame keeps until it has been passed on.
type reservation struct {
	from  *semaphore.Weighted
	bytes int64
}

func (r reservation) release() {
	if r.bytes > 0 {
		r.from.Release(r.bytes)
	}
}

// A claim grows with its frame, since the limit may be far more than will come, as with an output of any number of rows.
type claim struct {
	budget *budget
	limit  int64
	// drop ends the frame's session. It must not block.
	drop func()
	// room is how much the frame may fill before its next step.
	room int64
	// While the claim is in budget.filling, these belong to the budget.
	held    reservation
	partial int64
}

func (b *budget) claim(limit int64, drop func()) *claim {
	return &claim{budget: b, limit: limit, drop: drop, held: reservation{from: b.open}}
}

// grow adds a step to room: a quarter of what the claim holds.
func (c *claim) grow(ctx context.Context) error {
	b := c.budget
	b.withdraw(c)
	c.room = min(c.room+max(c.held.bytes/4, wire.MaxFrameBytes), c.limit)
	for c.held.bytes < c.room && !c.reserve(ctx) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		b.reclaim()
	}
	if c.held.from == b.open {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.filling[c] = uptime()
	}
	return nil
}

// reserve waits a short while for room. If too many frames are partly read, it asks for all the rest at once.
func (c *claim) reserve(ctx context.Context) bool {
	b := c.budget
	more, partial := c.limit-c.held.bytes, int64(0)
	if step := c.room - c.held.bytes; step < more && b.partial.TryAcquire(step) {
		more, partial = step, step
	}
	ctx, cancel := context.WithTimeout(ctx, b.patience/looksPerPatience)
	defer cancel()
	if b.open.Acquire(ctx, more) != nil {
		b.partial.Release(partial)
		return false
	}
	c.held.bytes, c.partial = c.held.bytes+more, c.partial+partial
	return true
}

// settle gives back all but the bytes that the frame filled.
func (c *claim) settle(filled int64) reservation {
	c.budget.withdraw(c)
	kept := reservation{c.held.from, min(filled, c.held.bytes)}
	c.held.bytes -= kept.bytes
	c.giveBack()
	return kept
}

func (c *claim) giveBack() {
	c.held.release()
	c.budget.partial.Release(c.partial)
	c.held.bytes, c.partial = 0, 0
}

func (b *budget) withdraw(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.filling, c)
}

// reclaim frees room for any one frame, from the largest of the slow ones.
func (b *budget) reclaim() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := uptime()
	if now-b.reclaimed < b.patience/looksPerPatience {
		return
	}
	b.reclaimed = now
	slow := slices.DeleteFunc(slices.Collect(maps.Keys(b.filling)), func(c *claim) bool { return now-b.filling[c] < b.patience })
	slices.SortFunc(slow, func(x, y *claim) int { return cmp.Compare(y.held.bytes, x.held.bytes) })
	for freed := int64(0); len(slow) > 0 && freed < b.largestFrame; slow = slow[1:] {
		c := slow[0]
		delete(b.filling, c)
		freed += c.held.bytes
		if b.slow.TryAcquire(c.limit) {
			c.giveBack()
			c.held = reservation{b.slow, c.limit}
		} else {
			c.drop()
		}
	}
}
