package fleet

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFreezeHoldsUpAShardByExactlyItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock
		began := time.Now()
		time.AfterFunc(time.Second, func() { c.freeze(time.Minute) })
		if err := c.sleepUntil(t.Context(), c.now().Add(3*time.Second)); err != nil || time.Since(began) != time.Minute+3*time.Second {
			t.Errorf("took %v: %v", time.Since(began), err)
		}
	})
}

func TestPaceMakesUpForALateTimerButNotForIdleness(t *testing.T) {
	const late = 100 * time.Millisecond
	for idle, want := range map[time.Duration]time.Duration{0: time.Second - late, time.Minute: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p := pace{lastDue: time.Now().Add(-late), lastEnd: time.Now()}
			time.Sleep(idle)
			called := time.Now()
			if err := p.wait(t.Context(), new(clock), called, time.Second); err != nil || time.Since(called) != want {
				t.Errorf("after %v idle, a shard took %v, want %v: %v", idle, time.Since(called), want, err)
			}
		})
	}
}

// BenchmarkPace reports how much longer than they should a fleet's shards take.
func BenchmarkPace(b *testing.B) {
	const agents, shards, takes = 2000, 50, 20 * time.Millisecond
	for name, wait := range map[string]func(*pace, *clock){
		"sleep": func(*pace, *clock) { time.Sleep(takes) },
		"pace":  func(p *pace, c *clock) { _ = p.wait(b.Context(), c, c.now(), takes) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var fleet sync.WaitGroup
				for range agents {
					fleet.Go(func() {
						p, c := new(pace), new(clock)
						for range shards {
							wait(p, c)
						}
					})
				}
				fleet.Wait()
			}
			b.ReportMetric(100*(b.Elapsed().Seconds()/float64(b.N)/(shards*takes).Seconds()-1), "%late")
		})
	}
}
