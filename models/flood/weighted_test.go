package flood

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

var standInSeeds = flag.Int("stand-in-seeds", 200, "over which the errors of weighted years are tested")

// A standIn is a site whose floods are formulas, so that hundreds of studies take seconds.
type standIn struct {
	companions []sim.Companion
	// level is that of the water, in about the units of a normal score, given the peaks' scores and two ranges from -1 to 1.
	level func(z [3]float64, a, b float64) float64
	// loss is that if all levees hold.
	loss func(level float64) float64
	// A reach's chance of failing rises from 0 at its foot, by slope for each unit of level.
	reaches []standInReach
	onePeak bool    // whether nothing else is drawn
	noise   float64 // of the buildings' own draws, as a share of the loss
}

type standInReach struct{ foot, slope, cost float64 }

func correlated(riverSea float64, more ...float64) []sim.Companion {
	own := math.Sqrt(1 - riverSea*riverSea)
	companions := []sim.Companion{{Weights: [3]float64{riverSea, own}}}
	if len(more) > 0 {
		riverRain, bySea := more[0], (more[1]-riverSea*more[0])/own
		companions = append(companions, sim.Companion{Weights: [3]float64{riverRain, bySea, math.Sqrt(1 - riverRain*riverRain - bySea*bySea)}})
	}
	return companions
}

func above(ground, each float64) func(float64) float64 {
	return func(level float64) float64 { return each * math.Pow(max(level-ground, 0), 1.5) }
}

// topped is a quay, and a town that is lost at once when its levee is topped.
func topped(crest, town float64) func(float64) float64 {
	return func(level float64) float64 {
		if level > crest {
			return above(0.5, 1e4)(level) + town
		}
		return above(0.5, 1e4)(level)
	}
}

func byPeak(z [3]float64, _, _ float64) float64   { return z[0] }
func byRiver(z [3]float64, a, b float64) float64  { return z[0] + 0.3*a + 0.1*b }
func byEither(z [3]float64, a, b float64) float64 { return max(z[0]+0.3*a, z[1]+0.2*b) }

var standIns = map[string]standIn{
	"one peak":                   {onePeak: true, level: byPeak, loss: above(1, 1e6), noise: 0.1},
	"one peak and a cliff":       {onePeak: true, level: byPeak, loss: topped(3.2, 1e7)},
	"a cliff and a narrow range": {level: func(z [3]float64, a, _ float64) float64 { return z[0] + 0.01*a }, loss: topped(3.2, 1e7)},
	"three peaks": {companions: correlated(0.4, 0.6, 0.3), loss: topped(2.8, 1e6), noise: 0.1,
		level: func(z [3]float64, a, b float64) float64 { return max(0.9*z[0]+0.2*z[2]+0.3*a, z[1]+0.3*b, z[2]-0.5) }},
	"many reaches": {companions: correlated(0.4), level: byEither, loss: above(1, 1e4), noise: 0.1, reaches: func() (reaches []standInReach) {
		for i := range 24 {
			reaches = append(reaches, standInReach{1.8 + 0.07*float64(i), 0.02 * float64(1+i%5), 1e5 * float64(1+i*i%11)})
		}
		return reaches
	}()},
	"a rare breach":         {level: byRiver, loss: above(0, 1e3), noise: 0.1, reaches: []standInReach{{2.5, 0.02, 1e9}}},
	"a correlation of 0.95": {companions: correlated(0.95, 0.9, 0.9), level: byEither, loss: topped(2.6, 1e6), noise: 0.1},
	"a correlation of -0.9": {companions: correlated(-0.9), level: byEither, loss: topped(2.6, 1e6), noise: 0.1},
	"only both peaks together": {companions: correlated(0), loss: above(1.2, 1e6), noise: 0.1,
		level: func(z [3]float64, a, _ float64) float64 { return min(z[0], z[1]) + 0.2*a }},
	"nearly always dry": {companions: correlated(0.4, 0.6, 0.3), level: byRiver, loss: above(3.7, 1e9), noise: 0.3},
}

// standInYears has the rows of a years job, for a baseline and for a scenario whose ground is higher.
type standInYears struct {
	standIn
	source        chance.Source
	years, floods [2][][]float64
}

func (s standIn) withSeed(seed int) *standInYears {
	return &standInYears{standIn: s, source: chance.NewSource(contract.HashOf(fmt.Append(nil, seed)))}
}

func (s *standInYears) simulate(years uint64) {
	copula := (&sim.Draws{Companions: s.companions}).Copula()
	chances, uniforms := make([]float64, len(s.reaches)), make([]float64, len(s.reaches))
	for year := uint64(len(s.years[0])); year < years; year++ {
		point := s.source.Point(year)
		z, weight := copula.Draw(point)
		level, luck := s.level(z, 2*point.Uniform(3)-1, 2*point.Uniform(4)-1), cents*(1+s.noise*(2*s.source.Uniform(year, chance.Building, 0)-1))
		for reach := range uniforms {
			uniforms[reach] = point.Uniform(8 + reach)
		}
		for scenario, level := range []float64{level, level - 0.2} {
			left, mean := 1.0, 0.0
			add := func(share, loss float64) {
				s.floods[scenario] = append(s.floods[scenario], []float64{float64(year), weight * share, luck * loss})
				left, mean = left-share, mean+share*luck*loss
			}
			for i, reach := range s.reaches {
				chances[i] = min(max(level-reach.foot, 0)*reach.slope, 1)
			}
			for _, way := range sim.WaysToFail(chances, uniforms) {
				loss := s.loss(level)
				for i, u := range way.Draws {
					if u < chances[i] { // a weaker levee fails sooner, and lets more in
						loss += s.reaches[i].cost * (0.3 + (chances[i]-u)/s.reaches[i].slope)
					}
				}
				add(way.Chance, loss)
			}
			add(left, s.loss(level))
			s.years[scenario] = append(s.years[scenario], []float64{float64(point.Replicate()), weight, 0, weight * mean, z[0], z[1], z[2]})
		}
	}
}

