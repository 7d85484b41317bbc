// Package flood runs a flood study as Tidepool jobs, and sums up their results.
//
//	study ─ flows jobs ─ depths ─ years job ─ Results ─ report
//
// Package study reads the analyst's files, and package report writes the answers.
// In between, each scenario has some jobs that solve a few dozen floods, unless it
// has flood maps, and then one for its years. Their kernel is built from sim, hydro, damage and chance.
package flood

import (
	"cmp"
	"context"
	"errors"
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
	// Cells is nil in a study of maps. Trials is the jobs that it and LeftOut were found from.
	Cells  *Cells
	Trials []*Job
	// LeftOut is nil if every building is priced.
	LeftOut *LeftOut
	// Calibration is nil if the study has no evidence. Its jobs are among the Trials.
	Calibration *Calibration

	inDoubt []int             // the rows of the buildings that are priced, though a calm day may wet them
	asRead  *study.Study      // with its sites on the terrain's cells
	walls   map[int]wallTrial // by scenario
}

// ScenarioJobs is one scenario's jobs. Scenarios share those that would be the same. Several goroutines fill its fields, so it must not be copied meanwhile.
type ScenarioJobs struct {
	// Trials measures the error of a sub-grid, on a terrain that is not the baseline's.
	Trials []*Job
	// Flows has the even flood sizes, any extra ones, and any lower and higher ones that its flow_factor needs. Full mode has none.
	Flows []*Job
	// Maps solves the likeliest reference floods, and Worst any others.
	Maps, Worst []*Job
	// Years has the last of the years. Begun has any before those: the earlier rounds of a precision in full mode.
	Begun []*Job
	Years *Job

	layout  *subgrid.Layout
	subgrid *subgrid.Choice
	// compared is the two jobs of a [comparison], or nothing if there are no finer cells. alone has those of the costliest reaches.
	compared []*Job
	alone    []comparedReach
	pastFit  []pastFit
	// superseded is the years jobs that were only a trial, or fell short of a precision, or whose marks were too low. deeper has the references that those asked for.
	superseded []*Job
	deeper     []sim.Map
}

// Solved returns the jobs that simulate no years.
func (s *ScenarioJobs) Solved() []*Job {
	jobs := slices.Concat(s.Trials, s.compared, s.Flows, s.Maps, s.Worst)
	for _, reach := range s.alone {
		jobs = append(jobs, reach.jobs...)
	}
	for _, past := range s.pastFit {
		jobs = append(jobs, past.floods...)
	}
	return jobs
}

// ladder returns the jobs whose floods rise from a yearly one to a very rare one. In each, all the peaks have one
// chance. Were the others at their medians, a sea that does the damage would go unseen: see journal/bugs/ladder-follows-one-peak.md.
func (s *ScenarioJobs) ladder() []*Job {
	if len(s.Flows) > 0 {
		return s.Flows
	}
	return s.Maps
}

// Run computes a study, keeping its job folders under dir.
func Run(ctx context.Context, s *study.Study, dir string, runner Runner) (*Results, error) {
	plan, err := planner{s, dir, runner}.plan(ctx, true)
	if err != nil {
		return nil, err
	}
	results := summarise(plan.Study, plan)
	results.Calibration, results.Unchecked = plan.Calibration, s.Unchecked
	if plan.Calibration.leavesUnchecked(s) {
		results.Unchecked = append([]string{study.UncheckedHeights}, s.Unchecked...)
	}
	results.addWhatIsNotPriced(plan)
	return results, nil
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
	plan := &Plan{Study: p.study, asRead: p.study, Scenarios: make([]ScenarioJobs, len(p.study.Scenarios))}
	solved, err := p.layCells(ctx, plan)
	if err == nil {
		err = p.calibrate(ctx, plan, solved)
	}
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
	group.Go(func() (err error) {
		if plan.Records, err = p.doubtRecords(ctx); err != nil || !runYears {
			return err
		}
		return p.solvePastFits(ctx, plan)
	})
	floods := sharedFloods{shared{}, shared{}, shared{}}
	prepare, mapped := make([]func() error, len(scenarios)), make([]func() error, len(scenarios))
	for i := range scenarios {
		prepare[i], mapped[i] = floods.plan(ctx, p, &scenarios[i], &plan.Scenarios[i])
		group.Go(mapped[i])
	}
	p.leavingOut(ctx, plan, prepare)
	compare := make([]comparer, len(scenarios))
	if plan.Cells != nil && runYears {
		p.tryingYears(ctx, plan, prepare)
		compare = p.comparers(ctx, plan, prepare)
		for i := range scenarios {
			if solve := compare[i][everyReach]; solve != nil {
				group.Go(func() (err error) { plan.Scenarios[i].compared, err = solve(); return err })
			}
		}
		group.Go(func() error { return p.checkWalls(ctx, plan, prepare) })
	}
	findYears := sync.OnceValue(func() error { return p.reachPrecision(ctx, plan, prepare) })
	for i := range scenarios {
		group.Go(func() (err error) {
			jobs := &plan.Scenarios[i]
			if err = prepare[i](); err != nil {
				return err
			}
			if err = findYears(); err != nil {
				return err
			}
			if err = (planner{plan.Study, p.dir, p.runner}).planYears(ctx, &scenarios[i], jobs, runYears); err != nil {
				return err
			}
			return compare[i].costliestReaches(jobs)
		})
	}
	return group.Wait()
}

