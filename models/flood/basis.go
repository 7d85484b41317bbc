package flood

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A basis is all that a scenario's years rest on.
type basis struct {
	// scenario is on the solver's cells, and its portfolio lacks the buildings that are left out.
	scenario *study.Scenario
	// Flows has the even flood sizes, any extra ones, and any lower and higher ones that its flow_factor needs. Full mode has none.
	Flows []*Job
	// Only full mode has these: its likeliest reference floods, any others, and any years that were only a trial.
	likeliest, worst, tried []*Job
	water                   *solvedYears
}

// ladder returns the jobs whose floods rise from a yearly one to a very rare one. In each, all the peaks have one
// chance. Were the others at their medians, a sea that does the damage would go unseen: see journal/bugs/ladder-follows-one-peak.md.
func (b basis) ladder() []*Job { return slices.Concat(b.Flows, b.likeliest) }

// firstFloods are the stages that solve a scenario's floods before its years.
// In fast mode, even is the first of its flows jobs, and ladder all of them. In full mode both are its maps.
type firstFloods struct{ even, ladder, maps, worst stage[[]*Job] }

// floodKeys returns what decides each of those for a scenario. A job is read at one set of plots and levees, so those count too.
func floodKeys(scenario *study.Scenario) (flows, likeliest, worst contract.Hash) {
	flows = contract.HashOf(fmt.Append(append(sim.Encode(holding(scenario.Site)), sim.Encode((*sim.Plots)(&scenario.Site.Plots))...), scenario.HasLevees()))
	likeliest = contract.HashOf(slices.Concat(flows[:], sim.Encode(&scenario.Peaks)))
	return flows, likeliest, contract.HashOf(fmt.Append(likeliest[:], scenario.Site.Draws.Reaches))
}

// startFloods returns those of each scenario.
func (p planner) startFloods(ctx context.Context, group *errgroup.Group) (all []firstFloods) {
	even, extra, likeliest, worst, none := shared[[]*Job]{}, shared[[]*Job]{}, shared[[]*Job]{}, shared[[]*Job]{}, known[[]*Job](nil)
	for i := range p.study.Scenarios {
		scenario, own := &p.study.Scenarios[i], firstFloods{none, none, none, none}
		if scenario.Maps != nil {
			all = append(all, own)
			continue
		}
		flowsKey, likeliestKey, worstKey := floodKeys(scenario)
		own.maps = start(group, likeliest.once(likeliestKey, func() ([]*Job, error) { return p.solveLikeliest(ctx, scenario) }))
		if p.study.Mode == sim.Full {
			own.even, own.ladder = own.maps, own.maps
			own.worst = start(group, worst.once(worstKey, func() ([]*Job, error) { return p.solveWorst(ctx, scenario) }))
		} else {
			own.even = even.once(flowsKey, func() ([]*Job, error) { return p.solveEven(ctx, scenario) })
			ofSite := start(group, extra.once(flowsKey, func() ([]*Job, error) { return p.solveExtra(ctx, scenario, own.even) }))
			own.ladder = start(group, func() ([]*Job, error) { return p.completeLadder(ctx, scenario, own.even, ofSite) })
		}
		all = append(all, own)
	}
	return all
}

// startBases returns each scenario's. With trials, full mode may first try a few years.
func (p planner) startBases(ctx context.Context, group *errgroup.Group, floods []firstFloods, calm stage[calmDays], evidenced stage[evidence], trials bool) (bases []stage[basis]) {
	waters := p.shareYears(calm)
	for i, own := range floods {
		bases = append(bases, start(group, func() (b basis, err error) {
			ladder, unsolved := own.ladder()
			worst, unchecked := own.worst()
			days, unsorted := calm()
			_, contradicted := evidenced() // since the years may cost far more than all else
			if err = cmp.Or(unsolved, unchecked, unsorted, contradicted); err != nil {
				return b, err
			}
			b.scenario, b.water = days.leftOut.outOf(p.study.Scenarios[i]), waters[i].value()
			if p.study.Mode != sim.Full {
				b.Flows = ladder
			} else if b.likeliest, b.worst = ladder, worst; trials {
				b.tried, err = p.tryYears(ctx, b)
			}
			return b, err
		}))
	}
	return bases
}

func (p planner) solveLadder(ctx context.Context, label string, site *sim.Site, ladder sim.Ladder, levees ...study.Levee) ([]*Job, error) {
	file, inputs := flowsJob(site, ladder)
	file.levees = levees
	return p.runInParts(ctx, label, file, inputs)
}

func (p planner) solveFlows(ctx context.Context, label string, site *sim.Site, flows []float64, levees ...study.Levee) ([]*Job, error) {
	return p.solveLadder(ctx, label, site, sim.Ladder{Gauge: p.study.Ladder.Gauge, Rungs: len(flows), Chosen: flows}, levees...)
}

// solveEven runs the first flows job of a scenario's site, which others may share.
func (p planner) solveEven(ctx context.Context, scenario *study.Scenario) ([]*Job, error) {
	jobs, err := p.solveLadder(ctx, scenario.Name+"-flows", &scenario.Site, p.study.Ladder, scenario.Levees...)
	if err != nil {
		return nil, err
	}
	return jobs, checkLadder(p.study, scenario, jobs)
}

// solveExtra runs its second, if it has one.
func (p planner) solveExtra(ctx context.Context, scenario *study.Scenario, solving stage[[]*Job]) ([]*Job, error) {
	even, err := solving()
	if err != nil || p.study.ExtraSizes == 0 {
		return nil, err
	}
	return p.solveFlows(ctx, scenario.Name+"-extra", &scenario.Site, extraFlows(floodsOf(even), p.study.ExtraSizes), scenario.Levees...)
}

// completeLadder adds to a site's flows jobs what a scenario's flow_factor needs, and checks them as its years will use them.
func (p planner) completeLadder(ctx context.Context, scenario *study.Scenario, solvingEven, solvingExtra stage[[]*Job]) ([]*Job, error) {
	even, err := solvingEven()
	if err != nil {
		return nil, err
	}
	ladder, factor := &p.study.Ladder, scenario.Peaks.Factor
	var flows []float64
	if factor.Min < 1 {
		flows = flowsBeyond(floodsOf(even), ladder.Rungs, factor.Min)
	}
	if ladder.Highest == 0 && factor.Max > sim.Headroom {
		flows = append(flows, flowsBeyond(floodsOf(even), ladder.Rungs, factor.Max/sim.Headroom)...)
	}
	var beyond []*Job
	if len(flows) > 0 {
		if beyond, err = p.solveFlows(ctx, scenario.Name+"-beyond", &scenario.Site, flows, scenario.Levees...); err != nil {
			return nil, err
		}
	}
	extra, err := solvingExtra()
	jobs := slices.Concat(even, extra, beyond)
	if err == nil && (factor.Min != 1 || factor.Max != 1) {
		err = checkLadder(p.study, scenario, jobs)
	}
	if err != nil {
		return nil, err
	}
	return jobs, checkLaterLosses(p.study, scenario, jobs)
}
