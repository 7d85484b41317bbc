package hydro_test

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

func TestAWholeRiverInOneCellDoesNotOvershoot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const flow = 4000
	for seed := range uint64(11) {
		river, _ := valley(seed)
		inlet := 14 * river.Terrain.Columns
		river.Seconds = 40 * river.Terrain.CellSize
		river.Inflows[0] = hydro.Inflow{Cells: []int{inlet}, Flow: hydro.Series{{}, {Seconds: 0.001, PerSize: 1}}}
		level := river.Flood(flow).Depth(inlet)
		river.Steady = false
		if peak := river.Flood(flow).Depth(inlet); peak > 1.1*level {
			t.Fatalf("in valley %d the inflow's cell peaks at %.2f m, and ends at %.2f m", seed, peak, level)
		}
	}
}

func TestAnAbruptPulseKeepsItsVolume(t *testing.T) {
	river, _ := valley(5)
	river.Steady, river.Seconds = false, 600
	river.Inflows[0].Flow = hydro.Series{{Base: 50}, {Seconds: 200, Base: 50}, {Seconds: 220}}
	if got := river.Flood(0).Entered; math.Abs(got/10_500-1) > 0.002 {
		t.Errorf("%.0f m³ have entered, want 10,500", got)
	}
}
