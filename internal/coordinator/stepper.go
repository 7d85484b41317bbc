package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Steps keep the lock for stepsShare times as long as they have waited for it, but start none after longestTurn.
const stepsShare, longestTurn = 3, 100 * time.Millisecond

// A stepper takes steps under a lock, in the order that they come, and all on one goroutine.
//
// A busy leader has a step ready at all times. If each caller took the lock itself, it would lie
// unused while the next one's thread woke up, and the core's state would move between processors'
// caches with every turn. Before and after [stepper.run], callers do take it themselves.
type stepper struct {
	lock sync.Locker
	wake chan struct{} // has a token while the queue has steps

	mu      sync.Mutex
	running bool
	queue   []func()
}

func newStepper(lock sync.Locker) *stepper { return &stepper{lock: lock, wake: make(chan struct{}, 1)} }

// post has a step taken after all earlier ones, and need not wait for it.
func (s *stepper) post(step func()) {
	s.mu.Lock()
	if !s.running {
		s.mu.Unlock()
		s.take(step)
		return
	}
	s.queue = append(s.queue, step)
	s.signal()
	s.mu.Unlock()
}

func (s *stepper) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// do returns once the step has been taken.
func (s *stepper) do(step func()) {
	var taken sync.WaitGroup
	taken.Add(1)
	s.post(func() {
		defer taken.Done()
		step()
	})
	taken.Wait()
}

func (s *stepper) take(step func()) {
	s.lock.Lock()
	defer s.lock.Unlock()
	step()
}

// run takes the steps until ctx has ended and none is left.
func (s *stepper) run(ctx context.Context) {
	for s.keepRunning(ctx) {
		s.serve(ctx.Done())
	}
}

func (s *stepper) keepRunning(ctx context.Context) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = ctx.Err() == nil || len(s.queue) > 0
	return s.running
}

// aside is for a step that has slow work which needs no lock. Later steps are taken meanwhile.
func (s *stepper) aside(work func()) {
	s.lock.Unlock()
	defer s.lock.Lock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	s.serve(done)
}

// serve takes steps as they come, and returns soon after done is closed.
func (s *stepper) serve(done <-chan struct{}) {
	for {
		select {
		case <-s.wake:
			s.takeTurn(done)
		case <-done:
			return
		}
	}
}

// takeTurn takes one step, and more if others have kept the lock from it. Requests go between
// two turns. With one step in each, a crowd of clients who ask about their jobs would starve those very jobs.
func (s *stepper) takeTurn(done <-chan struct{}) {
	asked := time.Now()
	s.take(func() {
		ends := time.Now().Add(min(stepsShare*time.Since(asked), longestTurn))
		for s.next(); time.Now().Before(ends); s.next() {
			select {
			case <-s.wake:
			case <-done:
				return
			default:
				return
			}
		}
	})
}

// next takes the oldest step, if there is one. The caller holds the lock.
func (s *stepper) next() {
	s.mu.Lock()
	if len(s.queue) == 0 {
		s.mu.Unlock()
		return
	}
	step := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	if len(s.queue) > 0 {
		s.signal()
	}
	s.mu.Unlock()
	step()
}
