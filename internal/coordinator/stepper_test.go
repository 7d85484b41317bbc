package coordinator

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newTestStepper() *stepper {
	return newStepper(func(cells []int, work func(int)) {
		var threads sync.WaitGroup
		for _, cell := range cells {
			threads.Go(func() { work(cell) })
		}
		threads.Wait()
	}, func(float64) {})
}

func TestStepsAreTakenOnceAndInOrderWhileAStepperStartsAndStops(t *testing.T) {
	const callers, steps = 4, 200
	for range 50 {
		s := newTestStepper()
		var taken [callers]int
		var total int
		var group sync.WaitGroup
		group.Add(callers * steps) // or it would hang: no later step may be needed to get the last ones taken
		for caller := range callers {
			group.Go(func() {
				for number := range steps {
					step := func() {
						if taken[caller] != number {
							t.Errorf("step %d came after %d others", number, taken[caller])
						}
						taken[caller], total = taken[caller]+1, total+1
						group.Done()
					}
					if number%3 == 0 {
						s.do(step)
					} else {
						s.post(step)
					}
				}
			})
		}
		group.Wait()
		if s.do(func() {}); total != callers*steps {
			t.Fatalf("%d steps were taken, not %d", total, callers*steps)
		}
	}
}

func TestOtherStepsAreTakenWhileOneWorksAside(t *testing.T) {
	s, others := newTestStepper(), 0
	other := func() { others++ }
	s.do(func() {
		s.aside(func() { // or it would hang
			s.do(other)
			s.ask(other)
			s.doIn(1, other)
		})
	})
	if others != 3 {
		t.Errorf("%d of the other steps were taken, not 3", others)
	}
}

func TestStepsGetMostOfTheTimeBesideACrowdOfRequestsButNotAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steps, crowd = 600, 1000
		s, start := newTestStepper(), make(chan struct{})
		s.post(func() { <-start })
		var taken, answered int
		var clients sync.WaitGroup
		for range crowd {
			clients.Go(func() { s.ask(func() { answered++; time.Sleep(time.Millisecond) }) })
		}
		s.postIn(0, func() progress {
			time.Sleep(time.Millisecond)
			if taken++; taken < steps {
				return unfinished
			}
			if answered < 180 || answered > 240 {
				t.Errorf("%d requests went between %d steps of their length, want about 200", answered, steps)
			}
			return finished
		})
		synctest.Wait()
		close(start)
		clients.Wait()
	})
}

func TestTheLogWaitsForOneTurnOfCellsHoweverMuchTheyHaveToDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, state := newTestStepper(), unfinished
		for link := range 100 {
			s.postIn(link%4, func() progress { time.Sleep(time.Millisecond); return state })
		}
		for range 10 {
			asked := time.Now()
			if s.do(func() {}); time.Since(asked) > cellsTurn {
				t.Errorf("it waited %v", time.Since(asked))
			}
		}
		s.do(func() { state = finished })
		time.Sleep(time.Second)
	})
}

func TestABlockedStepRestsUntilThePoolHasTakenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, tries := newTestStepper(), 0
		s.postIn(0, func() progress { tries++; return blocked })
		s.doIn(0, func() {})
		s.ask(func() {})
		if synctest.Wait(); tries != 1 {
			t.Fatalf("it was tried %d times", tries)
		}
		s.do(func() {})
		if synctest.Wait(); tries != 2 {
			t.Fatalf("after the pool's step it had been tried %d times", tries)
		}
	})
}

func TestTicksThatOutlastTheirIntervalLeaveTheCellsHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ticks, tickTime = 20, 30 * time.Millisecond
		s, state := newTestStepper(), unfinished
		var inCells time.Duration
		s.postIn(0, func() progress { time.Sleep(time.Millisecond); inCells += time.Millisecond; return state })
		for range ticks {
			s.do(func() { time.Sleep(tickTime); s.makeUpFor(tickTime) })
		}
		s.do(func() {
			if state = finished; inCells < ticks*tickTime {
				t.Errorf("the cells had %v beside %v of ticks", inCells, ticks*tickTime)
			}
		})
		time.Sleep(time.Second)
	})
}

func TestARequestThatPanicsFailsAlone(t *testing.T) {
	s := newTestStepper()
	defer func() {
		if cause, _ := recover().(string); !strings.Contains(cause, "a bad view") {
			t.Errorf("its caller got %q", cause)
		}
		s.do(func() {})
	}()
	s.ask(func() { panic("a bad view") })
}
