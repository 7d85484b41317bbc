package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func dayOf(agents int) Day {
	run := fleet.Desktops()
	run.Shards, run.Fleet.Agents = run.Shards*uint64(agents)/uint64(run.Fleet.Agents), agents
	return Day{Run: RunOf(run), Analysts: 60, Sweeps: 10, Variants: 500, ShardTimes: 75, Tuning: dispatch.DefaultTuning()}
}

func TestADayKeepsTheFleetBusyAndSmallJobsQuick(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	day := dayOf(300)
	day.Analysts, day.Sweeps, day.Variants, day.Shards, day.Stored, day.ShardTimes = 6, 2, 40, 200_000, 100, 48
	r, err := day.Watch(t.Context(), 1)
	if err != nil || r.Wrong > 0 || r.LeastBusy < 0.95 || r.LeastVariant == 0 || r.Small.Median > 5 || r.InExodus.Jobs == 0 || r.InExodus.Median > 10 {
		t.Errorf("%+v, %v", r, err)
	}
}

// Their analysts' own large jobs and sweeps have used up the fair share.
func TestADaysSlowestSmallJobsDoNotWaitForTheirAnalystsTurn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	day := dayOf(400)
	day.Tuning.VotesPerSecond /= 100 // as the fleet is a hundredth of a full one
	day.Analysts, day.Sweeps, day.Variants, day.Shards, day.ShardTimes = 12, 2, 60, 100_000, 48
	r, err := day.Watch(t.Context(), 1)
	if err != nil || r.Small.Jobs < 50 || r.Small.P99 > 10 || r.InExodus.P99 > 15 {
		t.Errorf("%+v, %v", r, err)
	}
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
