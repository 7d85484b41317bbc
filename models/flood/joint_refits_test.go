package flood

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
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

func (e *excesses) at(score float64) float64 { return e[min(max(int(50*score+300.5), 0), len(e)-1)] }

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

type lossByPeaks func(river, sea, rain float64) float64

// weightedByPeaks returns a scenario whose loss is made of each peak's excess.
func weightedByPeaks(companions []sim.Companion, seed, count int, loss lossByPeaks) Scenario {
	fitted := excessesOf(shortRecord.Frequency)
	return weightedByScores(companions, seed, count, func(z [3]float64) float64 { return loss(fitted.at(z[0]), fitted.at(z[1]), fitted.at(z[2])) })
}

func weightedByScores(companions []sim.Companion, seed, count int, loss func(z [3]float64) float64) Scenario {
	var years, floods [][]float64
	copula, source := (&sim.Draws{Companions: companions}).Copula(), chance.NewSource([32]byte{byte(seed), 1})
	for year := range uint64(count) {
		point := source.Point(year)
		z, weight := copula.Draw(point)
		lost := cents * loss(z)
		years, floods = append(years, []float64{float64(point.Replicate()), weight, lost, weight * lost, z[0], z[1], z[2]}), append(floods, []float64{float64(year), weight, lost})
	}
	var s Scenario
	s.setWeighted(newWeightedYears(years, floods, float64(count)), 100)
	return s
}

// trueRanges returns those of the average and of the 100-year loss, by drawing plain years again under each refit.
func trueRanges(companions []sim.Companion, loss lossByPeaks) [2]Range {
	const years = 30_000
	_, fits := refittedGauges()
	random, scores := rand.New(rand.NewPCG(1, 1)), make([][3]float64, years)
	for year := range scores {
		river, sea, rain := chance.Normal((float64(year)+random.Float64())/years), random.NormFloat64(), random.NormFloat64()
		scores[year][0] = river
		for i, c := range companions {
			scores[year][1+i] = c.Weights[0]*river + c.Weights[1]*sea + c.Weights[2]*rain
		}
	}
	var averages, hundreds []float64
	for refit := range fits[0] {
		losses := make([]float64, years/100) // so that there is a 100-year loss, even if it is none
		for _, z := range scores {
			if lost := loss(fits[0][refit].at(z[0]), fits[1][refit].at(z[1]), fits[2][refit].at(z[2])); lost > 0 {
				losses = append(losses, lost)
			}
		}
		averages, hundreds = append(averages, total(losses)/years), append(hundreds, ord.Rank(losses)[years/100-1])
	}
	return [2]Range{*rangeOf(averages), *rangeOf(hundreds)}
}

func TestCorrelatedPeaksKeepTheirRange(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for name, loss := range map[string]lossByPeaks{
		"the river":   func(river, _, _ float64) float64 { return river },
		"the sea":     func(_, sea, _ float64) float64 { return sea },
		"all three":   func(river, sea, rain float64) float64 { return river + sea + rain },
		"either peak": func(river, sea, _ float64) float64 { return max(river, sea) },
		"both peaks":  func(river, sea, _ float64) float64 { return min(river, sea) },
	} {
		for _, correlation := range []float64{0.5, 0.95, -0.9} {
			if correlation < 0 && name == "both peaks" { // which never come
				continue
			}
			t.Run(fmt.Sprint(name, " ", correlation), func(t *testing.T) {
				t.Parallel()
				checkRanges(t, name, correlation, loss)
			})
		}
	}
}

func checkRanges(t *testing.T, name string, correlation float64, loss lossByPeaks) {
	t.Helper()
	gauges, _ := refittedGauges()
	companions := correlated(correlation, 0.3, 0.3*correlation)
	want := trueRanges(companions, loss)
	// The tops lie within these shares of the true ones, and the bottoms within half as much of those tops.
	// With 100 years the average itself has a standard error of up to 30%, so the mean over the seeds says more.
	for _, c := range []struct {
		years, seeds int
		least, most  float64
	}{{100, 24, 0.5, 2.5}, {1000, 6, 0.8, 1.25}, {8192, 2, 0.9, 1.2}} {
		var tops, bottoms [2][]float64
		for seed := range c.seeds {
			s := weightedByPeaks(companions, seed, c.years, loss)
			found := newJointRefits(gauges, companions, s.weighted.years).reweigh([]Scenario{s})[0]
			for i, got := range []*Range{rangeOf(found.averages), rangeOf(found.periodLosses[len(s.Losses)-1])} {
				tops[i], bottoms[i] = append(tops[i], got.High/want[i].High), append(bottoms[i], got.Low/want[i].Low)
				if top := got.High / want[i].High; !(top > c.least && top < c.most && math.Abs(got.Low-want[i].Low) < (c.most-1)/2*want[i].High) {
					t.Errorf("a loss by %s, with a correlation of %v, %d years and seed %d, has the range %+v, want %+v", name, correlation, c.years, seed, got, want[i])
				}
			}
		}
		if mean := total(tops[0]) / float64(c.seeds); mean < 0.88 || mean > 1.2 {
			t.Errorf("a loss by %s, with a correlation of %v and %d years, has on average %.2f of the true top", name, correlation, c.years, mean)
		}
		t.Logf("%s, %v, %d years: the average's top is %.2f to %.2f of the true one, and its bottom %.2f to %.2f; the 100-year loss's top is %.2f to %.2f", name, correlation, c.years,
			slices.Min(tops[0]), slices.Max(tops[0]), slices.Min(bottoms[0]), slices.Max(bottoms[0]), slices.Min(tops[1]), slices.Max(tops[1]))
	}
}

