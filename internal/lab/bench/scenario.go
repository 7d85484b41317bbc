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

	// study, if set, runs the scenario: one that measures more than its steps' jobs.
	study func(context.Context, Scenario, Setup) (Result, error)
	// asClients says that the study touches no node, and so can watch a pool elsewhere.
	asClients bool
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

// Quick is a real day at 300 times its speed, on a twentieth of the fleet.
func Quick() Scenario { return day("quick", 100_000, 2_000, 200*time.Millisecond) }

// Full is a real day at 30 times its speed.
func Full() Scenario { return day("full", 2_000_000, 40_000, 2*time.Second) }

// day speeds up a day on which shards take a minute, and each hour 2% of the
// agents leave and 10% stall for two minutes. One agent in 500 lies.
func day(name string, shards uint64, agents int, shardTime time.Duration) Scenario {
	const liars, lieRate = 1.0 / 500, 0.01
	speedUp := float64(time.Minute / shardTime)
	return Scenario{
		Name: name,
		Fleet: fleet.Profile{
			Agents: agents, Seed: 1, ShardTime: fleet.Duration{Duration: shardTime}, SpeedSigma: 0.5, CostSigma: 0.5,
			LeavePerHour: 0.02 * speedUp, StallPerHour: 0.1 * speedUp, StallFor: fleet.Duration{Duration: 2 * shardTime},
			Liars: []fleet.Liars{
				{Kind: fleet.Flaky, Share: liars / 2, Rate: lieRate},
				{Kind: fleet.SameBug, Share: liars / 4, Rate: lieRate},
				{Kind: fleet.Always, Share: liars / 4},
			},
		},
		Job:   kernels.Job{Shards: shards, Sums: kernels.MainRun, Top: true},
		Steps: []Step{{Name: "cold"}, {Name: "warm"}},
	}
}

// undisturbed returns a scenario whose agents neither leave, stall nor lie.
func undisturbed(s Scenario) Scenario {
	s.Fleet.LeavePerHour, s.Fleet.StallPerHour, s.Fleet.Liars = 0, 0, nil
	return s
}

// Run measures the scenario, and checks every result.
func (s Scenario) Run(ctx context.Context, setup Setup) (Result, error) {
	if s.study == nil {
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
	result := Result{Scenario: s.Name, Agents: s.Fleet.Agents, Shards: s.Job.Shards, Seed: s.Fleet.Seed}
	for _, step := range s.Steps {
		run, err := s.measure(ctx, rig, step)
		if err != nil {
			return result, fmt.Errorf("the %s run: %w", step.Name, err)
		}
		result.Runs = append(result.Runs, run)
	}
	if more != nil {
		if err := more(rig, &result); err != nil {
			return result, err
		}
	}
	rig.StopFleet() // the checks want the cores
	for i := range result.Runs {
		if err := rig.Check(ctx, &result.Runs[i]); err != nil {
			return result, fmt.Errorf("checking the %s run: %w", result.Runs[i].Name, err)
		}
	}
	return result, nil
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
