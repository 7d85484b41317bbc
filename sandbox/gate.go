package sandbox

import (
	"context"
	"sync"
	"sync/atomic"
)

// A Gate suspends runs in place, for as long as it is closed. A suspended run keeps
// its memory and its slot in the [Program], uses no processor time, comes no nearer
// to its time-out, and can still be cancelled.
//
// Any number of runs may share a gate. The zero value is open, and so is nil.
type Gate struct {
	closed atomic.Bool

	mu      sync.Mutex
	changed chan struct{} // closed at the next change, if anyone has asked
}

// Close suspends the gate's runs within about 10 ms, and holds back new ones.
func (g *Gate) Close() { g.set(true) }

// Open lets the gate's runs go on.
func (g *Gate) Open() { g.set(false) }

// IsClosed reports whether the gate holds its runs.
func (g *Gate) IsClosed() bool { return g != nil && g.closed.Load() }

// Wait returns once the gate is open, or with the error of ctx.
func (g *Gate) Wait(ctx context.Context) error { return g.waitOrLeave(ctx, nil) }

// awaitStart holds a run back at its gate. One that is told to leave there has nothing new to save.
func (opts RunOptions) awaitStart(ctx context.Context) error {
	if opts.Checkpoints == nil {
		return opts.Gate.Wait(ctx)
	}
	return opts.Gate.waitOrLeave(ctx, opts.Leave)
}

func (g *Gate) waitOrLeave(ctx context.Context, leave <-chan struct{}) error {
	for g.IsClosed() {
		if closed, changed := g.watch(); closed {
			select {
			case <-changed:
			case <-leave:
				return ErrLeft
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (g *Gate) set(closed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed.Swap(closed) != closed && g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// watch returns the gate's state, and a channel that is closed when that changes.
func (g *Gate) watch() (closed bool, changed <-chan struct{}) {
	if g == nil {
		return false, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.changed == nil {
		g.changed = make(chan struct{})
	}
	return g.closed.Load(), g.changed
}
