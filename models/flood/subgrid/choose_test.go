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

// chosenSize makes the floods up. Those of larger cells are right but for a hamlet
// of 5 × 5, which is too small a part of the land to show in the mean.
func chosenSize(t *testing.T, site sim.Site, hamletError float64, behindLevee ...int) int {
	t.Helper()
	choice, err := Choose(t.Context(), site, 0, func(_ context.Context, _ string, site *sim.Site, pilots sim.Pilots) (depths [][]float64, _ error) {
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
	})
	if err != nil {
		t.Fatal(err)
	}
	return choice.Size
}

func TestLargerCellsAreRefusedIfOneHamletIsWrong(t *testing.T) {
	for hamletError, want := range map[float64]int{0.05: 6, 0.15: 1, -0.15: 1} {
		if size := chosenSize(t, plain(func(_, _ float64) bool { return false }), hamletError); size != want {
			t.Errorf("with an error of %v in the hamlet, the size is %d, want %d", hamletError, size, want)
		}
	}
}

func TestALeveeThatIsToppedLateLeavesNoHamletMoreErrorThanTheMean(t *testing.T) {
	site := plain(func(_, _ float64) bool { return false })
	if off, near := chosenSize(t, site, 0.05, 0, 1), chosenSize(t, site, 0.01, 0, 1); off != 1 || near != 6 {
		t.Errorf("the sizes are %d and %d, want 1 and 6", off, near)
	}
}

func TestAnOpeningInABankLeavesNoHamletMoreErrorThanTheMean(t *testing.T) {
	for _, lean := range []float64{0, 0.4, -1} {
		whole := func(x, y float64) bool { return math.Abs(x-lean*y-0.1) <= 0.5 }
		open := plain(func(x, y float64) bool { return whole(x, y) && y != 0 })
		crossed := plain(func(x, y float64) bool { return whole(x, y) || y == 0 })
		if got := [...]int{chosenSize(t, open, 0.05), chosenSize(t, open, 0.01), chosenSize(t, crossed, 0.05)}; got[0] != 1 || got[1] != 6 || got[2] == 1 {
			t.Errorf("a bank that leans by %v gives sizes of %v, want 1 and 6 with an opening, and over 1 where it crosses another", lean, got)
		}
	}
}
