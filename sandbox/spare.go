package sandbox

import "context"

// A spare is the same kernel on wazero, compiled only if a shard needs it.
//
// wasmtime runs on the thread's stack, and an optimiser can make frames far larger
// than the depth limit counts. wazero's stack grows, so it can still give the answer.
type spare struct{ *onDemand[Runner] }

func newSpare(load func(context.Context) (Runner, error)) spare { return spare{newOnDemand(load)} }

func (s spare) run(ctx context.Context, shard uint64, opts RunOptions) (Result, error) {
	p, err := s.get(ctx, nil)
	if err != nil {
		return Result{}, err
	}
	return p.Run(ctx, shard, opts)
}
