package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

func dayOf(agents int) Day {
	run := fleet.Desktops()
	run.Shards, run.Fleet.Agents = run.Shards*uint64(agents)/uint64(run.Fleet.Agents), agents
	return Day{Run: RunOf(run), Analysts: 60, Sweeps: 10, Variants: 500, ShardTimes: 75, Tuning: dispatch.DefaultTuning()}
}

// BenchmarkDay is for profiles of a leader with many jobs.
func BenchmarkDay(b *testing.B) {
	for b.Loop() {
		report, err := dayOf(2000).Watch(b.Context(), 1)
		if err != nil {
			b.Fatal(err)
		}
		b.Logf("%+v", report)
	}
}