// planYears writes a scenario's years job, unless a precision has left one, and perhaps runs it.
func (p planner) planYears(ctx context.Context, scenario *study.Scenario, jobs *ScenarioJobs, run bool) (err error) {
	if jobs.Years == nil {
		if jobs.Years, err = yearsJob(p.study, scenario, p.dir, "-years", jobs); err == nil && run {
			err = p.runYears(ctx, scenario, jobs)
		}
	}
	if err != nil || !run {
		return err
	}
	return p.coverDepths(ctx, scenario, jobs)
}

// shared runs jobs once for all the scenarios that have the same inputs. The first of those gives them their label.
type shared map[contract.Hash]func() ([]*Job, error)

func (s shared) once(inputs contract.Hash, run func() ([]*Job, error)) func() ([]*Job, error) {
	if s[inputs] == nil {
		s[inputs] = sync.OnceValues(run)
	}
	return s[inputs]
}

// sharedFloods has each kind of job that comes before the years.
type sharedFloods struct{ flows, likeliest, worst shared }

// floodKeys returns what decides each of those for a scenario.
func floodKeys(scenario *study.Scenario) (flows, likeliest, worst contract.Hash) {
	flows = contract.HashOf(sim.Encode(holding(scenario.Site)))
	likeliest = contract.HashOf(slices.Concat(flows[:], sim.Encode(&scenario.Peaks)))
	return flows, likeliest, contract.HashOf(fmt.Append(likeliest[:], scenario.Site.Draws.Reaches))
}

// plan returns two functions, which each do their work once: one solves what a scenario's years need, and one its Maps.
func (s sharedFloods) plan(ctx context.Context, p planner, scenario *study.Scenario, jobs *ScenarioJobs) (prepare, mapped func() error) {
	if scenario.Maps != nil {
		nothing := func() error { return nil }
		return nothing, nothing
	}
	flowsKey, likeliestKey, worstKey := floodKeys(scenario)
	likeliest := s.likeliest.once(likeliestKey, func() ([]*Job, error) { return p.solveLikeliest(ctx, scenario) })
	mapped = sync.OnceValue(func() (err error) { jobs.Maps, err = likeliest(); return err })
	if p.study.Mode == sim.Full {
		worst := s.worst.once(worstKey, func() ([]*Job, error) { return p.solveWorst(ctx, scenario) })
		return sync.OnceValue(func() (err error) { jobs.Worst, err = worst(); return cmp.Or(mapped(), err) }), mapped
	}
	flows := s.flows.once(flowsKey, func() ([]*Job, error) { return p.solveFloods(ctx, scenario) })
	return sync.OnceValue(func() (err error) {
		if jobs.Flows, err = flows(); err == nil {
			jobs.Flows, err = p.adaptFloods(ctx, scenario, jobs.Flows)
		}
		return err
	}), mapped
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

// runYears runs a scenario's last years job, and checks any floods that its years solved.
func (p planner) runYears(ctx context.Context, scenario *study.Scenario, jobs *ScenarioJobs) error {
	if err := p.run(ctx, jobs.Years); err != nil || p.study.Mode != sim.Full {
		return err
	}
	return checkYears(p.study, scenario, jobs.allYears(), 1)
}

func (p planner) run(ctx context.Context, job *Job) error {
	if err := p.runner.Run(ctx, job); err != nil {
		return fmt.Errorf("%s: %w", job.Label, err)
	}
	if err := job.CheckRows(); err != nil {
		wrong := fmt.Errorf("%s: its result is wrong, since %w; run the study again to compute it afresh, and tell the operator of any pool that sealed it", job.Label, err)
		return errors.Join(wrong, forget(job.note(localNote)))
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
