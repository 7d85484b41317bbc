// Package wait bounds waiting: it has a sleep that a context can cut short, a watchdog on progress, and a writer that gives up on a slow reader.
package wait

import (
	"context"
	"time"
)

// For sleeps until d has passed or ctx has ended, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
