package fleetsim

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// What a leader last found of a job's throughput stays once the last shard is cut, so its first finding must be right.
func TestAFailOverJustBeforeTheLastShardIsCutCostsLittle(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards = 10_000
	stretch := func(failAt uint64) float64 {
		s := warmPool(fleet.Field(), 200, 1, func(*fleet.Profile) {})
		s.Run(10 * time.Minute)
		j := s.Submit(Order{Shards: shards})
		if s.RunUntil(time.Hour, func() bool { return j.Done() || s.answerCount >= failAt }); !j.Done() {
			s.FailOver()
		}
		return finish(t, s, j).Stretch()
	}
	if calm, disturbed := stretch(math.MaxUint64), stretch(13_000); disturbed > 1.15*calm {
		t.Errorf("with a new leader the stretch is %.2f, and without %.2f", disturbed, calm)
	}
}

// BenchmarkPauses gives the leader's longest step after each thing that befalls the field run's job, with 350,000 blocks open.
func BenchmarkPauses(b *testing.B) {
	go heap.KeepInHugePages(b.Context()) // as a coordinator does
	run := RunOf(fleet.Field())
	config := NewConfig(run.Fleet)
	config.Warm, config.Delays.Tick, config.Delays.Gather = true, coordinator.TickInterval, time.Millisecond
	for b.Loop() {
		s := New(config)
		after := func(name string, act func()) {
			var longest, all time.Duration
			s.config.OnStep = func(_ string, took time.Duration) { longest, all = max(longest, took), all+took }
			act()
			s.Run(10 * time.Second)
			b.ReportMetric(longest.Seconds()*1e3, "ms-longest-"+name)
			b.ReportMetric(all.Seconds(), "s-in-all-"+name)
		}
		pause := func(paused bool) {
			s.Do(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: 1, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: paused}}}})
		}
		after("submit", func() { s.Submit(Order{Shards: run.Shards}) })
		s.Run(20 * time.Second)
		after("nothing", func() {})
		after("failover", s.FailOver)
		after("pause", func() { pause(true) })
		after("resume", func() { pause(false) })
	}
}
