package flood

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Precision is what a study asked for, and what each figure came to.
type Precision struct {
	Share float64 `json:"share"`
	// Figures has the baseline's average annual loss, its 100-year loss, and each scenario's difference.
	Figures []PreciseFigure `json:"figures"`
}

// PreciseFigure is one that a precision covers. It has reached that if its Margin, which is half of its 95% interval, is within the share of its Value.
type PreciseFigure struct {
	Name    string  `json:"name"`
	Value   float64 `json:"value"`
	Margin  float64 `json:"margin"`
	Reached bool    `json:"reached"`

	ranked bool // whether it rests on the ranked years alone
}

// precisePeriod is the return period whose loss a precision covers.
const precisePeriod = 100

// precisionOf takes the baseline, and any scenarios with their differences.
func precisionOf(share float64, scenarios []Scenario) *Precision {
	p, baseline := &Precision{Share: share}, &scenarios[0]
	add := func(name string, value, standardError float64, ranked bool) {
		margin := z95 * standardError
		p.Figures = append(p.Figures, PreciseFigure{name, value, margin, margin <= share*max(value, -value), ranked})
	}
	add("the average annual loss", baseline.AverageAnnualLoss, baseline.StandardError, false)
	for _, loss := range baseline.Losses {
		if loss.ReturnPeriod == precisePeriod && loss.Leap == nil {
			add(fmt.Sprintf("the %d-year loss", precisePeriod), loss.Loss, loss.StandardError, true)
		}
	}
	for _, s := range scenarios {
		if s.Difference != nil {
			add("the difference that "+s.Name+" makes", s.Difference.Mean, s.Difference.StandardError, false)
		}
	}
	return p
}

const (
	// spareYears makes it likely that a round of fast mode is the last.
	spareYears = 1.2
	// mostGrowth bounds the next round, in times the last, while much of the error is from floods that no year has met.
	mostGrowth = 10
	// mostSolvedGrowth bounds it always in full mode, where a round goes on from the last, and so only a long one wastes work.
	mostSolvedGrowth = 4
	// solvedPower is that of the error with which the solved years grow. Independent years would have 2, and smooth losses have under 1.
	solvedPower = 1.5
	// mostForOthers bounds the years, in times those that the average took, for the sake of any other figure.
	// A difference may be nothing, and a 100-year loss may lie at a levee's top. No years would pin those down.
	// With 4, the small town's 100-year loss alone took most of the CPU time of its study.
	mostForOthers = 2
	// nilChance ends fast mode's rounds if no year has a loss, and the rare years have one less often. A share of nothing is never reached.
	nilChance = 1.0 / 50_000
)

// rounds decides how many years a precision takes. It goes only by the jobs' outputs, so a check can follow it.
type rounds struct {
	study      *study.Study // with the years of the latest round
	forAverage uint64       // the years with which the average first reached the precision
}

// next sets the years of another round, and reports whether there is any.
func (r *rounds) next(scenarios []Scenario) (more bool, err error) {
	s, baseline := r.study, &scenarios[0]
	figures := precisionOf(s.Precision, scenarios).Figures
	if !figures[0].Reached && (baseline.AverageAnnualLoss > 0 || baseline.rare.chanceOfLoss() >= nilChance) {
		needed := r.needed(figures[0])
		if 2*baseline.unseenError > baseline.StandardError { // more years will meet those floods, and then the error falls far faster
			needed = min(needed, mostGrowth*float64(s.Years))
		}
		if s.Years = r.toward(needed); s.Years/s.YearsPerShard > contract.MaxShards || s.Mode == sim.Full && s.Years > study.MostSolvedYears {
			return false, fmt.Errorf("a precision of %v takes about %.2g years, which are more than a job may have; raise precision, or in fast mode years_per_shard", s.Precision, needed)
		}
		return true, nil
	}
	if r.forAverage == 0 {
		r.forAverage = s.Years
	}
	most := min(mostForOthers*r.forAverage, contract.MaxShards*s.YearsPerShard)
	if s.Mode == sim.Full {
		most = min(most, study.MostSolvedYears)
	}
	most, years := most/s.YearsPerShard*s.YearsPerShard, s.Years
	for _, figure := range figures[1:] {
		if needed := r.needed(figure); !figure.Reached && needed <= float64(most) && (!figure.ranked || rankedYears(s) == s.Years) {
			years = max(years, min(r.toward(needed), most))
		}
	}
	more, s.Years = years > s.Years, years
	return more, nil
}