func (s *standInYears) study(years uint64) *study.Study {
	return &study.Study{Mode: sim.Full, Years: years, YearsPerShard: 1, Origins: make([]study.Origin, 1+len(s.companions)), Scenarios: make([]study.Scenario, 2)}
}

// ofRows returns the figures of a years job's rows.
func ofRows(years, floods [][]float64, onePeak bool) (s Scenario) {
	w := newWeightedYears(years, floods, float64(len(years)))
	if onePeak {
		w.stratify()
	}
	s.setWeighted(w, 1000)
	s.AverageAnnualLoss = w.mean(func(year int) float64 { return w.years[year].value })
	return s
}

func (s *standInYears) results(years uint64) []Scenario {
	s.simulate(years)
	found := []Scenario{ofRows(s.years[0], s.floods[0], s.onePeak), ofRows(s.years[1], s.floods[1], s.onePeak)}
	addDifferences(s.study(years), found)
	return found
}

// toPrecision takes the rounds that a study would.
func (s *standInYears) toPrecision(t *testing.T, share float64) []Scenario {
	r := rounds{study: s.study(512)}
	if r.study.Precision = share; s.onePeak {
		r.study.Years = 256
	}
	for {
		found := s.results(r.study.Years)
		if more, err := r.next(found); err != nil {
			t.Fatal(err)
		} else if !more {
			return found
		}
	}
}

type estimate struct{ value, standardError float64 }

// headlines returns the average, the 10-, 100- and 1,000-year losses, and the scenario's difference.
func headlines(found []Scenario) []estimate {
	figures := []estimate{{found[0].AverageAnnualLoss, found[0].StandardError}}
	for _, loss := range found[0].Losses {
		if slices.Contains([]int{10, 100, 1000}, loss.ReturnPeriod) {
			figures = append(figures, estimate{loss.Loss, loss.StandardError})
		}
	}
	return append(figures, estimate{found[1].Difference.Mean, found[1].Difference.StandardError})
}

// checkCoverage wants the 95% intervals of some studies to hold the truth in 93% of them together, and each figure's in 90%.
func checkCoverage(t *testing.T, what string, truth []estimate, studies [][]estimate) {
	t.Helper()
	var held, figures float64
	for i, want := range truth {
		if want.value == 0 {
			continue
		}
		var share, bias, squares, stated float64
		for _, study := range studies {
			off, count := study[i].value/want.value-1, float64(len(studies))
			if math.Abs(study[i].value-want.value) <= z95*study[i].standardError {
				share += 1 / count
			}
			bias, squares, stated = bias+off/count, squares+off*off/count, stated+math.Abs(study[i].standardError/want.value)/count
		}
		held, figures = held+share, figures+1
		what += fmt.Sprintf("\n\tfigure %d held %5.1f%%, with a bias of %5.2f%% and an error of %5.2f%%, stated as %5.2f%%", i, 100*share, 100*bias, 100*math.Sqrt(squares), 100*stated)
		if share < 0.9 {
			t.Fail()
		}
	}
	if t.Log(what); held/figures < 0.93 {
		t.Fail()
	}
}

func TestTheErrorsOfWeightedYearsHold(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	for _, name := range slices.Sorted(maps.Keys(standIns)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			truth := headlines(standIns[name].withSeed(-1).results(1 << 18 >> (len(standIns[name].reaches) / 24)))
			var few, usual, stopped [][]estimate
			years := 0
			for seed := range *standInSeeds {
				site := standIns[name].withSeed(seed)
				few, usual = append(few, headlines(site.results(200))), append(usual, headlines(site.results(1000)))
				found := standIns[name].withSeed(seed).toPrecision(t, 0.1)
				stopped, years = append(stopped, headlines(found)), years+len(found[0].yearLoss)
			}
			checkCoverage(t, "200 years", truth, few)
			checkCoverage(t, "1,000 years", truth, usual)
			checkCoverage(t, fmt.Sprintf("a precision of 10%%, which took %d years", years / *standInSeeds), truth, stopped)
		})
	}
}

func TestAPeriodThatIsPlainlyDryHasNoError(t *testing.T) {
	t.Parallel()
	site := standIn{level: byRiver, loss: above(2.7, 1e9)}
	for seed := range 10 {
		if got := site.withSeed(seed).results(512)[0].Losses[slices.Index(headlinePeriods, 100)]; got.Loss != 0 || got.StandardError != 0 {
			t.Errorf("a site that floods once in 250 years has the 100-year loss %+v", got)
		}
	}
}

func TestTheDeviationOfWeightedYearsDoesNotDependOnTheirMean(t *testing.T) {
	t.Parallel()
	site := standIn{companions: correlated(0.4, 0.4, 0.4), level: byPeak, loss: func(level float64) float64 { return 1000 + level }}
	for seed := range 10 {
		if got := site.withSeed(seed).results(512)[0].StandardDeviation; math.Abs(got-1) > 0.1 {
			t.Errorf("with seed %d the deviation is %v, want 1", seed, got)
		}
	}
}
