package bench

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/valleys"
)

func TestSmallRegionIsMeasuredAndVerified(t *testing.T) {
	tier.Numerical(t)
	towns := valleys.Small()
	towns.Towns, towns.Full, towns.Scenarios, towns.Sizes, towns.Years = 1, 0, false, 4, 1000
	result, err := Region{Towns: towns, Fleet: fleet.Profile{Agents: 3, Seed: 1}, Percent: 1}.Run(t.Context(), programs(t))
	if err != nil {
		t.Fatal(err)
	}
	figures := map[string]float64{}
	for _, figure := range result.Figures {
		figures[figure.Name] = figure.Value
	}
	wet := figures["wet cells solved in those"] / figures["floods of the ladders and maps"] / figures["cells"]
	if !(wet > 0.05 && wet < 0.5) || math.Abs(figures["new values: times the loss before"]-1.1) > 1e-4 {
		t.Errorf("%v", figures)
	}
}
