// Package flood runs a flood study as Tidepool jobs, and sums up their results.
//
//	study ─ flows jobs ─ depths ─ years job ─ Results ─ report
//
// Package study reads the analyst's files, and package report writes the answers.
// In between, each scenario is three jobs in fast mode, two in full mode, and one if
// it has flood maps. Their kernel is built from sim, hydro, damage and chance.
package flood

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Plan is a study's jobs: one entry for each scenario.
type Plan struct {
	// Flows has the even flood sizes and then any extra ones. Full mode has only a few, which are
	// checked before its years start. Scenarios on one terrain share their jobs.
	Flows [][]*Job
	Years []*Job
	// Record is the study's one record job, or nil if the length of the gauge's record is unknown.
	Record *Job
	// Pilots is the baseline's years jobs that fell short of the study's precision.
	Pilots []*Job
	// Study has the number of years that reached it.
	Study *study.Study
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

// plan takes each scenario through its jobs at its own pace.
func (p planner) plan(ctx context.Context, runYears bool) (*Plan, error) {
	scenarios := p.study.Scenarios
	plan := &Plan{Study: p.study, Flows: make([][]*Job, len(scenarios)), Years: make([]*Job, len(scenarios))}
	group, ctx := errgroup.WithContext(ctx)
	bySite, floods := map[contract.Hash]func() ([]*Job, error){}, make([]func() ([]*Job, error), len(scenarios))
	for i := range scenarios {
		site := contract.HashOf(sim.Encode(&scenarios[i].Site))
		if bySite[site] == nil { // the first scenario on a site gives its floods their label
			bySite[site] = sync.OnceValues(func() ([]*Job, error) { return p.solveFloods(ctx, &scenarios[i]) })
		}
		floods[i] = bySite[site]
	}
	if p.study.Ladder.Gauge.RecordYears() > 0 {
		group.Go(func() (err error) {
			// It ends long before the years. Started at once, it would compile the kernel beside the first floods.
			if _, err = floods[0](); err != nil {
				return err
			}
			if plan.Record, err = recordJob(p.study, p.dir); err != nil {
				return err
			}
			return p.run(ctx, plan.Record)
		})
	}
	findYears := sync.OnceValue(func() error { return p.reachPrecision(ctx, plan, floods[0]) })
	for i := range scenarios {
		group.Go(func() (err error) {
			if plan.Flows[i], err = floods[i](); err != nil {
				return err
			}
			if err = findYears(); err != nil || plan.Years[i] != nil {
				return err
			}
			if plan.Years[i], err = yearsJob(plan.Study, &scenarios[i], p.dir, "-years", floodsOf(plan.Flows[i])); err != nil || !runYears {
				return err
			}
			return p.run(ctx, plan.Years[i])
		})
	}
	return plan, group.Wait()
}

// solveFloods runs a scenario's flows jobs.
func (p planner) solveFloods(ctx context.Context, scenario *study.Scenario) (jobs []*Job, err error) {
	if scenario.Maps != nil {
		return nil, nil
	}
	solve := func(suffix string, ladder sim.Ladder) error {
		job, err := flowsJob(p.study, p.dir, scenario, suffix, ladder)
		if err != nil {
			return err
		}
		jobs = append(jobs, job)
		return p.run(ctx, job)
	}
	if err = solve("-flows", p.study.Ladder); err != nil {
		return nil, err
	}
	if err = checkFloods(p.study, jobs[0]); err != nil {
		return nil, fmt.Errorf("%s: %w", scenario.Name, err)
	}
	if p.study.ExtraSizes == 0 {
		return jobs, nil
	}
	flows := extraFlows(floodsOf(jobs), p.study.ExtraSizes)
	err = solve("-extra", sim.Ladder{Rungs: len(flows), Chosen: flows})
	return jobs, err
}

func (p planner) run(ctx context.Context, job *Job) error {
	if err := p.runner.Run(ctx, job); err != nil {
		return fmt.Errorf("%s: %w", job.Label, err)
	}
	return nil
}
