// Package wait bounds waiting: it has a sleep that a context can cut short, and a writer that gives up on a slow reader.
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

// ForCallback starts some work, and returns what that passes to done, unless ctx ends first.
func ForCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
