package flood

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// strengthened has a stronger levee today, and in a wetter climate.
func strengthened() brook.Site {
	return polders(0).Replace("study.toml", "years = 200", "precision = 0.2\nyears_per_shard = 64").Append("study.toml", `
[[scenario]]
name = "strong"
fragility.town = [[101.6, 0], [102.5, 0.5]]
[[scenario]]
name = "wetter"
flow_factor = 1.2
[[scenario]]
name = "strong-wetter"
flow_factor = 1.2
fragility.town = [[101.6, 0], [102.5, 0.5]]
`)
}

func TestAStrongerLeveeSolvesOnlyItsFailuresAndLosesWhatItWouldAlone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var sharers atomic.Int64
	shared, err := Run(t.Context(), load(t, strengthened(), nil), t.TempDir(), runnerFunc(func(ctx context.Context, job *Job) error {
		if shares := slices.Contains(job.File.Contract.Args, sim.OnlyFailures); shares {
			sharers.Add(1)
		} else if strings.HasPrefix(job.Label, "strong") && strings.Contains(job.Label, "-floods") {
			t.Errorf("%s solves all its floods", job.Label)
		}
		return Local{}.Run(ctx, job)
	}))
	if err != nil || sharers.Load() < 2 {
		t.Fatal(sharers.Load(), "jobs shared floods:", err)
	}
	alone := run(t, load(t, strengthened(), study.WithYears(int64(shared.Study.Years))), t.TempDir(), nil)
	for i, got := range shared.Scenarios {
		want := alone.Scenarios[i]
		if !reflect.DeepEqual([]any{got.BuildingLoss, got.DepthMaps, got.WetChance, got.Reaches}, []any{want.BuildingLoss, want.DepthMaps, want.WetChance, want.Reaches}) || got.Reaches[0].Chance == 0 {
			t.Errorf("%s loses %v through %+v, and alone %v through %+v", got.Name, got.AverageAnnualLoss, got.Reaches, want.AverageAnnualLoss, want.Reaches)
		}
	}
}
