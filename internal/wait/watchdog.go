package wait

import (
	"context"
	"fmt"
	"time"
)

// WhileItMoves returns a context that ends once moved has not been called for patience. Its cause is then a
// [context.DeadlineExceeded]. So a transfer may take any time, but none may stand still. The caller must call stop.
func WhileItMoves(ctx context.Context, patience time.Duration) (_ context.Context, moved, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(patience, func() { cancel(stoodStill(patience)) })
	return ctx, func() { watchdog.Reset(patience) }, func() {
		watchdog.Stop()
		cancel(nil)
	}
}

type stoodStill time.Duration

func (s stoodStill) Error() string { return fmt.Sprintf("nothing moved for %v", time.Duration(s)) }
func (stoodStill) Unwrap() error   { return context.DeadlineExceeded }
