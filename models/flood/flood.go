// Package flood runs a flood study as Tidepool jobs, and sums up their results.
//
//	study ─ flows jobs ─ depths ─ years job ─ Results ─ report
//
// Package study reads the analyst's files, and package report writes the answers.
// In between, each scenario has some jobs that solve a few dozen floods, unless it
// has flood maps, and then one for its years. Their kernel is built from sim, hydro, damage and chance.
package flood

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// Plan is a study's jobs.
type Plan struct {
	// Study has the number of years that reached its precision.
	Study     *study.Study
	Scenarios []ScenarioJobs
	// Records has a job for each gauge, or none unless the length of every record is known.
	Records []*Job
	// Pilots is the baseline's years jobs that fell short of the study's precision.
	Pilots []*Job
	// Cells is nil in a study of maps. Trials is the jobs that it was found from.
	Cells  *Cells
	Trials []*Job
}

// ScenarioJobs is one scenario's jobs. Scenarios share those that would be the same.
type ScenarioJobs struct {
	// Flows has the even flood sizes and then any extra ones. Full mode has only a few, which are checked before its years start.
	Flows []*Job
	// Maps solves the reference floods.
	Maps []*Job
	// Control is nil unless years draw more than a peak.
	Control *Job
	Years   *Job

	layout *subgrid.Layout
}

// Solved returns the jobs that come before the years.
func (s ScenarioJobs) Solved() []*Job {
	return slices.DeleteFunc(slices.Concat(s.Flows, s.Maps, []*Job{s.Control}), func(job *Job) bool { return job == nil })
}

// Run computes a study, keeping its job folders under dir.
func Run(ctx context.Context, s *study.Study, dir string, runner Runner) (*Results, error) {
	plan, err := planner{s, dir, runner}.plan(ctx, true)
	if err != nil {
		return nil, err
	}
	return summarise(plan.Study, plan), nil
}

// Prepare writes the study's job folders under dir. It must run the flows jobs for
// that, since the years jobs depend on their results.
func Prepare(ctx context.Context, s *study.Study, dir string, runner Runner) (*Plan, error) {
	return planner{s, dir, runner}.plan(ctx, false)
}

// A planner makes a study's jobs. They depend only on the study and on earlier jobs'
// outputs, never on which job ended first, so a check can make them all again.
type planner struct {
	study  *study.Study
	dir    string
	runner Runner
}

func (p planner) plan(ctx context.Context, runYears bool) (*Plan, error) {
	plan := &Plan{Study: p.study, Scenarios: make([]ScenarioJobs, len(p.study.Scenarios))}
	solved, err := p.chooseCells(ctx, plan)
	if err != nil {
		return nil, err
	}
	plan.Study = solved
	err = planner{solved, p.dir, p.runner}.planScenarios(ctx, plan, runYears)
	plan.Study = new(*plan.Study)
	plan.Study.Scenarios = p.study.Scenarios
	return plan, err
}

// planScenarios takes each through its jobs at its own pace. A job waits only for those whose outputs it reads.
func (p planner) planScenarios(ctx context.Context, plan *Plan, runYears bool) error {
	scenarios := p.study.Scenarios
	group, ctx := errgroup.WithContext(ctx)
	if plan.Cells != nil && runYears {
		group.Go(func() error { return p.estimateSplit(ctx, plan) })
	}
	group.Go(func() (err error) {
		plan.Records, err = p.doubtRecords(ctx)
		return err
	})
	floods, maps := shared{}, shared{}
	prepare := make([]func() error, len(scenarios))
	for i := range scenarios {
		scenario, jobs := &scenarios[i], &plan.Scenarios[i]
		site := contract.HashOf(sim.Encode(&scenario.Site))
		flows := floods.once(site, func() ([]*Job, error) { return p.solveFloods(ctx, scenario) })
		references := maps.once(p.referencesKey(site, scenario), func() ([]*Job, error) { return p.solveReferences(ctx, scenario) })
		if scenario.Maps != nil {
			prepare[i] = func() error { return nil }
			continue
		}
		prepare[i] = sync.OnceValue(func() error {
			var needed errgroup.Group
			forMaps := &needed
			if p.study.Mode == sim.Fast { // its years do not read them
				forMaps = group
			}
			needed.Go(func() (err error) { jobs.Flows, err = flows(); return err })
			forMaps.Go(func() (err error) { jobs.Maps, err = references(); return err })
			if scenario.Site.Draws.Any() {
				needed.Go(func() (err error) { jobs.Control, err = p.solveControl(ctx, scenario); return err })
			}
			return needed.Wait()
		})
	}
	findYears := sync.OnceValue(func() error { return p.reachPrecision(ctx, plan, prepare[0]) })
	for i := range scenarios {
		group.Go(func() (err error) {
			jobs := &plan.Scenarios[i]
			if err = prepare[i](); err != nil {
				return err
			}
			if err = findYears(); err != nil || jobs.Years != nil {
				return err
			}
			if jobs.Years, err = yearsJob(plan.Study, &scenarios[i], p.dir, "-years", jobs); err != nil || !runYears {
				return err
			}
			return p.run(ctx, jobs.Years)
		})
	}
	return group.Wait()
}

// shared runs jobs once for all the scenarios that have the same inputs. The first of those gives them their label.
type shared map[contract.Hash]func() ([]*Job, error)

func (s shared) once(inputs contract.Hash, run func() ([]*Job, error)) func() ([]*Job, error) {
	if s[inputs] == nil {
		s[inputs] = sync.OnceValues(run)
	}
	return s[inputs]
}

func (p planner) referencesKey(site contract.Hash, scenario *study.Scenario) contract.Hash {
	inputs := slices.Concat(site[:], sim.Encode(&scenario.Peaks))
	if p.study.Mode == sim.Full {
		inputs = append(inputs, sim.Encode(&scenario.Portfolio)...)
	}
	return contract.HashOf(inputs)
}

// solveFloods runs a scenario's flows jobs.
func (p planner) solveFloods(ctx context.Context, scenario *study.Scenario) (jobs []*Job, err error) {
	solve := func(suffix string, ladder sim.Ladder) ([]*Job, error) {
		file, inputs := flowsJob(&scenario.Site, ladder)
		return p.runInParts(ctx, scenario.Name+suffix, file, inputs)
	}
	if jobs, err = solve("-flows", p.study.Ladder); err != nil {
		return nil, err
	}
	if err = checkFloods(p.study, jobs); err != nil {
		return nil, fmt.Errorf("%s: %w", scenario.Name, err)
	}
	if p.study.ExtraSizes == 0 {
		return jobs, nil
	}
	flows := extraFlows(floodsOf(jobs), p.study.ExtraSizes)
	extra, err := solve("-extra", sim.Ladder{Rungs: len(flows), Chosen: flows})
	return append(jobs, extra...), err
}

func (p planner) run(ctx context.Context, job *Job) error {
	if err := p.runner.Run(ctx, job); err != nil {
		return fmt.Errorf("%s: %w", job.Label, err)
	}
	return nil
}

func (p planner) writeAndRun(ctx context.Context, label string, file jobFile, inputs map[string][]byte) (*Job, error) {
	job, err := writeJob(p.study, p.dir, label, file, inputs)
	if err != nil {
		return nil, err
	}
	return job, p.run(ctx, job)
}
