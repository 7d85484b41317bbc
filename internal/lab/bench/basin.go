package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/basin"
	"github.com/tidepool-compute/tidepool/models/flood/proof"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Basin is a flood study in which every year is solved, on agents that compute flat out.
type Basin struct {
	Town  basin.Town
	Fleet fleet.Profile
	// ShardsPerSecond is what `tidepool run` does of the years job, on all the fleet's machines together. Zero measures this machine.
	ShardsPerSecond float64
	// Percent is how much of the export is computed again.
	Percent float64
}

// NewBasin returns the run for this machine's cores.
func NewBasin() Basin {
	const yearsPerCore = 250 // of which about 200 need a flood
	b := Basin{Town: basin.Large(), Fleet: fleet.Profile{Agents: max(runtime.GOMAXPROCS(0), 3), Seed: 1}, Percent: 100}
	b.Town.Years = yearsPerCore * b.Fleet.Agents
	return b
}

// Run measures the study on a new pool, and verifies its export.
func (b Basin) Run(ctx context.Context, setup Setup) (Result, error) {
	rig, err := Start(ctx, setup, b.Fleet)
	if err != nil {
		return Result{}, err
	}
	defer rig.Stop()
	s, err := rig.runStudy(ctx, b.Town)
	if err != nil {
		return Result{}, err
	}
	rig.StopFleet() // what follows wants the cores
	years, found := s.years.Result, &s.results.Scenarios[0]
	if b.ShardsPerSecond == 0 {
		if b.ShardsPerSecond, err = shardsPerSecond(ctx, s.years); err != nil {
			return Result{}, err
		}
	}
	run := Run{
		Name: "years", Job: years.ID, State: years.State, ResultHash: years.ResultHash, WallSeconds: s.sealed.Sub(s.submitted).Seconds(),
		TailSeconds: s.sealed.Sub(s.nearlyDone).Seconds(), IdealSeconds: float64(years.Shards) / b.ShardsPerSecond, RunsPerShard: float64(years.Runs) / float64(years.Shards),
	}
	run.Stretch = run.WallSeconds / run.IdealSeconds
	fmt.Fprintf(rig.setup.Progress, "basin: its years took %.1f s, at %.3f runs a shard\n", run.WallSeconds, run.RunsPerShard)
	if run.Check, err = rig.verifyStudy(ctx, s, b.Percent); err != nil {
		return Result{}, err
	}
	result := Result{Scenario: "basin", Shards: years.Shards, Agents: b.Fleet.Agents, Seed: b.Fleet.Seed, Runs: []Run{run}}
	result.note("seconds before the years", s.submitted.Sub(s.began).Seconds())
	result.note("seconds after them", s.ended.Sub(s.sealed).Seconds())
	result.note("floods solved", float64(found.FloodsSolved))
	result.note("average annual loss", found.AverageAnnualLoss)
	result.note("its standard error", found.StandardError)
	if found.Simulated != nil {
		ratio := found.Simulated.StandardError / found.StandardError
		result.note("times as many years for that if a reach either failed or held", ratio*ratio)
	}
	return result, nil
}

// A studyRun is a flood.Runner that notes the times of a study's baseline.
type studyRun struct {
	pool    flood.Pool
	dir     string
	years   *flood.Job
	results *flood.Results

	began, submitted, nearlyDone, sealed, ended time.Time
}

// yearsLabel is that of the job which solves the years. Pricing them counts among the seconds after.
const yearsLabel = study.Baseline + "-floods"

func (s *studyRun) Run(ctx context.Context, job *flood.Job) error {
	if job.Label == yearsLabel {
		s.years, s.submitted = job, time.Now()
		defer func() { s.sealed = time.Now() }()
	}
	return s.pool.Run(ctx, job)
}

func (s *studyRun) path() string       { return filepath.Join(s.dir, basin.StudyFile) }
func (s *studyRun) resultsDir() string { return filepath.Join(s.dir, "results") }

func (r *Rig) runStudy(ctx context.Context, town basin.Town) (*studyRun, error) {
	s := &studyRun{dir: r.path("basin")}
	s.pool.Client, s.pool.Progress = r.Analyst, func(job *flood.Job, done uint64, _ string) {
		if job.Label == yearsLabel && s.nearlyDone.IsZero() && 100*done >= 99*job.File.Contract.Shards {
			s.nearlyDone = time.Now()
		}
	}
	if err := town.Write(s.dir); err != nil {
		return nil, err
	}
	s.began = time.Now()
	loaded, err := study.Load(s.path(), nil)
	if err != nil {
		return nil, err
	}
	if s.results, err = flood.Run(ctx, loaded, s.resultsDir(), s); err != nil {
		return nil, err
	}
	err = report.Write(s.resultsDir(), s.results)
	s.ended = time.Now()
	return s, err
}

// shardsPerSecond times a job's first shards on all of this machine's cores. So many leave little idle time at the end.
func shardsPerSecond(ctx context.Context, job *flood.Job) (float64, error) {
	const shardsPerCore = 40
	runner, err := job.File.Runner(sandbox.DefaultEngine)
	if err != nil {
		return 0, err
	}
	defer runner.Close()
	first := *runner.Contract
	first.Shards = min(first.Shards, shardsPerCore*uint64(runtime.GOMAXPROCS(0)))
	runner.Contract = &first
	began := time.Now()
	_, err = runner.Job(ctx)
	return float64(first.Shards) / time.Since(began).Seconds(), err
}

// verifyStudy exports a study, and checks the export as a regulator would.
func (r *Rig) verifyStudy(ctx context.Context, s *studyRun, percent float64) (check string, err error) {
	path := s.dir + ".zip"
	file, err := os.Create(path)
	if err != nil {
		return "", err
	}
	_, err = proof.Export(ctx, file, s.path(), s.resultsDir(), r.Analyst.Export, proof.WaterFrom(r.Analyst))
	if err = errors.Join(err, file.Close()); err != nil || r.setup.ReplayLater {
		return "NOT VERIFIED YET", err
	}
	if r.setup.Tidepool == "" {
		if r.setup.Tidepool, err = FindTidepool(ctx, r.setup.Dir); err != nil {
			return "", err
		}
	}
	share := strconv.FormatFloat(percent, 'g', -1, 64)
	verify := exec.CommandContext(ctx, r.setup.Tidepool, "flood", "verify", path, "--percent", share)
	verify.Stderr = r.setup.Progress
	return "verified, with " + share + "% run again", verify.Run()
}
