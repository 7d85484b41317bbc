package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/sandboxbench"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Restarts is a job of long shards on real agents of one slot, whose machines keep being switched off.
type Restarts struct {
	Agents int
	Shards uint64
	// ShardTime is what a shard should take on this machine.
	ShardTime time.Duration
	// An agent is on for Uptime, give or take a quarter, and then off for Downtime. With no Uptime it stays on.
	Uptime, Downtime time.Duration
	// KillShare is the share of restarts that come without warning.
	KillShare float64
	Seed      int64
	// Tidepool is the program. Empty is [FindTidepool].
	Tidepool string
}

const (
	// A block's first vote comes before those that confirm it, so no job is sealed in less than two shards' time.
	roundsOfVotes = 2
	// restartsPatience is how many times the least possible time the job gets, besides a minute.
	restartsPatience = 3
)

// Run seals the job, and then computes it here: that checks the result, and says how long an unbroken shard takes.
func (r Restarts) Run(ctx context.Context) (Result, error) {
	result := Result{Scenario: "restarts", Shards: r.Shards, Agents: r.Agents, Seed: r.Seed}
	if r.Agents < quorum.Full || r.ShardTime <= 0 || r.Uptime < 0 || r.Downtime < 0 {
		return result, fmt.Errorf("it needs %d agents or more, a shard's time above 0, and no time below 0", quorum.Full)
	}
	job, err := r.calibratedJob(ctx)
	if err != nil {
		return result, err
	}
	sealed, took, err := r.seal(ctx, job, &result)
	if err != nil {
		return result, err
	}
	want, shardSeconds, err := runUnbroken(ctx, job)
	if err != nil {
		return result, err
	} else if sealed.ResultHash != want {
		return result, fmt.Errorf("the pool sealed %v, but a local run gives %v", sealed.ResultHash, want)
	}
	least := r.leastSeconds(shardSeconds)
	result.note("seconds for an unbroken shard", shardSeconds)
	result.note("seconds to the seal, which equals a local run", took.Seconds())
	result.note("least seconds that the uptime allows", least)
	result.note("the time to the seal ÷ that", took.Seconds()/least)
	return result, nil
}

// leastSeconds is for a new pool, in which each shard needs a full quorum.
func (r Restarts) leastSeconds(shardSeconds float64) float64 {
	seconds := shardSeconds * max(roundsOfVotes, float64(quorum.Full*r.Shards)/float64(r.Agents))
	if r.Uptime == 0 {
		return seconds
	}
	return seconds * float64(r.Uptime+r.Downtime) / float64(r.Uptime)
}

func (r Restarts) calibratedJob(ctx context.Context) (*jobfile.Job, error) {
	const trialSteps = 4000
	trial, err := sandboxbench.SolverJob(trialSteps, 2)
	if err != nil {
		return nil, err
	}
	_, seconds, err := runUnbroken(ctx, trial)
	if err != nil {
		return nil, err
	}
	return sandboxbench.SolverJob(max(1, int(trialSteps*r.ShardTime.Seconds()/seconds)), r.Shards)
}

func runUnbroken(ctx context.Context, job *jobfile.Job) (_ contract.Hash, shardSeconds float64, _ error) {
	runner, err := job.Runner(sandbox.DefaultEngine)
	if err != nil {
		return contract.Hash{}, 0, err
	}
	defer runner.Close()
	runner.Cores = 1
	began := time.Now()
	root, err := runner.Job(ctx)
	if err != nil {
		return contract.Hash{}, 0, err
	}
	return reduce.ResultHash(job.Contract, root), time.Since(began).Seconds() / float64(job.Contract.Shards), nil
}

func (r Restarts) seal(ctx context.Context, file *jobfile.Job, result *Result) (job client.Job, took time.Duration, err error) {
	dir, err := os.MkdirTemp("", "tidelab-bench-")
	if err != nil {
		return job, 0, err
	}
	defer os.RemoveAll(dir)
	if r.Tidepool == "" {
		if r.Tidepool, err = FindTidepool(ctx, dir); err != nil {
			return job, 0, err
		}
	}
	pool, err := launch.Start(ctx, launch.Options{Dir: filepath.Join(dir, "pool"), Agents: r.Agents, Program: r.Tidepool})
	if err != nil {
		return job, 0, err
	}
	defer pool.Stop()
	analyst, err := connect(filepath.Join(pool.Dir, launch.AnalystFile))
	if err != nil {
		return job, 0, err
	}
	defer analyst.Close()

	patience := time.Minute + time.Duration(restartsPatience*r.leastSeconds(r.ShardTime.Seconds())*float64(time.Second))
	ctx, stop := context.WithTimeoutCause(ctx, patience, fmt.Errorf("the job was not sealed after %v", patience.Round(time.Second)))
	defer stop()
	machines, ctx := errgroup.WithContext(ctx)
	var counts restartCounts
	for i, n := range pool.Nodes {
		if n.Role == launch.Agent && r.Uptime > 0 {
			machines.Go(func() error {
				return r.keepRestarting(ctx, n, rand.New(rand.NewPCG(uint64(r.Seed), uint64(i))), &counts)
			})
		}
	}
	began := time.Now()
	if job, err = analyst.Submit(ctx, file, client.SubmitOptions{}); err == nil {
		job, err = analyst.Wait(ctx, job.ID, func(client.Job) {})
	}
	took, err = time.Since(began), cmp.Or(context.Cause(ctx), err, job.Err())
	stop()
	result.note("orderly restarts", float64(counts.orderly.Load()))
	result.note("kills", float64(counts.kills.Load()))
	result.note("runs for each shard", float64(job.Runs)/float64(r.Shards))
	return job, took, errors.Join(err, machines.Wait())
}

type restartCounts struct{ orderly, kills atomic.Int64 }

// keepRestarting takes over from the pool's own process, which is at some random point of its uptime. It leaves none running.
func (r Restarts) keepRestarting(ctx context.Context, n launch.Node, random *rand.Rand, counts *restartCounts) error {
	process, err := os.FindProcess(n.PID)
	if err != nil {
		return err
	}
	for uptime := random.Float64(); ; uptime = 0.75 + random.Float64()/2 {
		if !stayFor(ctx, time.Duration(uptime*float64(r.Uptime))) {
			return process.Kill()
		}
		signal, count := syscall.SIGTERM, &counts.orderly
		if random.Float64() < r.KillShare {
			signal, count = syscall.SIGKILL, &counts.kills
		}
		if err := process.Signal(signal); err != nil {
			return fmt.Errorf("stopping %s: %w", n.Name, err)
		}
		count.Add(1)
		// The next one must wait for the folder, so an agent that is slow to stop loses time.
		for stayFor(ctx, r.Downtime); process.Signal(syscall.Signal(0)) == nil; {
			time.Sleep(fleetPoll)
		}
		next := exec.Command(n.Argv[0], n.Argv[1:]...)
		if err := next.Start(); err != nil {
			return err
		}
		go next.Wait() //nolint:errcheck // it ends only by a signal from here
		process = next.Process
	}
}

// stayFor reports whether ctx has lasted that long.
func stayFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
