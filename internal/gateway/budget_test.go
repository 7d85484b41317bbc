package gateway

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestClaimsThatOutgrowTheirBudgetAllFinish(t *testing.T) {
	const frames, limit, bytes = 100, 4 << 20, 16 << 20
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	shared := newBudget(bytes, limit, time.Hour)
	var readers sync.WaitGroup
	for range frames {
		readers.Go(func() {
			c := shared.claim(limit, func() { t.Error("a frame that kept up was dropped") })
			defer c.settle(0)
			for c.room < c.limit {
				if err := c.grow(ctx); err != nil {
					t.Errorf("stuck with %d bytes: %v", c.room, err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	readers.Wait()
	if !shared.isFree(bytes) {
		t.Error("some memory was not given back")
	}
}

func TestTheLargestSlowFrameYieldsFirstAndToTheSlowLaneIfItCan(t *testing.T) {
	const limit, bytes = 4 << 20, 16 << 20
	shared := newBudget(bytes, limit, time.Hour)
	dropped := 0
	begin := func(room int64, age time.Duration) *claim {
		c := shared.claim(limit, func() { dropped++ })
		for c.room < room {
			if err := c.grow(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		shared.filling[c] -= age
		return c
	}
	reclaim := func() {
		shared.reclaimed = -time.Hour
		shared.reclaim()
	}
	small, large, fast := begin(1, time.Hour), begin(limit, time.Hour), begin(limit, 0)
	if reclaim(); large.held.from != shared.slow || dropped != 0 {
		t.Fatalf("the large frame did not move to the slow lane, or %d were dropped", dropped)
	}
	if reclaim(); dropped != 1 || len(shared.filling) != 1 || shared.filling[fast] == 0 {
		t.Fatalf("with the slow lane full, %d were dropped and %d are left", dropped, len(shared.filling))
	}
	for _, c := range []*claim{small, large, fast} {
		c.settle(100).release()
	}
	if !shared.isFree(bytes) {
		t.Error("some memory was not given back")
	}
}

func TestAFastStartEarnsNoRightToStall(t *testing.T) {
	var p pace
	p.begin(0)
	p.end(1<<30, time.Second)
	p.begin(time.Hour) // the wait until now was not the peer's
	if lag := p.behind(time.Hour + time.Minute); lag != time.Minute {
		t.Errorf("after a minute's silence it is %v behind", lag)
	}
	p.end(60*minBytesPerSecond, time.Hour+time.Minute)
	if lag := p.behind(2 * time.Hour); lag != 0 {
		t.Errorf("after catching up it is %v behind", lag)
	}
}
