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
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/study"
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

	inDoubt []int // the rows of the buildings that are priced, though a calm day may wet them
}

// ScenarioJobs is the values of one scenario's stages. Scenarios share the jobs that would be the same.
type ScenarioJobs struct {
	laidTerrain
	basis
	simulation
	checks
	// Maps solves the likeliest reference floods.
	Maps []*Job
}

// Solved returns the jobs that simulate no years, but for those of the levees' check.
func (s *ScenarioJobs) Solved() []*Job {
	jobs := slices.Concat(s.Trials, s.compared, s.Flows, s.Maps, s.worst)
	for _, reach := range s.alone {
		jobs = append(jobs, reach.jobs...)
	}
	for _, past := range s.pastFit {
		jobs = append(jobs, past.floods...)
	}
	return jobs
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

// with returns a planner for another form of the study.
func (p planner) with(s *study.Study) planner {
	p.study = s
	return p
}

// plan starts the stages, of which each waits only for those on its left:
//
//	cells ─ floods ─ calm days ─ bases ─ years ─┐
//	records ────────────────────────────────────┴─ checks
//
// Each check waits for as few of those as it can. Unless the study is run whole, it has no checks and its last years are only written.
func (p planner) plan(ctx context.Context, whole bool) (*Plan, error) {
	cells, err := p.layCells(ctx)
	if err != nil {
		return nil, err
	}
	evidence, err := p.calibrate(ctx, cells)
	if err != nil {
		return nil, err
	}
	p = p.with(cells.solved)
	group, ctx := errgroup.WithContext(ctx)
	records := start(group, func() ([]*Job, error) { return p.doubtRecords(ctx) })
	floods := p.startFloods(ctx, group)
	calm := start(group, func() (calmDays, error) { return p.findInTheWater(ctx, floods[0].ladder) })
	bases := p.startBases(ctx, group, floods, calm, whole)
	precise := start(group, func() (preciseYears, error) { return p.reachPrecision(ctx, bases) })
	years := p.startYears(ctx, group, bases, precise, whole)
	checked := slices.Repeat([]stage[checks]{known(checks{})}, len(years))
	if whole {
		checked = p.startChecks(ctx, group, cells, records, bases, years)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	plan := &Plan{
		Study: new(*cells.asRead), Records: records.value(), Cells: cells.size, Trials: slices.Concat(cells.pilots, evidence.jobs, calm.value().jobs),
		LeftOut: calm.value().leftOut, Calibration: evidence.found, inDoubt: calm.value().inDoubt,
	}
	plan.Study.Years = precise.value().study.Years
	for i, terrain := range cells.terrains {
		plan.Scenarios = append(plan.Scenarios, ScenarioJobs{terrain, bases[i].value(), years[i].value(), checked[i].value(), floods[i].maps.value()})
	}
	return plan, nil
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
