//go:build knownbugs

package flood

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestKnownBug_period_error_misjudges_a_breach(t *testing.T) {
	for name, fragility := range map[string]string{"a sound dike": "[[2, 0], [3, 0.6]]", "a brittle dike": "[[2.45, 0], [2.55, 1]]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := withDike(fragility)
			const years = 1024
			got := run(t, load(t, site, func(f *study.File) { f.Years = years }), t.TempDir(), nil).Scenarios[0]
			want := findTruth(load(t, onSmallerCells(site, 3), nil), years).figures(headlinePeriods, 3)
			for _, loss := range got.Losses[1:3] {
				off := math.Abs(loss.Loss - want[periodFigure("baseline", loss.ReturnPeriod)][0])
				if off > loss.Errors.Total || loss.Errors.Cells > 5*off+0.15*loss.Loss {
					t.Errorf("the %d-year loss of %.0f moves by %.0f on smaller cells, and has the errors %+.0f", loss.ReturnPeriod, loss.Loss, off, *loss.Errors)
				}
			}
		})
	}
}

func TestKnownBug_cells_error_misses_a_large_fall(t *testing.T) { checkBehindADune(t, 1.9) }
