package sandbox

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasi"
)

// A slot is where one shard at a time runs. It is filled on first use.
type slot struct {
	busy    atomic.Bool
	machine engine.Machine
	system  *wasi.System
	watched

	_ [128]byte // keeps neighbours, which other cores use, off its cache lines
}

func (s *slot) empty() {
	if s.machine != nil {
		s.machine.Close()
	}
	s.machine, s.system = nil, nil
}

// slots bounds a program's memory and threads, however many goroutines call it.
type slots struct {
	all []slot
	// turns holds a token for each slot in use.
	turns  chan struct{}
	closed chan struct{}
	// recent offers the slot that this core used last, whose memory is still in its cache.
	recent sync.Pool
}

func newSlots(n int) *slots {
	s := &slots{all: make([]slot, n), turns: make(chan struct{}, n), closed: make(chan struct{})}
	watchdog.add(s)
	return s
}

func (s *slots) acquire(ctx context.Context) (*slot, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	select {
	case s.turns <- struct{}{}: // without the locks that a full select takes
	default:
		select {
		case s.turns <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.closed:
			return nil, hostError(errClosed)
		}
	}
	if last, ok := s.recent.Get().(*slot); ok && last.busy.CompareAndSwap(false, true) {
		return last, nil
	}
	for i := 0; ; i = (i + 1) % len(s.all) {
		if free := &s.all[i]; !free.busy.Load() && free.busy.CompareAndSwap(false, true) {
			return free, nil
		}
	}
}

func (s *slots) release(used *slot) {
	used.busy.Store(false)
	s.recent.Put(used)
	<-s.turns
}

func (s *slots) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

// close takes every turn for good. The watchdog stops the runs that hold one.
func (s *slots) close() {
	close(s.closed)
	for range s.all {
		s.turns <- struct{}{}
	}
	watchdog.remove(s)
	for i := range s.all {
		s.all[i].empty()
	}
}
