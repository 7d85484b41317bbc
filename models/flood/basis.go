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

// firstFloods are the stages that solve a scenario's floods before its years. The ladder is its flows, or in full mode its maps.
type firstFloods struct{ ladder, maps, worst stage[[]*Job] }

// floodKeys returns what decides each of those for a scenario. A job is read at one set of plots, so those count too.
func floodKeys(scenario *study.Scenario) (flows, likeliest, worst contract.Hash) {
	flows = contract.HashOf(append(sim.Encode(holding(scenario.Site)), sim.Encode((*sim.Plots)(&scenario.Site.Plots))...))
	likeliest = contract.HashOf(slices.Concat(flows[:], sim.Encode(&scenario.Peaks)))
	return flows, likeliest, contract.HashOf(fmt.Append(likeliest[:], scenario.Site.Draws.Reaches))
}

// startFloods returns those of each scenario.
func (p planner) startFloods(ctx context.Context, group *errgroup.Group) (all []firstFloods) {
	flows, likeliest, worst, none := shared[[]*Job]{}, shared[[]*Job]{}, shared[[]*Job]{}, known[[]*Job](nil)
	for i := range p.study.Scenarios {
		scenario, own := &p.study.Scenarios[i], firstFloods{none, none, none}
		if scenario.Maps != nil {
			all = append(all, own)
			continue
		}
		flowsKey, likeliestKey, worstKey := floodKeys(scenario)
		own.maps = start(group, likeliest.once(likeliestKey, func() ([]*Job, error) { return p.solveLikeliest(ctx, scenario) }))
		if p.study.Mode == sim.Full {
			own.ladder, own.worst = own.maps, start(group, worst.once(worstKey, func() ([]*Job, error) { return p.solveWorst(ctx, scenario) }))
		} else {
			ofSite := flows.once(flowsKey, func() ([]*Job, error) { return p.solveFloods(ctx, scenario) })
			own.ladder = start(group, func() ([]*Job, error) {
				jobs, err := ofSite()
				if err != nil {
					return nil, err
				}
				return p.adaptFloods(ctx, scenario, jobs)
			})
		}
		all = append(all, own)
	}
	return all
}

// startBases returns each scenario's. With trials, full mode may first try a few years.
func (p planner) startBases(ctx context.Context, group *errgroup.Group, floods []firstFloods, calm stage[calmDays], trials bool) (bases []stage[basis]) {
	waters := p.shareYears(calm)
	for i, own := range floods {
		bases = append(bases, start(group, func() (b basis, err error) {
			ladder, unsolved := own.ladder()
			worst, unchecked := own.worst()
			days, unsorted := calm()
			if err = cmp.Or(unsolved, unchecked, unsorted); err != nil {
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

func (p planner) solveLadder(ctx context.Context, label string, site *sim.Site, ladder sim.Ladder) ([]*Job, error) {
	file, inputs := flowsJob(site, ladder)
	return p.runInParts(ctx, label, file, inputs)
}

func (p planner) solveFlows(ctx context.Context, label string, site *sim.Site, flows []float64) ([]*Job, error) {
	return p.solveLadder(ctx, label, site, sim.Ladder{Gauge: p.study.Ladder.Gauge, Rungs: len(flows), Chosen: flows})
}

// solveFloods runs the flows jobs of a scenario's site, which others may share.
func (p planner) solveFloods(ctx context.Context, scenario *study.Scenario) ([]*Job, error) {
	jobs, err := p.solveLadder(ctx, scenario.Name+"-flows", &scenario.Site, p.study.Ladder)
	if err != nil {
		return nil, err
	}
	if err = checkLadder(p.study, scenario, jobs); err != nil || p.study.ExtraSizes == 0 {
		return jobs, err
	}
	flows := extraFlows(floodsOf(jobs), p.study.ExtraSizes)
	extra, err := p.solveFlows(ctx, scenario.Name+"-extra", &scenario.Site, flows)
	return append(jobs, extra...), err
}

// adaptFloods adds to a site's flows jobs what a scenario's flow_factor needs, and checks them as its years will use them.
func (p planner) adaptFloods(ctx context.Context, scenario *study.Scenario, jobs []*Job) ([]*Job, error) {
	ladder, factor := &p.study.Ladder, scenario.Peaks.Factor
	if factor.Min == 1 && factor.Max == 1 {
		return jobs, checkLaterLosses(p.study, scenario, jobs)
	}
	var flows []float64
	if factor.Min < 1 {
		flows = flowsBeyond(floodsOf(jobs), ladder.Rungs, factor.Min)
	}
	if ladder.Highest == 0 && factor.Max > sim.Headroom {
		flows = append(flows, flowsBeyond(floodsOf(jobs), ladder.Rungs, factor.Max/sim.Headroom)...)
	}
	if len(flows) > 0 {
		beyond, err := p.solveFlows(ctx, scenario.Name+"-beyond", &scenario.Site, flows)
		if err != nil {
			return nil, err
		}
		jobs = slices.Concat(jobs, beyond)
	}
	return jobs, cmp.Or(checkLadder(p.study, scenario, jobs), checkLaterLosses(p.study, scenario, jobs))
}
