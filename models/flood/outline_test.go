package flood

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// An estimate comes to those only for a large study, or on a busy machine.
func TestAnOutlinesYearsRunOnLargerCells(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for _, mode := range []string{sim.Fast, sim.Full} {
		s := load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.YearsPerShard = mode, 100, 0 })
		outline, err := NewOutline(t.Context(), s, 3, t.TempDir(), Local{})
		if err == nil {
			err = Local{}.Run(t.Context(), outline.Years.Job)
		}
		if err != nil {
			t.Errorf("in %s mode: %v", mode, err)
		}
	}
}
