package flood

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

var (
	regionSeeds  = flag.Int("region-seeds", 100, "over which the errors of a region are tested")
	regionJoined = flag.Int("region-joined", 32_000, "the joined years of each of those")
	allRegions   = flag.Bool("all-regions", false, "test the errors of five regions, and not two")
)

// A standInTown makes a town's years from a seed.
type standInTown func(seed int, years int) *townYears

func (s standIn) inFullMode(seed, years int) *townYears {
	site := s.withSeed(seed)
	site.simulate(uint64(years))
	own, peaks := ofRows(site.years[0], site.floods[0], s.onePeak), 1+len(s.companions)
	return &townYears{&own, periodPassedBy(yearsPastAPeriod, float64(years), peaks), orderYears(&own, peaks, fmt.Sprint(seed)).arrange(&own), nil}
}

// inFastMode has 40 times the years, since they are cheap.
func (s standIn) inFastMode(seed, years int) *townYears {
	key, years := contract.HashOf(fmt.Append(nil, seed)), years/250*10_000
	source := chance.NewSource(key)
	own, peaks := Scenario{strata: stratify(key, years)}, source.Peaks()
	for year := range uint64(years) {
		own.yearLoss = append(own.yearLoss, s.loss(chance.Normal(peaks.Chance(year)))*(1+s.noise*(2*source.Uniform(year, chance.Building, 0)-1)))
	}
	own.Ranking, own.AverageAnnualLoss, own.StandardError = ord.Rank(own.yearLoss), ord.MomentsOf(own.yearLoss).Mean, own.strata.standardError(own.yearLoss, float64(years))
	return &townYears{&own, float64(years) / yearsPastAPeriod, orderYears(&own, 1, fmt.Sprint(seed)).arrange(&own), nil}
}

func joinEvenly(seed int, correlation float64, towns []*townYears, years int) *joinedLosses {
	var names []string
	var weights [][]float64
	for i := range towns {
		own := make([]float64, i+2)
		own[0], own[i+1] = math.Sqrt(correlation), math.Sqrt(1-correlation)
		names, weights = append(names, fmt.Sprint(i)), append(weights, own)
	}
	return joinYears(fmt.Sprint(seed), names, weights, years).add(towns)
}

// regionFigures returns the average, and the 10-, 100- and 1,000-year losses.
func regionFigures(l *joinedLosses) []estimate {
	return headlines([]Scenario{l.figures(1000), {Difference: new(Difference)}})[:4]
}

func simulateTowns(kinds []standInTown, seed, years int) (towns []*townYears) {
	for i, kind := range kinds {
		towns = append(towns, kind(100*seed+i, years))
	}
	return towns
}

func TestTheErrorsOfARegionHold(t *testing.T) {
	tier.Numerical(t)
	fast, river := standIn{loss: above(0.5, 1e6), noise: 0.5}.inFastMode, standIn{level: byRiver, loss: above(1, 1e6), noise: 0.1}.inFullMode
	regions := map[string][]standInTown{
		"two in fast mode": {fast, fast},
		"one of each":      {fast, standIns["three peaks"].inFullMode, standIns["one peak"].inFullMode},
	}
	if *allRegions {
		regions["six rivers"] = slices.Repeat([]standInTown{river}, 6)
		regions["levees"] = []standInTown{standIns["a rare breach"].inFullMode, standIns["a cliff and a narrow range"].inFullMode}
		regions["two behind cliffs"] = []standInTown{standIns["a correlation of 0.95"].inFullMode, standIns["three peaks"].inFullMode}
	}
	for name, kinds := range regions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			correlations := []float64{0, 0.6, 1}
			studies := make([][][]estimate, len(correlations))
			for seed := range *regionSeeds {
				towns := simulateTowns(kinds, seed, 256)
				for i, correlation := range correlations {
					studies[i] = append(studies[i], regionFigures(joinEvenly(seed, correlation, towns, *regionJoined)))
				}
			}
			long := simulateTowns(kinds, -1, 1<<15)
			for i, correlation := range correlations {
				truth, joins := make([]estimate, 4), 1+*regionJoined/50_000
				for seed := range joins {
					for figure, found := range regionFigures(joinEvenly(-1-seed, correlation, long, JoinedYears)) {
						truth[figure].value += found.value / float64(joins)
					}
				}
				checkCoverage(t, fmt.Sprint("a correlation of ", correlation), truth, studies[i])
			}
		})
	}
}

func TestATownKeepsItsOwnCurveInAnyRegion(t *testing.T) {
	t.Parallel()
	towns := simulateTowns([]standInTown{standIns["one peak"].inFastMode, standIns["three peaks"].inFullMode}, 1, 256)
	alone, both := joinEvenly(1, 0.6, towns[:1], 80_000), joinEvenly(1, 0.6, towns, 80_000)
	for _, period := range []float64{10, 100, 1000} {
		if got, want := alone.ranking.Loss(period), towns[0].Ranking.Loss(period); got != want {
			t.Errorf("a region of one town has the %v-year loss %v, and the town %v", period, got, want)
		}
	}
	if !slices.Equal(alone.ranks[0], both.ranks[0]) {
		t.Error("a second town changed the years of the first")
	}
	if sum := both.shareOfTail(0, 100) + both.shareOfTail(1, 100); math.Abs(sum-1) > 1e-9 {
		t.Errorf("the shares of the tail add up to %v", sum)
	}
}
