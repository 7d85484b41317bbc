package flood

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
)

// A stage is one step of a study. Calling it waits for its value, which nobody may change.
// So a step's needs are the stages that it is handed, and it waits for no others.
type stage[T any] func() (T, error)

// lazy returns a stage that begins when it is first called. Unlike [sync.OnceValues] it waits on a channel, which a test's clock can see.
func lazy[T any](work func() (T, error)) stage[T] {
	var begun atomic.Bool
	var value T
	var err error
	done := make(chan struct{})
	return func() (T, error) {
		if !begun.Swap(true) {
			value, err = work()
			close(done)
		}
		<-done
		return value, err
	}
}

// start begins a stage. The group waits for it, and ends at its error.
func start[T any](group *errgroup.Group, work func() (T, error)) stage[T] {
	s := lazy(work)
	group.Go(func() error { _, err := s(); return err })
	return s
}

// known returns a stage that has nothing to do.
func known[T any](value T) stage[T] { return func() (T, error) { return value, nil } }

// value is for a stage that is known not to fail, as when its group has ended well.
func (s stage[T]) value() T {
	value, _ := s()
	return value
}

// shared has one stage for all the scenarios that have the same inputs. The first of those gives its jobs their labels.
type shared[T any] map[contract.Hash]stage[T]

// once returns the stage of some inputs, which begins when it is first called.
func (s shared[T]) once(inputs contract.Hash, work func() (T, error)) stage[T] {
	if s[inputs] == nil {
		s[inputs] = lazy(work)
	}
	return s[inputs]
}

// atOnce does some work side by side, and returns the values in order. The first error ends the rest.
func atOnce[T any](ctx context.Context, count int, work func(ctx context.Context, i int) (T, error)) ([]T, error) {
	values := make([]T, count)
	group, ctx := errgroup.WithContext(ctx)
	for i := range values {
		group.Go(func() (err error) { values[i], err = work(ctx, i); return err })
	}
	return values, group.Wait()
}
