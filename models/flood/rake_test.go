package flood

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

var shortRecord = sim.Gauge{Frequency: chance.Frequency{Location: 2, Scale: 0.25, Shape: -0.3}, Years: 40, Unit: 1}

// excesses are a peak's over 200, by its normal score.
type excesses [601]float64

func excessesOf(f chance.Frequency) *excesses {
	var e excesses
	for i := range e {
		e[i] = max(f.OfScore(float64(i)/50-6)-200, 0)
	}
	return &e
}

func (e *excesses) at(score float64) float64 { return e[int(50*score+300.5)] }

var refittedGauges = sync.OnceValues(func() (gauges []refits, fits [3][]*excesses) {
	const records = 300
	for peak := range byte(3) {
		source := chance.NewSource([32]byte{peak})
		_, chances := shortRecord.Doubt(source)
		rows := slices.Collect(slices.Chunk(chances, sim.RecordMarks))
		gauges = append(gauges, refits{rows[0], rows[1 : 1+records]})
		for _, refit := range shortRecord.Frequency.Refits(source, records, shortRecord.Years) {
			fits[peak] = append(fits[peak], excessesOf(refit))
		}
	}
	return gauges, fits
})

func bandOf(score float64) int64 {
	return int64(min(max(math.Floor((score+3)*5)+1, 0), sim.RecordMarks))
}

// correlatedRanges returns the range that 10,000 years of three correlated peaks give, for each of some seeds, and the true one.
// That comes from drawing years again under each refit. The loss is made of each peak's excess.
func correlatedRanges(correlation float64, seeds int, loss func(river, sea, rain float64) float64) (got []Range, want Range) {
	const years, drawnAgain = 10_000, 20_000
	own := math.Sqrt(1 - correlation*correlation)
	companions := []sim.Companion{{Weights: [3]float64{correlation, own}}, {Weights: [3]float64{0.3, 0, math.Sqrt(0.91)}}}
	draw := func(seed, years int) (scores [][3]float64) {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		for year := range years {
			river := chance.Normal((float64(year) + random.Float64()) / float64(years))
			scores = append(scores, [3]float64{river, correlation*river + own*random.NormFloat64(), 0.3*river + math.Sqrt(0.91)*random.NormFloat64()})
		}
		return scores
	}
	lossesUnder := func(river, sea, rain *excesses, scores [][3]float64) (losses []float64) {
		for _, z := range scores {
			losses = append(losses, loss(river.at(z[0]), sea.at(z[1]), rain.at(z[2])))
		}
		return losses
	}
	gauges, fits := refittedGauges()
	truths, again := make([]float64, len(fits[0])), draw(seeds, drawnAgain)
	for i := range truths {
		truths[i] = total(lossesUnder(fits[0][i], fits[1][i], fits[2][i], again)) / drawnAgain
	}
	fitted := excessesOf(shortRecord.Frequency)
	for seed := range seeds {
		scores, bands := draw(seed, years), make([]int64, years)
		for year := range bands {
			for peak, score := range scores[year] {
				bands[year] |= bandOf(score) << (8 * peak)
			}
		}
		losses := lossesUnder(fitted, fitted, fitted, scores)
		averages, _ := newJointRefits(gauges, companions, bands).reweigh(&Scenario{yearLoss: losses, yearValue: losses})
		got = append(got, *rangeOf(averages))
	}
	return got, *rangeOf(truths)
}

func TestCorrelatedPeaksKeepTheirRange(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, loss := range map[string]func(river, sea, rain float64) float64{
		"the river": func(river, _, _ float64) float64 { return river },
		"the sea":   func(_, sea, _ float64) float64 { return sea },
		"all three": func(river, sea, rain float64) float64 { return river + sea + rain },
	} {
		for _, correlation := range []float64{0.5, 0.95, -0.9} {
			ranges, want := correlatedRanges(correlation, 6, loss)
			for seed, got := range ranges {
				if !(math.Abs(got.High/want.High-1) < 0.2 && math.Abs(got.Low-want.Low) < 0.05*want.High) {
					t.Errorf("a loss by %s, with a correlation of %v and seed %d, has the range %+v, want %+v", name, correlation, seed, got, want)
				}
			}
		}
	}
}

func TestAScenarioThatNeverLosesMoreCostsNoMoreUnderAnyRefit(t *testing.T) {
	t.Parallel()
	const years, correlation, heldBack = 100, 0.95, 15
	gauges, _ := refittedGauges()
	fitted, own := excessesOf(shortRecord.Frequency), math.Sqrt(1-correlation*correlation)
	for seed := range uint64(6) {
		random, bands, open, leveed := rand.New(rand.NewPCG(seed, 2)), make([]int64, years), make([]float64, years), make([]float64, years)
		for year := range years {
			river := chance.Normal((float64(year) + random.Float64()) / years)
			sea := correlation*river + own*random.NormFloat64()
			bands[year], open[year] = bandOf(river)|bandOf(sea)<<8, fitted.at(river)+fitted.at(sea)
			if open[year] > heldBack {
				leveed[year] = open[year]
			}
		}
		joint := newJointRefits(gauges[:2], []sim.Companion{{Weights: [3]float64{correlation, own}}}, bands)
		before, _ := joint.reweigh(&Scenario{yearLoss: open, yearValue: open})
		after, _ := joint.reweigh(&Scenario{yearLoss: leveed, yearValue: leveed})
		for refit := range before {
			if !(after[refit] <= before[refit]) {
				t.Fatalf("with seed %d and refit %d, the levee takes the loss from %v to %v", seed, refit, before[refit], after[refit])
			}
		}
	}
}
