package flood

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A formula stands in for a site of fast mode. It takes the normal score of a year's peak, and a uniform draw such as a flow_factor's.
type formula func(score, draw float64) float64

func (f formula) simulate(seedNumber, years int) (s Scenario) {
	seed := contract.HashOf(fmt.Append(nil, seedNumber))
	source, losses := chance.NewSource(seed), make([]float64, years)
	peaks := source.Peaks()
	for year := range uint64(years) {
		losses[year] = f(chance.Normal(peaks.Chance(year)), source.Uniform(year, chance.FlowFactor, 0))
	}
	var rare rareYears
	for year := range uint64(sim.FastRareYears) {
		score, weight := sim.RareYear(year)
		rare.chances, rare.values = append(rare.chances, weight/sim.FastRareYears), append(rare.values, f(score, source.Uniform(year, chance.FlowFactor, 0)))
	}
	s.setStratified(seed, losses, rare, float64(years), nil)
	s.AverageAnnualLoss = ord.MomentsOf(losses).Mean
	return s
}

// integrate returns the average and the curve of endless years.
func (f formula) integrate() (average float64, curve ord.Curve) {
	const perScore, draws = 1000, 100
	var outcomes []ord.Outcome
	for step := range 6 * perScore { // no formula loses anything under the median peak
		from, to := float64(step)/perScore, float64(step+1)/perScore
		for draw := range draws {
			within := math.Mod((float64(draw)+0.5)*math.Phi, 1)
			one := ord.Outcome{Loss: f(from+within/perScore, (float64(draw)+0.5)/draws), Chance: (chance.NormalAbove(from) - chance.NormalAbove(to)) / draws}
			average, outcomes = average+one.Loss*one.Chance, append(outcomes, one)
		}
	}
	return average, ord.RankWeighted(outcomes)
}

func withFactor(loss func(float64) float64, spread float64) formula {
	return func(score, draw float64) float64 { return loss(score + spread*(2*draw-1)) }
}

var formulas = map[string]formula{
	"a slope":                             withFactor(above(0.5, 1e6), 0),
	"a slope and a drawn factor":          withFactor(above(0.5, 1e6), 0.5),
	"a slope and drawn values":            func(score, draw float64) float64 { return above(0.5, 1e6)(score) * (0.7 + 0.6*draw) },
	"a 98-year levee":                     withFactor(topped(2.319, 1e6), 0),
	"a 102-year levee":                    withFactor(topped(2.334, 1e6), 0),
	"a 100-year levee and a drawn factor": withFactor(topped(2.42, 1e6), 0.5),
	"a 500-year levee and a drawn factor": withFactor(topped(2.89, 1e6), 0.2),
	"all or nothing":                      withFactor(func(level float64) float64 { return 1e6 * math.Floor(min(max(level/2.425, 0), 1)) }, 0.5),
}

func TestTheErrorsOfStratifiedYearsHold(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(formulas)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			average, curve := formulas[name].integrate()
			for _, years := range []int{1000, 3333, 10_000} {
				truth, studies := []estimate{{value: average}}, make([][]estimate, *standInSeeds)
				for _, period := range headlinePeriods {
					truth = append(truth, estimate{value: curve.Loss(float64(period))})
				}
				for seed := range studies {
					found := formulas[name].simulate(seed, years)
					studies[seed] = []estimate{{found.AverageAnnualLoss, found.StandardError}}
					for _, loss := range found.Losses {
						studies[seed] = append(studies[seed], estimate{loss.Loss, loss.StandardError})
					}
				}
				checkCoverage(t, fmt.Sprint(years, " years"), truth, studies)
			}
		})
	}
}

func TestTheRangeLeavesOutTheBuildingsDraws(t *testing.T) {
	t.Parallel()
	gauges, fits := refittedGauges()
	fitted := excessesOf(shortRecord.Frequency)
	// One year in ten loses ten times as much, and the others nothing, which leaves every refit's average as it was.
	drawn := formula(func(score, draw float64) float64 { return fitted.at(score) * 10 * math.Floor(draw+0.1) })
	averages := make([]float64, len(fits[0]))
	for refit, fit := range fits[0] {
		for score := -6.0; score < 6; score += 0.02 {
			averages[refit] += fit.at(score) * (chance.NormalAbove(score-0.01) - chance.NormalAbove(score+0.01))
		}
	}
	got, want := rangeOf(gauges[0].reweigh([]Scenario{drawn.simulate(1, 500_000)})[0].averages), rangeOf(averages)
	if math.Abs(got.Low/want.Low-1) > 0.06 || math.Abs(got.High/want.High-1) > 0.06 {
		t.Errorf("the range is %+v, want %+v", got, want)
	}
}

func TestTheFirstMapsPeriodHasItsLoss(t *testing.T) {
	t.Parallel()
	for _, first := range []float64{30, 100} {
		for seed := range byte(8) {
			peaks, losses := chance.NewSource([32]byte{seed}).Peaks(), make([]float64, 16_384)
			for year := range losses {
				if period := periodOf(peaks, year); period >= first {
					losses[year] = 100 + math.Log(period/first)
				}
			}
			var s Scenario
			s.setStratified([32]byte{seed}, losses, rareYears{}, float64(len(losses)), &firstLeap{first, 100})
			if loss, before := s.Curve.Loss(first), s.Curve.Loss(first-0.01); math.Abs(loss-100) > 0.1 || before != 0 {
				t.Errorf("with seed %d, the %v-year map costs 100, but its period has %v, and a shorter one %v", seed, first, loss, before)
			}
			if loss := s.Losses[slices.Index(headlinePeriods, 100)]; loss.StandardError > 0.1 {
				t.Errorf("with seed %d and a first map for %v years: %+v", seed, first, loss)
			}
		}
	}
}

func TestARarerFloodNeverCostsLess(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	level := formula(func(score, draw float64) float64 { return min(max(score-2, 0), 0.1) * (1 + draw) })
	for seed := range 40 {
		if losses := level.simulate(seed, 4000).Losses; !slices.IsSortedFunc(losses, func(a, b PeriodLoss) int { return cmp.Compare(a.Loss, b.Loss) }) {
			t.Fatalf("with seed %d: %+v", seed, losses)
		}
	}
}

func TestARangeStaysAmongItsRefits(t *testing.T) {
	t.Parallel()
	refitted := append(make([]float64, 50), slices.Repeat([]float64{500}, 50)...) // half of them top a dike
	if got := widenedRange(refitted, 0, 250); *got != (Range{0, 500}) {
		t.Errorf("got %+v", got)
	}
}

func TestRangesRiseWithTheirPeriods(t *testing.T) {
	t.Parallel()
	losses := []PeriodLoss{{Range: &Range{2, 9}}, {Range: &Range{1, 8}}, {Range: &Range{3, 10}}}
	if orderRanges(losses); *losses[0].Range != (Range{2, 8}) || *losses[1].Range != (Range{2, 8}) || *losses[2].Range != (Range{3, 10}) {
		t.Errorf("got %v, %v and %v", losses[0].Range, losses[1].Range, losses[2].Range)
	}
}
