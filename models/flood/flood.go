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

	"golang.org/x/sync/errgroup"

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

	inDoubt []int // the rows of the buildings that are priced, though a calm day may wet them
}

// ScenarioJobs is the values of one scenario's stages. Scenarios share the jobs that would be the same.
type ScenarioJobs struct {
	measuredTerrain
	basis
	simulation
	checks
	// Maps solves the likeliest reference floods.
	Maps []*Job

	layout *subgrid.Layout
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

// plan starts the stages. Each waits only for those whose values it reads, so most studies have three rounds of floods at most:
//
//	cells ─┬─ even floods ─┬─ extra floods ─┬─ bases ─ years
//	       │               └─ calm days ────┘
//	       ├─ observed floods
//	       └─ floods on finer cells ─ two steps toward a levee's topping
//
// Unless the study is run whole, it has no checks and its last years are only written. See journal/flood-waits.md.
func (p planner) plan(outer context.Context, whole bool) (*Plan, error) {
	group, ctx := errgroup.WithContext(outer)
	records := start(group, func() ([]*Job, error) { return p.doubtRecords(ctx) })
	cells, err := start(group, func() (*laidCells, error) { return p.layCells(ctx) })()
	if err != nil {
		return nil, group.Wait()
	}
	solver := p.with(cells.solved)
	// A study that contradicts its evidence may fail in other ways too. So those do not end this stage, and its error comes first.
	evidenced := start(group, func() (evidence, error) { return solver.calibrate(outer, cells) })
	measured := solver.startMeasuring(ctx, group, cells)
	floods := solver.startFloods(ctx, group)
	sorted := start(group, func() (calmRows, error) { return solver.sortByCalmDays(ctx, floods[0].even) })
	calm := start(group, func() (calmDays, error) { return solver.findInTheWater(ctx, sorted, floods[0].ladder) })
	bases := solver.startBases(ctx, group, floods, calm, evidenced, whole)
	precise := start(group, func() (preciseYears, error) { return solver.reachPrecision(ctx, bases) })
	years := solver.startYears(ctx, group, bases, precise, whole)
	checked := slices.Repeat([]stage[checks]{known(checks{})}, len(years))
	if whole {
		checked = solver.startChecks(ctx, group, cells, checkedStages{records, floods, sorted, years})
	}
	err = group.Wait()
	shown, refusal := evidenced()
	if err = cmp.Or(refusal, err); err != nil {
		return nil, err
	}
	days := calm.value()
	plan := &Plan{
		Study: new(*p.study), Records: records.value(), Cells: cells.size, Trials: slices.Concat(cells.pilots, shown.jobs, days.jobs),
		LeftOut: days.leftOut, Calibration: shown.found, inDoubt: days.inDoubt,
	}
	plan.Study.Years = precise.value().study.Years
	for i, layout := range cells.layouts {
		plan.Scenarios = append(plan.Scenarios, ScenarioJobs{measured[i].value(), bases[i].value(), years[i].value(), checked[i].value(), floods[i].maps.value(), layout})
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
