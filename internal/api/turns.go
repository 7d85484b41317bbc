package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// turns has a semaphore for each name, such as an analyst's, for as long as anyone holds it or waits for it.
type turns struct {
	mu     sync.Mutex
	byName map[string]*queue
}

type queue struct {
	*semaphore.Weighted
	callers int
}

// take waits for some of a name's turns, of which it has size in all. A caller who has gone waits no longer.
func (t *turns) take(ctx context.Context, name string, some, size int64) (release func(), err error) {
	return t.takeBy(name, some, size, func(q *queue) error { return q.Acquire(ctx, some) })
}

// takeOr takes one turn if it is free, and otherwise returns the refusal.
func (t *turns) takeOr(refusal error, name string, size int64) (release func(), err error) {
	return t.takeBy(name, 1, size, func(q *queue) error {
		if !q.TryAcquire(1) {
			return refusal
		}
		return nil
	})
}

func (t *turns) takeBy(name string, some, size int64, acquire func(*queue) error) (release func(), err error) {
	q := t.count(name, size, +1)
	if err := acquire(q); err != nil {
		t.count(name, size, -1)
		return nil, err
	}
	return func() {
		q.Release(some)
		t.count(name, size, -1)
	}, nil
}

// count adds to the callers of a name's queue, which goes with the last.
func (t *turns) count(name string, size int64, callers int) *queue {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName == nil {
		t.byName = map[string]*queue{}
	}
	q := t.byName[name]
	if q == nil {
		q = &queue{Weighted: semaphore.NewWeighted(size)}
		t.byName[name] = q
	}
	if q.callers += callers; q.callers == 0 {
		delete(t.byName, name)
	}
	return q
}
