package coordinator

import (
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const (
	// While other steps wait, requests get one part of the time for each requestsShare parts that those have had.
	requestsShare = 3
	// A cell starts no step after cellsTurn, so that commits and requests wait little longer.
	cellsTurn, longestTurn = 3 * time.Millisecond, 100 * time.Millisecond
)

// A stepper takes all steps that touch the core. It goes in rounds: first the pool's own steps, one at a time,
// then some requests, and then the cells' steps, with a thread for each cell. Each kind keeps its order.
//
// It stands in for a lock. That would lie unused while each next holder woke up, which on a busy server takes
// far longer than most steps do. It would also give a thousand waiting clients a thousand turns for the log's one.
type stepper struct {
	// fork calls work for each of the cells, perhaps all at once.
	fork func(cells []int, work func(cell int))
	// onStep is told how long each step has kept all others waiting.
	onStep func(seconds float64)
	// Its goroutine ends once it has been idle for linger. A new one must grow its stack again.
	linger time.Duration
	posted chan struct{} // wakes that goroutine

	mu             sync.Mutex
	busy           bool // a goroutine is going round
	pool, requests queue[func()]
	cells          [ledger.MostCells]struct{ ready, blocked queue[cellStep] }

	// All the rest belongs to the goroutine that is going round.
	since time.Time
	// worked is the time of all steps before since.
	worked time.Duration
	// owed is what the cells get on top of their next turn.
	owed time.Duration
	// answeredAt is what worked was when requests last had their turn.
	answeredAt time.Duration
}

// A cellStep touches only its own cell. It is taken again until it has finished.
type cellStep func() progress

type progress int

const (
	finished progress = iota
	unfinished
	// A blocked step can go on only after one of the pool's.
	blocked
)

type queue[T any] []T

func (q *queue[T]) pop() (first T, ok bool) {
	if ok = len(*q) > 0; ok {
		first, (*q)[0] = (*q)[0], first
		*q = (*q)[1:]
	}
	return first, ok
}

func newStepper(fork func([]int, func(int)), onStep func(seconds float64)) *stepper {
	return &stepper{fork: fork, onStep: onStep, posted: make(chan struct{}, 1)}
}

func enqueue[T any](s *stepper, q *queue[T], step T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*q = append(*q, step)
	if !s.busy {
		s.busy = true
		go s.run()
	}
	select {
	case s.posted <- struct{}{}:
	default:
	}
}

func dequeue[T any](s *stepper, q *queue[T]) (step T, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return q.pop()
}

// post has one of the pool's steps taken, and does not wait for it.
func (s *stepper) post(step func()) { enqueue(s, &s.pool, step) }

// postIn is post for a cell's step.
func (s *stepper) postIn(cell int, step cellStep) { enqueue(s, &s.cells[cell].ready, step) }

// do returns once the step has been taken.
func (s *stepper) do(step func()) {
	taken := make(chan struct{})
	s.post(func() { step(); close(taken) })
	<-taken
}

// doIn is do for a step that touches only one cell.
func (s *stepper) doIn(cell int, step func()) {
	taken := make(chan struct{})
	s.postIn(cell, func() progress { step(); close(taken); return finished })
	<-taken
}

// ask is do for a request. That leaves the core sound if it panics, so the panic is its caller's.
func (s *stepper) ask(request func()) {
	panicked := make(chan string, 1)
	enqueue(s, &s.requests, func() {
		defer func() {
			if cause := recover(); cause != nil {
				panicked <- fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
			close(panicked)
		}()
		request()
	})
	if cause, did := <-panicked; did {
		panic(cause)
	}
}

func (s *stepper) run() {
	s.since = time.Now()
	for idle := time.NewTimer(s.linger); ; {
		for s.goRound() {
			continue
		}
		idle.Reset(s.linger)
		select {
		case <-s.posted:
		case <-idle.C:
			if s.rest() {
				return
			}
		}
		s.since = time.Now()
	}
}

func (s *stepper) rest() (mayEnd bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy = len(s.pool)+len(s.requests)+len(s.readyCells()) > 0
	return !s.busy
}

// aside is for a step of the pool's that has slow work which touches nothing. Later steps are taken meanwhile.
func (s *stepper) aside(work func()) {
	s.endStep()
	var done bool
	go func() {
		work()
		s.post(func() { done = true })
	}()
	for !done {
		if !s.goRound() {
			<-s.posted
			s.since = time.Now()
		}
	}
}

func (s *stepper) goRound() (tookAny bool) {
	pool, requests, cells := s.takePoolSteps(), s.takeRequests(), s.takeCellSteps()
	return pool || requests || cells
}

// readyCells is for the holder of mu.
func (s *stepper) readyCells() (cells []int) {
	for cell := range s.cells {
		if len(s.cells[cell].ready) > 0 {
			cells = append(cells, cell)
		}
	}
	return cells
}

// takePoolSteps leaves those that come meanwhile for the next round.
func (s *stepper) takePoolSteps() (tookAny bool) {
	s.mu.Lock()
	due := len(s.pool)
	s.mu.Unlock()
	if due == 0 {
		return false
	}
	for range due {
		if step, ok := dequeue(s, &s.pool); ok {
			step()
			s.endStep()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.cells {
		cell := &s.cells[i]
		cell.ready, cell.blocked = append(cell.ready, cell.blocked...), nil
	}
	return true
}

// takeRequests takes at least one. If it took all, a thousand clients who wait for their jobs would starve those very jobs.
func (s *stepper) takeRequests() (tookAny bool) {
	ends := s.worked + (s.worked-s.answeredAt)/requestsShare
	for !tookAny || s.worked < ends {
		request, ok := dequeue(s, &s.requests)
		if !ok {
			break
		}
		request()
		s.endStep()
		tookAny = true
	}
	s.answeredAt = s.worked
	return tookAny
}

func (s *stepper) takeCellSteps() (tookAny bool) {
	s.mu.Lock()
	cells := s.readyCells()
	s.mu.Unlock()
	if len(cells) == 0 {
		return false
	}
	s.fork(cells, s.takeTurnOf)
	s.endStep()
	s.owed = 0
	return true
}

func (s *stepper) takeTurnOf(number int) {
	cell := &s.cells[number]
	for more := true; more; more = time.Since(s.since) < cellsTurn+s.owed {
		step, ok := dequeue(s, &cell.ready)
		if !ok {
			return
		}
		switch step() {
		case unfinished:
			enqueue(s, &cell.ready, step)
		case blocked:
			enqueue(s, &cell.blocked, step)
		}
	}
}

func (s *stepper) endStep() {
	now := time.Now()
	took := now.Sub(s.since)
	s.worked, s.since = s.worked+took, now
	s.onStep(took.Seconds())
}

// makeUpFor is for a step of the pool's that comes again however long it takes, as a tick does. If such steps had
// most of each round, few votes would get through, and the dispatchers would give the time that those seem to leave to their ticks.
func (s *stepper) makeUpFor(took time.Duration) { s.owed = min(took, longestTurn) }
