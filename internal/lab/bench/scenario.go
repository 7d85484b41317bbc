// Package bench measures jobs on a real pool of processes, with a stand-in fleet.
//
// A [Rig] is the pool and the fleet. [Rig.Measure] runs one job on it, and
// [Rig.Check] then compares the result with a replay. A [Scenario] is a fleet and
// the jobs to measure on it: a new one needs only its own profile, or a step
// that acts on the rig as the job goes.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

// Scenario is a fleet, and a job that runs on it once for each step.
type Scenario struct {
	Name  string
	Fleet fleet.Profile
	Job   kernels.Job
	// MaxBlock limits the shards in a block, and InputBytes gives the job an input of that size.
	MaxBlock   uint64
	InputBytes int
	Steps      []Step
	// The pool of a [Day] has StoredJobs before it begins, and so many Analysts. Each of its sweeps has so many Variants.
	StoredJobs, Analysts, Variants int
	// Rounds bounds those of the [Mix].
	Rounds int
	// SmallJobs is how many a run of [Jobs] has.
	SmallJobs int
	// TooMuch says what an [Overload] is of, and Waiters how many wait if it is of those.
	TooMuch string
	Waiters int
	// LoadFor, unless it is zero, is how long that lasts.
	LoadFor time.Duration

	// study, if set, runs the scenario: one that measures more than its steps' jobs.
	study func(context.Context, Scenario, Setup) (Result, error)
	// asClients says that the study can do without the nodes' processes, and so can watch a pool elsewhere.
	asClients bool
	// traced says that its runs are to show where their time goes.
	traced bool
}

// Step is one job of a scenario.
type Step struct {
	Name string
	// JobShare, if set, makes this job smaller than the scenario's.
	JobShare float64
	// Before, if set, is called before the job is submitted.
	Before func(context.Context, *Rig) error
	// During, if set, sees the job each time that it is polled. It may break the rig's nodes.
	During func(*Rig, client.Job) error
}

// Quick returns the scenario of [fleet.Quick].
func Quick() Scenario { return Series(fleet.Quick()) }

// Full returns the scenario of [fleet.Full].
func Full() Scenario { return Series(fleet.Full()) }

// Series measures the stretch of each of a run's jobs, on a new pool.
func Series(run fleet.Run) Scenario {
	s := Scenario{
		Name: run.Name, Fleet: run.Fleet.SpedUp(run.SpeedUp),
		Job:        kernels.Job{Shards: run.Shards, Sums: kernels.MainRun, Top: true, Unread: true},
		InputBytes: int(run.InputBytes), traced: true,
	}
	for _, name := range run.JobNames() {
		s.Steps = append(s.Steps, Step{Name: name})
	}
	return s
}

// undisturbed returns a scenario whose agents neither leave, stall nor lie.
func undisturbed(s Scenario) Scenario {
	s.Fleet.LeavePerHour, s.Fleet.StallPerHour, s.Fleet.Liars = 0, 0, nil
	return s
}

// Run measures the scenario, and checks every result.
func (s Scenario) Run(ctx context.Context, setup Setup) (Result, error) {
	if s.study == nil {
		setup.traced = s.traced && !setup.FleetElsewhere
		return s.onRig(ctx, setup, nil)
	}
	if !s.asClients && (setup.AnalystFile != "" || setup.FleetElsewhere) {
		return Result{}, errPoolElsewhere
	}
	if setup.JobFile != "" {
		return Result{}, fmt.Errorf("%s makes its own jobs, and takes no job file", s.Name)
	}
	return s.study(ctx, s, setup)
}

// onRig starts a rig and measures each step. Then it calls more, unless that is nil, and checks every result.
func (s Scenario) onRig(ctx context.Context, setup Setup, more func(*Rig, *Result) error) (Result, error) {
	rig, err := Start(ctx, setup, s.Fleet)
	if err != nil {
		return Result{}, err
	}
	defer rig.Stop()
	result := s.newResult()
	result.Doubts = rig.doubtsOfRules()
	for _, step := range s.Steps {
		run, err := s.measure(ctx, rig, step)
		if err != nil {
			return result, fmt.Errorf("the %s run: %w", step.Name, err)
		}
		result.Runs = append(result.Runs, run)
		for _, doubt := range run.watched.servers().Doubts {
			result.Doubts = append(result.Doubts, step.Name+": "+doubt)
		}
		fmt.Fprintf(rig.setup.Progress, "%s: %.1f s, stretch %.3f at %.3f runs a shard\n", run.Name, run.WallSeconds, run.Stretch, run.RunsPerShard)
	}
	result.findWarmStretch()
	if more != nil {
		if err := more(rig, &result); err != nil {
			return result, err
		}
	}
	if setup.traced {
		if err := rig.awaitChecks(ctx, result.Runs); err != nil {
			return result, err
		}
	}
	rig.StopFleet() // the checks want the cores
	if err := rig.breakDown(result.Runs); err != nil {
		return result, err
	}
	for i := range result.Runs {
		if err := rig.Check(ctx, &result.Runs[i]); err != nil {
			return result, fmt.Errorf("checking the %s run: %w", result.Runs[i].Name, err)
		}
	}
	return result, nil
}

func (s Scenario) newResult() Result {
	return Result{Scenario: s.Name, Agents: s.Fleet.Agents, Lean: s.Fleet.Lean, Shards: s.Job.Shards, Seed: s.Fleet.Seed}
}

func (s Scenario) measure(ctx context.Context, rig *Rig, step Step) (Run, error) {
	job := s.job(step.Name, uint64(float64(s.Job.Shards)*cmp.Or(step.JobShare, 1)))
	if s.InputBytes > 0 {
		job.Input = make([]byte, s.InputBytes)
		rand.Read(job.Input)
	}
	if step.Before != nil {
		if err := step.Before(ctx, rig); err != nil {
			return Run{}, err
		}
	}
	return rig.Measure(ctx, job, client.SubmitOptions{MaxBlock: s.MaxBlock}, step)
}

// job returns the scenario's job with another size, and a seed that its name decides.
func (s Scenario) job(name string, shards uint64) kernels.Job {
	job := s.Job
	job.Name, job.Seed, job.Shards = s.Name+"-"+name, fmt.Sprint(s.Fleet.Seed, "/", name), max(1, shards)
	return job
}
