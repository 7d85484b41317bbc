package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestStepsAreTakenOnceAndInOrderWhileAStepperStartsAndStops(t *testing.T) {
	const callers, steps = 4, 200
	for range 50 {
		s := newStepper(new(sync.Mutex))
		ctx, stop := context.WithCancel(t.Context())
		var taken [callers]int
		var total int
		var group sync.WaitGroup
		for caller := range callers {
			group.Go(func() {
				for number := range steps {
					step := func() {
						if taken[caller] != number {
							t.Errorf("step %d came after %d others", number, taken[caller])
						}
						if taken[caller], total = taken[caller]+1, total+1; total == callers*steps/2 {
							stop()
						}
					}
					if number%3 == 0 {
						s.doFrom(fromOthers, step)
					} else {
						s.post(step)
					}
				}
			})
		}
		s.run(ctx)
		group.Wait()
		if stop(); total != callers*steps {
			t.Fatalf("%d steps were taken, not %d", total, callers*steps)
		}
	}
}

func TestOtherStepsAreTakenWhileOneWorksAside(t *testing.T) {
	s := newStepper(new(sync.Mutex))
	ctx, stop := context.WithCancel(t.Context())
	s.keepRunning(ctx)
	var other bool
	s.post(func() {
		s.aside(func() { s.doFrom(fromOthers, func() { other = true }) }) // or it would hang
		stop()
	})
	if s.run(ctx); !other {
		t.Error("the other step was lost")
	}
}

// A crowdedLock is one that requests have for a while before each turn.
type crowdedLock struct{ turns int }

func (l *crowdedLock) Lock() { l.turns++; time.Sleep(20 * time.Millisecond) }
func (*crowdedLock) Unlock() {}

func TestStepsGetMostOfTheTimeBesideACrowdOfRequestsButNotAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steps = 600
		lock := new(crowdedLock)
		s := newStepper(lock)
		go s.run(t.Context())
		synctest.Wait()
		for range steps {
			s.post(func() { time.Sleep(time.Millisecond) })
		}
		s.doFrom(fromOthers, func() {
			if lock.turns < 9 || lock.turns > 12 {
				t.Errorf("%d steps of 1 ms took %d turns, want about 10", steps, lock.turns)
			}
		})
	})
}

// The log has one step ready at a time, and others' are always waiting.
func TestTheLogsStepsDoNotEachWaitForAllOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries, others, storing = 1000, 64, 20 * time.Microsecond
		s := newStepper(new(sync.Mutex))
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		all.Go(func() { s.run(ctx) })
		synctest.Wait()
		taken := 0
		for range others {
			all.Go(func() {
				for ctx.Err() == nil {
					s.doFrom(fromOthers, func() {
						if taken++; ctx.Err() == nil {
							time.Sleep(time.Millisecond)
						}
					})
				}
			})
		}
		began, othersTaken := time.Now(), 0
		for range entries {
			s.doFrom(fromLog, func() { s.logGoesOn, othersTaken = true, taken })
			time.Sleep(storing)
		}
		if took := time.Since(began); took > 2*entries*storing || othersTaken < int(took/logsTurn)/2 {
			t.Errorf("%d entries took %v, in which %d other steps were taken", entries, took, othersTaken)
		}

		// The entry that was to come never does.
		time.Sleep(others * time.Millisecond)
		s.doFrom(fromOthers, func() {
			if taken < othersTaken+others {
				t.Errorf("only %d steps were taken once the log had stopped", taken-othersTaken)
			}
		})
		stop()
		all.Wait()
	})
}
