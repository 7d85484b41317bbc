package flood

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
	if whole.OneMap {
		return nil, errors.New("one map needs no draft, since no flood is solved; run the study without --draft")
	}
	p := planner{shortened(whole), dir, runner}
	cells, err := p.onCells(subgrid.Untuned(whole.Subgrid), nil)
	if err != nil {
		return nil, err
	}
	s := cells.solved
	p, draft := p.with(s), &Draft{Name: s.Name, Currency: s.Currency, Years: s.Years, Unchecked: s.Unchecked, Scenarios: make([]DraftScenario, len(s.Scenarios))}
	group, ctx := errgroup.WithContext(ctx)
	ladders := p.startDraftFloods(ctx, group)
	sorted := func() (calmRows, error) { return p.sortByCalmDays(ctx, ladders[0]) }
	calm := start(group, func() (calmDays, error) { return p.findInTheWater(ctx, sorted, ladders[0]) })
	waters := p.shareYears(calm)
	for i, scenario := range s.Scenarios {
		group.Go(func() error {
			ladder, unsolved := ladders[i]()
			days, err := calm()
			if err = cmp.Or(unsolved, err); err != nil {
				return err
			}
			years, err := p.goOn(ctx, basis{scenario: days.leftOut.outOf(scenario), Flows: ladder, water: waters[i].value()}, yearsSuffix, simulation{})
			if err == nil {
				found := readYears(s, years.allYears())
				draft.Scenarios[i] = DraftScenario{scenario.Name, found.AverageAnnualLoss, found.StandardError}
			}
			return err
		})
	}
	if err = group.Wait(); err == nil && s.Mode == sim.Fast {
		draft.Floods = len(floodsOf(ladders[0].value()))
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

// startDraftFloods returns each scenario's ladder.
func (p planner) startDraftFloods(ctx context.Context, group *errgroup.Group) []stage[[]*Job] {
	scenarios, floods := p.study.Scenarios, shared[[]*Job]{}
	ladders := slices.Repeat([]stage[[]*Job]{known[[]*Job](nil)}, len(scenarios))
	if scenarios[0].Maps != nil {
		return ladders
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
		ladders[i] = start(group, solve)
	}
	return ladders
}

// draftSizes returns those of the draftPeriods in a scenario, as far as they rise. A GEV can put a river's common flows below zero.
func draftSizes(s *study.Study, scenario *study.Scenario) (sizes []float64) {
	for _, period := range draftPeriods {
		size, _ := s.SizeOfPeriod(period) // a study that solves floods has a distribution
		sizes = append(sizes, meanFactor(scenario)*max(size, s.Ladder.Size(0)))
	}
	return slices.Compact(sizes)
}
