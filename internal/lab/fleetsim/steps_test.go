package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// BenchmarkLeader times the leader's core through a job of the field run, tail and all. The job
// is cut to a quarter, since the fleet's size decides what a vote costs. Values are small, as a
// real leader checks them outside its lock.
func BenchmarkLeader(b *testing.B) {
	go heap.KeepInHugePages(b.Context()) // as a coordinator does
	run := RunOf(fleet.Field())
	total, longest, all := map[string]time.Duration{}, map[string]time.Duration{}, time.Duration(0)
	config := NewConfig(run.Fleet)
	config.Warm, config.Delays.Tick, config.Delays.Gather = true, coordinator.TickInterval, time.Millisecond
	var answers uint64
	for b.Loop() {
		s := New(config)
		s.config.OnStep = func(kind string, took time.Duration) {
			total[kind], longest[kind], all = total[kind]+took, max(longest[kind], took), all+took
		}
		j := s.Submit(Order{Shards: run.Shards / 4})
		if !s.Finish(j) || j.Wrong {
			b.Fatal("the job got no result, or a wrong one")
		}
		answers += s.answerCount
		b.ReportMetric(j.Stretch(), "stretch")
	}
	b.ReportMetric(float64(answers)/all.Seconds(), "votes/s")
	for kind := range total {
		b.ReportMetric(total[kind].Seconds()*1e6/float64(answers), "µs-"+kind+"/vote")
		b.ReportMetric(longest[kind].Seconds()*1e3, "ms-longest-"+kind)
	}
}