func TestAScenarioThatNeverLosesMoreCostsNoMoreUnderAnyRefit(t *testing.T) {
	t.Parallel()
	const heldBack = 15
	gauges, _ := refittedGauges()
	for seed := range 6 {
		open := weightedByPeaks(correlated(0.95), seed, 100, func(river, sea, _ float64) float64 { return river + sea })
		leveed := weightedByPeaks(correlated(0.95), seed, 100, func(river, sea, _ float64) float64 {
			if river+sea > heldBack {
				return river + sea
			}
			return 0
		})
		found := newJointRefits(gauges[:2], correlated(0.95), open.weighted.years).reweigh([]Scenario{open, leveed})
		for refit, before := range found[0].averages {
			if after := found[1].averages[refit]; !(after <= before) {
				t.Fatalf("with seed %d and refit %d, the levee takes the loss from %v to %v", seed, refit, before, after)
			}
		}
	}
}

func TestAHarmlessGaugeLeavesTheExpectedLoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	var gauges []refits
	var expected [2]float64
	peaks := []chance.Frequency{{Location: 0.5, Scale: 0.2, Shape: -0.3}, {Family: chance.GEV, Location: 1.2, Scale: 0.15, Shape: 0.1}}
	cost := func(peak int, size float64) float64 { return min(max(size/peaks[peak].Flow(20)-1, 0), 1) }
	for peak, fitted := range peaks {
		source := chance.NewSource([32]byte{byte(peak)})
		_, chances := (&sim.Gauge{Frequency: fitted, Years: 20, Unit: 1}).Doubt(source)
		rows := slices.Collect(slices.Chunk(chances, sim.RecordMarks))
		gauges = append(gauges, refits{rows[0], rows[1:]})
		for _, refit := range fitted.Refits(source, sim.Refits, 20) {
			for score := 0.0; score < 6; score += 0.1 {
				expected[peak] += cost(peak, refit.OfScore(score)) * (chance.NormalAbove(score-0.05) - chance.NormalAbove(score+0.05)) / sim.Refits
			}
		}
	}
	for _, correlation := range []float64{0.7, 0.9, -0.7} {
		var ratios [2][]float64
		for seed := range 6 {
			var both []Scenario
			for peak := range peaks {
				both = append(both, weightedByScores(correlated(correlation), seed, 1024, func(z [3]float64) float64 { return cost(peak, peaks[peak].OfScore(z[peak])) }))
			}
			for peak, found := range newJointRefits(gauges, correlated(correlation), both[0].weighted.years).reweigh(both) {
				ratios[peak] = append(ratios[peak], ord.MomentsOf(found.averages).Mean/expected[peak])
			}
		}
		for peak, found := range ratios {
			least, most := slices.Min(found), slices.Max(found)
			if t.Logf("with a correlation of %v, a loss by peak %d has %.2f to %.2f of its expected loss", correlation, peak, least, most); least < 0.75 || most > 1.25 {
				t.Fail()
			}
		}
	}
}

func TestFewYearsDoNotNarrowTheRange(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	gauges, _ := refittedGauges()
	companions, byBothPeaks := correlated(0.5, 0.3, 0.15), func(river, sea, _ float64) float64 { return min(river, sea) }
	truth, least := trueRanges(companions, byBothPeaks)[0], math.Inf(1)
	for seed := range 24 {
		s := weightedByPeaks(companions, seed, 100, byBothPeaks)
		average := s.weighted.mean(func(year int) float64 { return s.weighted.years[year].value })
		stated := widenedRange(newJointRefits(gauges, companions, s.weighted.years).reweigh([]Scenario{s})[0].averages, average, s.StandardError)
		least = min(least, (stated.High-stated.Low)/(truth.High-truth.Low))
	}
	if least < 0.75 {
		t.Errorf("a study of 100 years states a range that is %.2f times as wide as the true one", least)
	}
}
