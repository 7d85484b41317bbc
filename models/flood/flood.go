// Package flood runs a flood study as Tidepool jobs, and sums up their results.
//
//	study ─ flows job ─ depths ─ years job ─ Results ─ report
//
// Package study reads the analyst's files, and package report writes the answers.
// In between, each scenario is two jobs in fast mode and one in full mode. Their
// kernel is built from sim, hydro, damage and chance.
package flood

import (
	"context"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Plan is a study's jobs: one entry for each scenario.
type Plan struct {
	// Flows is empty in full mode. Scenarios on one terrain share a job.
	Flows []*Job
	Years []*Job
}

// Prepare writes the study's job folders under dir. In fast mode it must run the
// flows jobs for that, since their results are inputs of the years jobs.
func Prepare(ctx context.Context, s *study.Study, dir string, runner Runner) (*Plan, error) {
	plan := new(Plan)
	if s.Mode == sim.Fast {
		if err := plan.solveFlows(ctx, s, dir, runner); err != nil {
			return nil, err
		}
	}
	for i := range s.Scenarios {
		var depths []byte
		if s.Mode == sim.Fast {
			depths = tableBytes(plan.Flows[i].Result.Outputs[sim.DepthsOutput])
		}
		job, err := yearsJob(s, &s.Scenarios[i], dir, depths)
		if err != nil {
			return nil, err
		}
		plan.Years = append(plan.Years, job)
	}
	return plan, nil
}

func (p *Plan) solveFlows(ctx context.Context, s *study.Study, dir string, runner Runner) error {
	var distinct []*Job
	for i := range s.Scenarios {
		job, err := flowsJob(s, &s.Scenarios[i], dir)
		if err != nil {
			return err
		}
		same := slices.IndexFunc(distinct, func(other *Job) bool { return other.File.Contract.Hash() == job.File.Contract.Hash() })
		if same < 0 {
			same, distinct = len(distinct), append(distinct, job)
		} else if err := os.RemoveAll(filepath.Dir(job.Path)); err != nil {
			return err
		}
		p.Flows = append(p.Flows, distinct[same])
	}
	return runner.Run(ctx, distinct)
}

// tableBytes returns an f64 output as its shards wrote it.
func tableBytes(t reduce.Table) []byte {
	data := make([]byte, 0, 8*t.Rows()*t.Length())
	for row := range t.Rows() {
		for _, value := range t.Floats(row) {
			data = binary.LittleEndian.AppendUint64(data, math.Float64bits(value))
		}
	}
	return data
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
