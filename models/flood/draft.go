package flood

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// Draft is a study's rough losses. They have had none of its checks, and nothing can prove them.
type Draft struct {
	Name     string `json:"name"`
	Currency string `json:"currency"`
	Years    uint64 `json:"years"`
	// Floods is how many fast mode interpolated between. The standard errors leave out what so few do.
	Floods int `json:"floods,omitempty"`
	// Unchecked is as in Results, though a draft solves no observed flood.
	Unchecked []string `json:"unchecked,omitempty"`
	// Scenarios has another name than in Results, so that no script takes one for the other.
	Scenarios []DraftScenario `json:"draft_scenarios"`
}

// DraftScenario is the baseline, or one scenario.
type DraftScenario struct {
	Name              string  `json:"name"`
	AverageAnnualLoss float64 `json:"average_annual_loss"`
	StandardError     float64 `json:"standard_error"`
}

// draftPeriods are those of a draft's floods in fast mode. Full mode solves only the second, to see whether any building may stand in the water.
var draftPeriods = []float64{1.05, 2, 4, 10, 25, 100, 1000}

// RunDraft computes one in about a tenth of the study's time, keeping its job folders under dir.
func RunDraft(ctx context.Context, whole *study.Study, dir string, runner Runner) (*Draft, error) {
	plan := &Plan{Scenarios: make([]ScenarioJobs, len(whole.Scenarios))}
	s, err := planner{shortened(whole), dir, runner}.onCells(ctx, plan, subgrid.Untuned(whole.Subgrid))
	if err != nil {
		return nil, err
	}
	p, draft := planner{s, dir, runner}, &Draft{Name: s.Name, Currency: s.Currency, Years: s.Years, Unchecked: s.Unchecked, Scenarios: make([]DraftScenario, len(s.Scenarios))}
	group, ctx := errgroup.WithContext(ctx)
	prepare := p.prepareDraft(ctx, plan)
	for i := range s.Scenarios {
		group.Go(func() (err error) {
			scenario, jobs := &s.Scenarios[i], &plan.Scenarios[i]
			if err = prepare[i](); err != nil {
				return err
			}
			if jobs.Years, err = yearsJob(s, scenario, dir, "-years", jobs); err != nil {
				return err
			}
			if err = p.run(ctx, jobs.Years); err != nil {
				return err
			}
			found := readYears(s, jobs.allYears())
			draft.Scenarios[i] = DraftScenario{scenario.Name, found.AverageAnnualLoss, found.StandardError}
			return nil
		})
	}
	if err = group.Wait(); err == nil && s.Mode == sim.Fast {
		draft.Floods = len(floodsOf(plan.Scenarios[0].Flows))
	}
	return draft, err
}

// shortened returns a study with a draft's years.
func shortened(whole *study.Study) *study.Study {
	const (
		fastYears, fastShards = 10_000, 10
		share, mostSolved     = 12, 128
	)
	s := *whole
	switch {
	case s.Mode == sim.Fast:
		s.Years, s.YearsPerShard = fastYears, min(s.YearsPerShard, fastYears/fastShards)
		s.Years = min(whole.Years, s.Years) / s.YearsPerShard * s.YearsPerShard
	case s.Precision != 0:
		s.Years, s.YearsPerShard = mostSolved, 1
	default:
		s.Years, s.YearsPerShard = min(max(s.Years/share/chance.Replicates*chance.Replicates, fewestYears), mostSolved, s.Years), 1
	}
	s.Precision = 0
	return &s
}

// prepareDraft returns, for each scenario, a function that solves what its years need.
func (p planner) prepareDraft(ctx context.Context, plan *Plan) []func() error {
	scenarios, floods := p.study.Scenarios, shared{}
	prepare := slices.Repeat([]func() error{func() error { return nil }}, len(scenarios))
	if scenarios[0].Maps != nil {
		return prepare
	}
	if p.study.Mode == sim.Full {
		scenarios = scenarios[:1]
	}
	for i := range scenarios {
		scenario := &scenarios[i]
		_, key, _ := floodKeys(scenario)
		solve := floods.once(key, func() ([]*Job, error) {
			if p.study.Mode == sim.Full {
				common := slices.Index(sim.LikeliestPeriods(sim.Full), draftPeriods[1])
				return p.solveReferences(ctx, scenario.Name+"-maps", sim.Full, holding(scenario.Site), &scenario.Peaks, common, common+1)
			}
			return p.solveFlows(ctx, scenario.Name+"-flows", &scenario.Site, draftSizes(p.study, scenario))
		})
		prepare[i] = func() (err error) { plan.Scenarios[i].Flows, err = solve(); return err }
	}
	prepare[0] = sync.OnceValue(prepare[0])
	p.leavingOut(ctx, plan, prepare)
	return prepare
}

// draftSizes returns those of the draftPeriods in a scenario, as far as they rise. A GEV can put a river's common flows below zero.
func draftSizes(s *study.Study, scenario *study.Scenario) (sizes []float64) {
	for _, period := range draftPeriods {
		size, _ := s.SizeOfPeriod(period) // a study that solves floods has a distribution
		sizes = append(sizes, meanFactor(scenario)*max(size, s.Ladder.Size(0)))
	}
	return slices.Compact(sizes)
}
