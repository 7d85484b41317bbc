package sandbox

import (
	"cmp"
	"context"
)

// onDemand holds something that is costly to make, such as a program or a process.
// The first caller makes it for all. Waiting can be cancelled, and closing stops the making.
type onDemand[T interface{ Close() }] struct {
	make   func(context.Context) (T, error)
	closed context.Context
	cancel context.CancelFunc

	turn  chan struct{} // its one token guards the rest
	made  bool
	value T
}

func newOnDemand[T interface{ Close() }](maker func(context.Context) (T, error)) *onDemand[T] {
	closed, cancel := context.WithCancel(context.Background())
	return &onDemand[T]{make: maker, closed: closed, cancel: cancel, turn: make(chan struct{}, 1)}
}

// get makes a new value if there is none, or if stale is not nil and holds for it.
// Its error is [ErrHost] or that of ctx.
func (o *onDemand[T]) get(ctx context.Context, stale func(T) bool) (none T, err error) {
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return none, ctx.Err()
	}
	if o.closed.Err() != nil {
		return none, hostError(errClosed)
	}
	if o.made && stale != nil && stale(o.value) {
		o.drop()
	}
	if !o.made {
		making, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(o.closed, cancel)()
		if o.value, err = o.make(making); err != nil {
			return none, cmp.Or(ctx.Err(), hostError(err))
		}
		o.made = true
	}
	return o.value, nil
}

func (o *onDemand[T]) close() {
	o.cancel()
	o.turn <- struct{}{}
	defer func() { <-o.turn }()
	o.drop()
}

func (o *onDemand[T]) drop() {
	if o.made {
		o.value.Close()
		o.made = false
	}
}

// A spare is the same kernel on a slower engine with more stack, loaded only if a shard needs it.
//
// A compiler can make frames far larger than the depth limit counts. wasmtime has the thread's
// stack, and wazero's grows to some 50 MB. An interpreter's frames are as the limit counts them.
type spare struct{ *onDemand[Runner] }

func newSpare(load func(context.Context) (Runner, error)) spare { return spare{newOnDemand(load)} }

func (s spare) run(ctx context.Context, shard uint64, opts RunOptions) (Result, error) {
	p, err := s.get(ctx, nil)
	if err != nil {
		return Result{}, err
	}
	return p.Run(ctx, shard, opts)
}
