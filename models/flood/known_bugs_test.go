//go:build knownbugs

package flood

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// The loss follows the river alone, so each refit's average is known without any weights.
func TestKnownBug_correlated_peaks_narrow_the_range(t *testing.T) {
	const correlation, years = 0.95, 10_000
	gauge := sim.Gauge{Frequency: chance.Frequency{Location: 2, Scale: 0.25, Shape: -0.3}, Years: 40, Unit: 1}
	var gauges []refits
	for seed := range byte(2) {
		_, chances := gauge.Doubt(chance.NewSource([32]byte{seed}))
		rows := slices.Collect(slices.Chunk(chances, sim.RecordMarks))
		gauges = append(gauges, refits{rows[0], rows[1:]})
	}
	random, own, s, bands := rand.New(rand.NewPCG(0, 1)), math.Sqrt(1-correlation*correlation), &Scenario{}, []int64(nil)
	band := func(score float64) int64 { return int64(min(max(math.Floor((score+3)*5)+1, 0), sim.RecordMarks)) }
	for year := range years {
		river := chance.Normal((float64(year) + random.Float64()) / years)
		bands = append(bands, band(river)|band(correlation*river+own*random.NormFloat64())<<8)
		s.yearLoss = append(s.yearLoss, max(gauge.Fitted().OfScore(river)-200, 0))
	}
	s.yearValue, s.Ranking = s.yearLoss, slices.Clone(s.yearLoss)
	slices.Reverse(s.Ranking)
	averages, _ := newJointRefits(gauges, []sim.Companion{{Weights: [3]float64{correlation, own}}}, bands).reweigh(s)
	if got, want := rangeOf(averages), rangeOf(gauges[0].averages(s.Ranking)); math.Abs(got.High/want.High-1) > 0.1 {
		t.Errorf("the range is %+v, want %+v", *got, *want)
	}
}