// needed returns about how many years a figure takes.
func (r *rounds) needed(figure PreciseFigure) float64 {
	times, years := figure.Margin/(r.study.Precision*max(figure.Value, -figure.Value)), float64(r.study.Years)
	if r.study.Mode == sim.Full {
		return years * portable.Pow(times, solvedPower)
	}
	return spareYears * years * times * times
}

// toward returns the years of the next round, in whole shards. They are of the numbers that
// are spread most evenly: 1, 2, 5, 10, … in fast mode, and 2, 3, 4, 6, 8, 12, … in full mode.
func (r *rounds) toward(needed float64) uint64 {
	s, digits, base := r.study, []uint64{1, 2, 5}, uint64(10)
	if s.Mode == sim.Full {
		digits, base, needed = []uint64{2, 3}, 2, min(needed, mostSolvedGrowth*float64(s.Years))
	}
	for power := uint64(1); ; power *= base {
		for _, digit := range digits {
			if years := digit * power; years > s.Years && float64(years) >= min(needed, 1e18) {
				return (years + s.YearsPerShard - 1) / s.YearsPerShard * s.YearsPerShard
			}
		}
	}
}

// preciseYears is the study with the years that its precision took, and each scenario's jobs. Without a precision, those are empty.
type preciseYears struct {
	study     *study.Study
	scenarios []simulation
}

// reachPrecision runs ever more years, until the figures are as precise as the study asks or would take too many.
// The scenarios join once the baseline's own figures are.
func (p planner) reachPrecision(ctx context.Context, bases []stage[basis]) (preciseYears, error) {
	r, years := rounds{study: new(*p.study)}, make([]simulation, len(bases))
	for joined := 1; p.study.Precision != 0; {
		found := make([]Scenario, joined)
		group, ctx := errgroup.WithContext(ctx)
		for i := range found {
			group.Go(func() error {
				b, err := bases[i]()
				if err == nil {
					years[i], err = p.with(r.study).runRound(ctx, p.study.Years, b, years[i])
				}
				if err == nil {
					found[i] = readYears(r.study, years[i].allYears())
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return preciseYears{}, err
		}
		addDifferences(r.study, found)
		more, err := r.next(found)
		if err != nil || !more && joined == len(bases) {
			return preciseYears{r.study, years}, err
		}
		if !more {
			joined = len(bases)
		}
	}
	return preciseYears{r.study, years}, nil
}

// runRound brings a scenario's years up to the study's. Full mode solves only the new ones.
func (p planner) runRound(ctx context.Context, firstRound uint64, b basis, last simulation) (simulation, error) {
	s, suffix := p.study, yearsSuffix
	if b.scenario.Name == study.Baseline || last.Years != nil {
		suffix = fmt.Sprint(suffix, s.Years)
	}
	if last.Years != nil {
		switch done := last.allYears(); {
		case done.years() == s.Years:
			return last, nil
		case s.Mode == sim.Full && sim.CountersPerWord(done.years()) == sim.CountersPerWord(s.Years): // or else the marks may differ
			last.Begun = done
		default:
			last.Begun, last.superseded = nil, slices.Concat(last.superseded, done)
		}
	}
	steps, before := p.stepsOfRound(firstRound, yearsJobs(last.Begun).years()), last
	group, ctx := errgroup.WithContext(ctx)
	for i := 1; i < len(steps); i++ { // whose floods need not wait for the step before
		group.Go(func() error {
			_, err := steps[i].solveYears(ctx, b, yearsSuffix, steps[i-1].study.Years, before)
			return err
		})
	}
	group.Go(func() (err error) {
		for _, step := range steps[:len(steps)-1] {
			if last, err = step.goOn(ctx, b, fmt.Sprint(yearsSuffix, step.study.Years), last); err != nil {
				return err
			}
			last.Begun = last.allYears()
		}
		last, err = p.runYears(ctx, b, suffix, last)
		return err
	})
	err := group.Wait()
	return last, err
}

// stepsOfRound returns a planner for each of a round's jobs, which go on from some years. Full mode cuts it wherever
// a round could have ended. Other buildings may give other rounds, and those then still have the same jobs of floods.
func (p planner) stepsOfRound(firstRound, done uint64) (steps []planner) {
	r := rounds{study: new(*p.study)}
	for r.study.Years = firstRound; p.study.Mode == sim.Full && r.study.Years < p.study.Years; r.study.Years = r.toward(0) {
		if years := r.study.Years; years > done && sim.CountersPerWord(years) == sim.CountersPerWord(p.study.Years) {
			steps = append(steps, p.with(new(*r.study)))
		}
	}
	return append(steps, p)
}
