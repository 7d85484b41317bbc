package flood

import (
	"context"
	"math"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// countingFloods runs jobs on this machine, and adds up about how many floods they cost.
func countingFloods(s *study.Study, floods *float64) Runner {
	var mu sync.Mutex
	return runnerFunc(func(ctx context.Context, job *Job) error {
		if mu.Lock(); job.task() != sim.Fast && job.task() != sim.Price {
			*floods += float64(job.File.Contract.Shards) * NewTracker(s).shardWork(job)
		}
		mu.Unlock()
		return Local{}.Run(ctx, job)
	})
}

func TestADraftIsNearTheStudyForATenthOfItsFloods(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const pier = "pier,1550,450,,HOME,0,9000000,0\n" // which stands in the sea, and would be most of the loss
	for _, site := range []brook.Site{brook.Coast(), brook.Estuary()} {
		s := load(t, site.Append("buildings.csv", pier).Append("study.toml", "[[scenario]]\nname = 'rise'\nsea_rise = 0.3"), nil)
		var few, all float64
		draft, err := RunDraft(t.Context(), s, t.TempDir(), countingFloods(s, &few))
		if err != nil {
			t.Fatal(err)
		}
		results, err := Run(t.Context(), s, t.TempDir(), countingFloods(s, &all))
		if err != nil || results.LeftOut == nil {
			t.Fatal("the pier was not left out", err)
		}
		for i, got := range draft.Scenarios {
			if want := results.Scenarios[i].AverageAnnualLoss; math.Abs(got.AverageAnnualLoss-want) > max(want/5, 2*got.StandardError) || few > all/10 {
				t.Errorf("%s mode: %+v from %v floods, and %v from %v", s.Mode, got, few, want, all)
			}
		}
	}
}

func TestADraftsFloodsFollowAScenariosFlowFactor(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := windingRiver(1, 0.8).Replace("study.toml", "log_mean = 2.1", "log_mean = 2.4")
	s := load(t, site.Append("study.toml", "[[scenario]]\nname = 'dam'\nflow_factor = 0.5"), nil)
	draft, err := RunDraft(t.Context(), s, t.TempDir(), Local{})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := draft.Scenarios[1].AverageAnnualLoss, run(t, s, t.TempDir(), nil).Scenarios[1].AverageAnnualLoss; math.Abs(got-want) > want/5 {
		t.Errorf("the draft has %v, and the study %v", got, want)
	}
}
