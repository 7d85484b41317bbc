package flood

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestALargeStudyIsOutlinedOnLargerCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if size := QuickCells(load(t, windingRiver(1, 0), nil))[0]; size != 1 {
		t.Errorf("a small one is on cells of %d", size)
	}
	s := load(t, windingRiver(12, 0), func(f *study.File) {
		f.Mode, f.Years, f.YearsPerShard = sim.Full, 2, 2
	})
	size := QuickCells(s)[0]
	o, err := NewOutline(t.Context(), s, 2*size, t.TempDir(), Local{})
	if err == nil {
		err = Local{}.Run(t.Context(), o.Years.Job)
	}
	if cube := float64(8 * size * size * size); err != nil || size < 3 || o.Flood.Times < cube/4/subgridCost || o.Flood.Times > cube || o.Years.Times != 2*o.Flood.Times {
		t.Errorf("on cells of %d: %+v, %v", 2*size, o, err)
	}
}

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
