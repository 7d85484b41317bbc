package objects

import (
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A bucket tells nothing of a write's progress, and a proxy may take a whole object at once and pass it on slowly. So a write that
// hangs cannot be told from a slow one, and must not be cut off. But to write an object twice does no harm. A write that is late
// therefore goes on, and further tries run beside it. Only one of those runs at a time, so they take little of a slow link.

// writeHedged ends when the first try does, or when a later one succeeds.
func (b *Bucket) writeHedged(ctx context.Context, bytes uint64, write func(context.Context) error) error {
	first, endFirst := context.WithCancel(ctx)
	defer endFirst()
	succeeded := make(chan bool, 1)
	patience := b.silencePatience + patienceFor(bytes) - patienceFor(0)
	late := time.AfterFunc(patience, func() {
		succeeded <- b.tryBeside(first, patience, write)
		endFirst()
	})
	err := write(first)
	if endFirst(); !late.Stop() && <-succeeded {
		return nil
	}
	return err
}

// tryBeside tries until it succeeds or ctx ends. Each try has twice the time of the last, since it may hang too.
func (b *Bucket) tryBeside(ctx context.Context, patience time.Duration, write func(context.Context) error) bool {
	for ; ; patience *= 2 {
		select {
		case b.hedging <- struct{}{}:
		case <-ctx.Done():
			return false
		}
		try, stop := context.WithTimeout(ctx, patience)
		err := write(try)
		stop()
		if <-b.hedging; err == nil || !wait.For(ctx, b.silencePatience) {
			return err == nil
		}
	}
}
