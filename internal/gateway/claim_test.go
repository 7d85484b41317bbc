package gateway

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestClaimsThatOutgrowTheirBudgetAllFinish(t *testing.T) {
	const frames, limit, bytes = 100, 4 << 20, 10 << 20
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	shared := newBudget(bytes, limit)
	var readers sync.WaitGroup
	for range frames {
		readers.Go(func() {
			c := claim{budget: shared, limit: limit}
			defer c.settle(0)
			for c.held < c.limit {
				if err := c.grow(ctx); err != nil {
					t.Errorf("stuck with %d bytes: %v", c.held, err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	readers.Wait()
	if !shared.TryAcquire(bytes) || !shared.partial.TryAcquire(bytes-limit) {
		t.Error("some memory was not given back")
	}
}
