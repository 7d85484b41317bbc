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

var processStart = time.Now()

// NextRound returns the time until the next multiple of interval, which all of a process's goroutines agree on.
// Thousands of timers that fire together wake a thread once, and otherwise each would.
func NextRound(interval time.Duration) time.Duration {
	return interval - (time.Since(processStart)%interval+interval)%interval // a test's clock may be before the start
}
