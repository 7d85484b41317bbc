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
		if mu.Lock(); job.File.Contract.Args[0] != sim.Fast {
			*floods += float64(job.File.Contract.Shards) * NewTracker(s).shardWork(job)
		}
		mu.Unlock()
		return Local{}.Run(ctx, job)
	})
}

func TestADraftIsNearTheStudyForATenthOfItsFloods(t *testing.T) {
	tier.Long(t)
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
