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
	all    []slot
	closed atomic.Bool
	// free counts the free slots, less the callers that wait on turns. A channel
	// alone would do, but its lock halves the rate of short shards on 32 cores.
	free  atomic.Int64
	turns chan struct{}
	// recent offers the slot that this core used last, whose memory is still in its cache.
	recent sync.Pool
}

func newSlots(n int) *slots {
	s := &slots{all: make([]slot, n), turns: make(chan struct{}, n)}
	s.free.Store(int64(n))
	watchdog.add(s)
	return s
}

func (s *slots) takeTurn(ctx context.Context) error {
	if err := ctx.Err(); err != nil || s.free.Add(-1) >= 0 {
		return err
	}
	select {
	case <-s.turns:
		return nil
	case <-ctx.Done():
		go func() { // the turn is still owed, so pass it on
			<-s.turns
			s.endTurn()
		}()
		return ctx.Err()
	}
}

func (s *slots) endTurn() {
	if s.free.Add(1) <= 0 {
		s.turns <- struct{}{}
	}
}

func (s *slots) acquire(ctx context.Context) (*slot, error) {
	if err := s.takeTurn(ctx); err != nil {
		return nil, err
	}
	if s.closed.Load() {
		s.endTurn()
		return nil, hostError(errClosed)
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
	s.endTurn()
}

// close waits until it has every turn. The watchdog stops the runs that hold one.
func (s *slots) close() {
	s.closed.Store(true)
	for range s.all {
		_ = s.takeTurn(context.Background())
	}
	watchdog.remove(s)
	for i := range s.all {
		s.all[i].empty()
		s.endTurn()
	}
}
