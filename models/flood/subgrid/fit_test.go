package subgrid

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const plainSide = 140

// plain returns bumpy land with a bank of 1 m on some cells.
func plain(bank func(x, y float64) bool) sim.Site {
	random, terrain := rand.New(rand.NewPCG(1, 2)), hydro.Terrain{Columns: plainSide, Rows: plainSide, CellSize: 10}
	for cell := range plainSide * plainSide {
		terrain.Bed = append(terrain.Bed, 0.1*random.Float64())
		if bank(float64(cell%plainSide-plainSide/2), float64(cell/plainSide-plainSide/2)) {
			terrain.Bed[cell]++
		}
	}
	return sim.Site{River: hydro.River{Terrain: terrain, Settings: hydro.Settings{Manning: 0.03}}}
}

// wrongHamlet makes the floods up. Those of larger cells are right but for a hamlet of 5 × 5.
func wrongHamlet(hamletError float64, behindLevee []int) Solver {
	return func(_ context.Context, _ string, site *sim.Site, pilots sim.Pilots) (depths [][]float64, _ error) {
		for _, pilot := range pilots {
			flood := make([]float64, len(site.Plots))
			for cell := range flood {
				flood[cell] = 0.25 * math.Log(pilot.Period)
				if site.River.Terrain.Subgrid.Size > 0 && cell/plainSide/5 == 8 && cell%plainSide/5 == 20 {
					flood[cell] += 0.25 * hamletError
				}
			}
			for _, row := range behindLevee { // which only the rarest tops
				if pilot.Period < 100 {
					clear(flood[row*plainSide:][:plainSide])
				}
			}
			depths = append(depths, flood)
		}
		return depths, nil
	}
}

func TestOneWrongHamletShowsInTheWorstErrorThoughNotInTheMean(t *testing.T) {
	level := plain(func(_, _ float64) bool { return false })
	for name, land := range map[string]struct {
		site        sim.Site
		behindLevee []int
	}{
		"a plain":                     {site: level},
		"a levee that is topped late": {level, []int{0, 1}},
		"a bank with an opening":      {site: plain(func(x, y float64) bool { return math.Abs(x-0.4*y-0.1) <= 0.5 && y != 0 })},
	} {
		for _, hamletError := range []float64{0, 0.01, 0.05, 0.15, -0.15} {
			solve := wrongHamlet(hamletError, land.behindLevee)
			fitted, err := Fit(t.Context(), land.site, 6, solve)
			if err != nil || !(math.Abs(fitted.WorstError-math.Abs(hamletError)) < 1e-4) || !(fitted.Error < 0.02) || (fitted.Error > 0) != (hamletError != 0) {
				t.Errorf("%s, with an error of %v in the hamlet: %+v, %v", name, hamletError, fitted, err)
			}
			if measured, err := Measure(t.Context(), land.site, fitted, solve); err != nil || measured != fitted {
				t.Errorf("%s: %+v was fitted, and %+v measured: %v", name, fitted, measured, err)
			}
		}
	}
}
