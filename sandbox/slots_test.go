package sandbox

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestSlotsAreExclusiveAndNoneIsLostToACancelledWaiter(t *testing.T) {
	s := newSlots(3)
	holders := map[*slot]*int{&s.all[0]: new(int), &s.all[1]: new(int), &s.all[2]: new(int)}
	var group sync.WaitGroup
	for caller := range 50 {
		group.Go(func() {
			for i := range 400 {
				ctx, cancel := context.WithCancel(t.Context())
				if caller%2 == 0 {
					time.AfterFunc(time.Duration(i)*time.Microsecond, cancel)
				}
				if taken, err := s.acquire(ctx); err == nil {
					*holders[taken] = caller
					if runtime.Gosched(); *holders[taken] != caller {
						t.Error("two callers hold one slot")
					}
					s.release(taken)
				}
				cancel()
			}
		})
	}
	group.Wait()
	s.close() // would hang if one were lost
}

func TestAWaiterIsNotOvertakenForEver(t *testing.T) {
	s := newSlots(1)
	defer s.close()
	held, _ := s.acquire(t.Context())
	served := make(chan *slot)
	go func() {
		taken, _ := s.acquire(t.Context())
		served <- taken
	}()
	for s.first.Load() == nil {
		runtime.Gosched()
	}
	time.Sleep(2 * patience)
	if s.release(held); s.takeFree() != nil {
		t.Fatal("the slot went to a newcomer")
	}
	s.release(<-served)
}
