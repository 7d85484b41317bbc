package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Steps keep the lock for stepsShare times as long as they have waited for it, but start none after longestTurn.
const stepsShare, longestTurn = 3, 100 * time.Millisecond

// The stepper waits for up to longestGap for the log's next step, and so takes the log's steps alone for up to logsTurn.
const longestGap, logsTurn = time.Millisecond, 5 * time.Millisecond

// A stepper takes steps under a lock, and all on one goroutine. The log's steps go first, and otherwise they go in the order that they come.
//
// A busy leader has a step ready at all times. If each caller took the lock itself, it would lie
// unused while the next one's thread woke up, and the core's state would move between processors'
// caches with every turn. Before and after [stepper.run], callers do take it themselves.
//
// The log has only one step ready at a time, since it stores each entry's writes before it applies the next. If every
// entry waited for all other steps, a few hundred small ones a second would hold up all votes. journal/overload.md has the figures.
type stepper struct {
	lock sync.Locker
	wake chan struct{} // has a token while a queue has steps
	// logGoesOn is for a step of the log to set, if the next is about to come. The lock guards it.
	logGoesOn bool

	mu      sync.Mutex
	running bool
	queues  [2][]func()
}

// A stepSource names one of a stepper's queues.
type stepSource int

const (
	fromLog stepSource = iota
	fromOthers
)

func newStepper(lock sync.Locker) *stepper { return &stepper{lock: lock, wake: make(chan struct{}, 1)} }

// post has a step taken after all earlier ones, and need not wait for it.
func (s *stepper) post(step func()) { s.postFrom(fromOthers, step) }

func (s *stepper) postFrom(source stepSource, step func()) {
	s.mu.Lock()
	if !s.running {
		s.mu.Unlock()
		s.take(step)
		return
	}
	s.queues[source] = append(s.queues[source], step)
	s.signal()
	s.mu.Unlock()
}

func (s *stepper) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// doFrom returns once the step has been taken.
func (s *stepper) doFrom(source stepSource, step func()) {
	var taken sync.WaitGroup
	taken.Add(1)
	s.postFrom(source, func() {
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
	s.running = ctx.Err() == nil || s.hasSteps()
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

// next takes the first step, if there is one, and then those of the log while they keep coming. The caller holds the lock.
func (s *stepper) next() {
	if !s.takeFirst(fromLog) {
		s.takeFirst(fromOthers)
	}
	if !s.logGoesOn {
		return
	}
	defer s.remind()
	gap := time.NewTimer(longestGap)
	defer gap.Stop()
	for ends := time.Now().Add(logsTurn); s.logGoesOn && time.Now().Before(ends); {
		if s.takeFirst(fromLog) {
			gap.Reset(longestGap)
			continue
		}
		select {
		case <-s.wake:
		case <-gap.C: // its disk is slow
			s.logGoesOn = false
		}
	}
	s.logGoesOn = false
	s.takeFirst(fromOthers) // or a long log would keep them out
}

func (s *stepper) takeFirst(source stepSource) (taken bool) {
	s.mu.Lock()
	queue := &s.queues[source]
	if len(*queue) == 0 {
		s.mu.Unlock()
		return false
	}
	step := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	if s.hasSteps() {
		s.signal()
	}
	s.mu.Unlock()
	step()
	return true
}

// remind puts back a token that was taken for no step.
func (s *stepper) remind() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasSteps() {
		s.signal()
	}
}

func (s *stepper) hasSteps() bool { return len(s.queues[fromLog])+len(s.queues[fromOthers]) > 0 }
