// Package flood runs a flood study as Tidepool jobs, and sums up their results.
//
//	study ─ flows jobs ─ depths ─ years job ─ Results ─ report
//
// Package study reads the analyst's files, and package report writes the answers.
// In between, each scenario is three jobs in fast mode and one in full mode. Their
// kernel is built from sim, hydro, damage and chance.
package flood

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Plan is a study's jobs: one entry for each scenario.
type Plan struct {
	// Flows has the even flood sizes and then any extra ones, or nothing in full
	// mode. Scenarios on one terrain share their jobs.
	Flows [][]*Job
	Years []*Job
}

// Prepare writes the study's job folders under dir. In fast mode it must run the
// flows jobs for that, since their results are inputs of the years jobs.
func Prepare(ctx context.Context, s *study.Study, dir string, runner Runner) (*Plan, error) {
	plan := &Plan{Flows: make([][]*Job, len(s.Scenarios))}
	even := func(i int) (*Job, error) { return flowsJob(s, dir, &s.Scenarios[i], "-flows", s.Ladder) }
	extra := func(i int) (*Job, error) {
		flows := extraFlows(floodsOf(plan.Flows[i]), s.ExtraSizes)
		return flowsJob(s, dir, &s.Scenarios[i], "-extra", sim.Ladder{Rungs: len(flows), Chosen: flows})
	}
	var rounds []func(int) (*Job, error)
	if s.Mode == sim.Fast {
		if rounds = append(rounds, even); s.ExtraSizes > 0 {
			rounds = append(rounds, extra)
		}
	}
	for _, round := range rounds {
		if err := plan.solveFlows(ctx, runner, round); err != nil {
			return nil, err
		}
	}
	for i := range s.Scenarios {
		job, err := yearsJob(s, &s.Scenarios[i], dir, floodsOf(plan.Flows[i]))
		if err != nil {
			return nil, err
		}
		plan.Years = append(plan.Years, job)
	}
	return plan, nil
}

// solveFlows adds a job to each scenario, and runs those that differ.
func (p *Plan) solveFlows(ctx context.Context, runner Runner, jobOf func(scenario int) (*Job, error)) error {
	var distinct []*Job
	for i := range p.Flows {
		job, err := jobOf(i)
		if err != nil {
			return err
		}
		same := slices.IndexFunc(distinct, func(other *Job) bool { return other.File.Contract.Hash() == job.File.Contract.Hash() })
		if same < 0 {
			same, distinct = len(distinct), append(distinct, job)
		} else if err := os.RemoveAll(filepath.Dir(job.Path)); err != nil {
			return err
		}
		p.Flows[i] = append(p.Flows[i], distinct[same])
	}
	return runner.Run(ctx, distinct)
}

// Run computes a study, keeping its job folders under dir.
func Run(ctx context.Context, s *study.Study, dir string, runner Runner) (*Results, error) {
	plan, err := Prepare(ctx, s, dir, runner)
	if err != nil {
		return nil, err
	}
	if err := runner.Run(ctx, plan.Years); err != nil {
		return nil, err
	}
	return summarise(s, plan), nil
}
