package flood

import (
	"flag"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

var (
	muncieYears = flag.Int("muncie-years", 0, "test the standard errors at Muncie too, with so many years")
	seeds       = flag.Int("seeds", 500, "over which the standard errors are tested")
)

// yearsOf returns a function that simulates a study's baseline on this processor.
func yearsOf(t *testing.T, s *study.Study) func(seed [32]byte, years int) ([]float64, rareYears) {
	t.Helper()
	plan, err := Prepare(t.Context(), s, t.TempDir(), Local{})
	if err != nil {
		t.Fatal(err)
	}
	depths, baseline := depthsInput(floodsOf(plan.Scenarios[0].Flows)), &s.Scenarios[0]
	return func(seed [32]byte, years int) (losses []float64, rare rareYears) {
		water, _ := sim.NewInterpolated(depths, len(s.Buildings))
		for _, cents := range sim.Simulate(chance.NewSource(seed), 0, uint64(years), &baseline.Peaks, &baseline.Portfolio, water).YearLoss {
			losses = append(losses, float64(cents)/100)
		}
		for row := range slices.Chunk(sim.InterpolateRare(chance.NewSource(seed), &baseline.Peaks, &baseline.Portfolio, water), sim.RareLength) {
			rare.chances, rare.values = append(rare.chances, row[0]), append(rare.values, row[1]/100)
		}
		return losses, rare
	}
}

func TestStandardErrorsAreSmallAndHonest(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	s, years := load(t, brook.New(), nil), 10_000
	if *muncieYears > 0 {
		dir := t.TempDir()
		err := muncie.Write(dir)
		if err == nil {
			s, err = study.Load(filepath.Join(dir, muncie.StudyFile), nil)
		}
		if years = *muncieYears; err != nil {
			t.Fatal(err)
		}
	}
	simulate := yearsOf(t, s)
	many, _ := simulate([32]byte{}, 2*chance.Cycle)
	truth := ord.Rank(many)
	moments := ord.MomentsOf(truth)
	// So many independent years would have these errors.
	independent := [2]float64{moments.SD, (truth.Loss(180) - truth.Loss(220)) / (1.0/180 - 1.0/220) * -math.Sqrt(0.005*0.995)}

	type estimate struct{ value, standardError float64 }
	estimates := make([][2]estimate, *seeds)
	var group sync.WaitGroup
	for part := range 4 {
		group.Go(func() {
			for i := part; i < len(estimates); i += 4 {
				seed := contract.HashOf(fmt.Append(nil, i))
				losses, rare := simulate(seed, years)
				var found Scenario
				found.setStratified(seed, losses, rare, float64(years), nil)
				period := found.Losses[slices.Index(headlinePeriods, 200)]
				estimates[i] = [2]estimate{{ord.MomentsOf(losses).Mean, found.StandardError}, {period.Loss, period.StandardError}}
			}
		})
	}
	group.Wait()
	for i, figure := range []struct {
		name          string
		truth, saving float64
	}{{"average annual loss", moments.Mean, 50}, {"200-year loss", truth.Loss(200), 8}} {
		var squares, held float64
		for _, e := range estimates {
			off := e[i].value - figure.truth
			if squares += off * off; math.Abs(off) <= z95*e[i].standardError {
				held++
			}
		}
		saving, share := independent[i]*independent[i]/float64(years)/(squares/float64(*seeds)), held/float64(*seeds)
		t.Logf("%s: %.1f times fewer years; the 95%% interval held the truth in %.1f%% of seeds", figure.name, saving, 100*share)
		if share < 0.92 || share > 0.98 || *muncieYears > 0 && saving < figure.saving {
			t.Errorf("want 92 to 98%%, and at Muncie %v times", figure.saving)
		}
	}
}

func TestTheErrorOfTheWorstYearHoldsTheTruth(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	dir, site, held := t.TempDir(), oneHouse(275, 0, "years = 100"), 0
	hundredYear := func(adjust func(*study.File)) PeriodLoss {
		return run(t, load(t, site, adjust), dir, nil).Scenarios[0].Losses[slices.Index(headlinePeriods, 100)]
	}
	const studies = 20
	truth := hundredYear(study.WithYears(100_000)).Loss
	for seed := range int64(studies) {
		got := hundredYear(func(f *study.File) { f.Seed = seed })
		if math.Abs(got.Loss-truth) <= z95*got.StandardError && got.StandardError < truth {
			held++
		}
	}
	if held < studies-3 {
		t.Errorf("the 95%% interval held the truth in %d of %d seeds", held, studies)
	}
}

func TestAShortStudysLongestPeriodHasNoBias(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	dir, site, mean := t.TempDir(), oneHouse(275, 0, "years = 100"), 0.0
	hundredYear := func(adjust func(*study.File)) float64 {
		return run(t, load(t, site, adjust), dir, nil).Scenarios[0].Losses[slices.Index(headlinePeriods, 100)].Loss
	}
	const studies = 20
	for seed := range int64(studies) {
		mean += hundredYear(func(f *study.File) { f.Seed = seed }) / studies
	}
	if truth := hundredYear(study.WithYears(100_000)); math.Abs(mean/truth-1) > 0.02 {
		t.Errorf("studies of 100 years give a 100-year loss of %.0f on average, for %.0f", mean, truth)
	}
}
