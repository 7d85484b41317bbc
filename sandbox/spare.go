package sandbox

import (
	"context"
	"sync"
)

// A spare is the same kernel on wazero, compiled only if a shard needs it.
//
// wasmtime runs on the thread's stack, and an optimiser can make frames far larger
// than the depth limit counts. wazero's stack grows, so it can still give the answer.
type spare struct {
	mu      sync.Mutex
	load    func() (*Program, error) // nil once closed
	program *Program
}

func (s *spare) run(ctx context.Context, shard uint64, opts RunOptions) (Result, error) {
	p, err := s.get()
	if err != nil {
		return Result{}, hostError(err)
	}
	return p.Run(ctx, shard, opts)
}

func (s *spare) get() (p *Program, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.load == nil {
		return nil, errClosed
	}
	if s.program == nil {
		s.program, err = s.load()
	}
	return s.program, err
}

func (s *spare) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.load = nil; s.program != nil {
		s.program.Close()
	}
}
