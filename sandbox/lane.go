package sandbox

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

// turnRatio is how many times a waiting task's cost the one in the slow lane may use.
const turnRatio = 4

// A claim is a task that needs the slow lane.
type claim struct {
	module contract.Hash
	// cost is the least processor time that it may need: the most that one of its attempts has used.
	cost    time.Duration
	granted chan struct{}
}

// The slowLane holds one task, since there is memory for no more. Nobody can tell a large kernel from one that
// never ends but by trying, so the cheapest so far goes first, and one that proves far costlier makes way.
// A sound kernel then waits for a few times its own cost behind each costly one, and not for the whole limit.
type slowLane struct {
	mu      sync.Mutex
	holder  *claim
	waiting []*claim // cheapest first, and then in order of arrival
}

// tryTake takes the lane if it is free.
func (l *slowLane) tryTake(c *claim) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holder == nil {
		l.holder = c
	}
	return l.holder == c
}

// take waits for the lane. Whatever it returns, the caller must leave.
func (l *slowLane) take(ctx context.Context, c *claim) error {
	l.mu.Lock()
	c.granted = make(chan struct{})
	l.waiting = append(l.waiting, c)
	slices.SortStableFunc(l.waiting, func(a, b *claim) int { return cmp.Compare(a.cost, b.cost) })
	l.grant()
	l.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// leave gives up the lane, or the wait for it.
func (l *slowLane) leave(c *claim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holder == c {
		l.holder = nil
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(other *claim) bool { return other == c })
	l.grant()
}

// grant needs the lock held.
func (l *slowLane) grant() {
	if l.holder == nil && len(l.waiting) > 0 {
		l.holder, l.waiting = l.waiting[0], l.waiting[1:]
		close(l.holder.granted)
	}
}

// mustYield reports whether the holder has used so much that another should go first.
// Jobs with one kernel, such as a sweep's, would gain nothing by taking turns.
// Each try gets twice as far as the last, or a stream of newcomers would cut every one short at the same place.
func (l *slowLane) mustYield(used time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return used > 2*l.holder.cost && slices.ContainsFunc(l.waiting, func(c *claim) bool { return c.module != l.holder.module && used > turnRatio*c.cost })
}
