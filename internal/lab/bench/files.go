package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

// Files measures 100,000 shards that keep 20 GB of files, beside the same job with its files thrown away.
// It then fetches the files, and has a third job read them. The leader dies during each of the three.
func Files() Scenario {
	run := fleet.Quick()
	run.Name, run.SpeedUp = "files", fleet.Full().SpeedUp
	s := Series(run)
	s.Job = kernels.Job{Shards: run.Shards, FileBytes: 200_000, Unkept: true}
	s.Steps = []Step{{Name: fleet.Cold, JobShare: 0.5}, {Name: "unkept", During: withLeaderAway()}}
	s.study = func(ctx context.Context, s Scenario, setup Setup) (Result, error) {
		return s.onRig(ctx, setup, func(rig *Rig, result *Result) error { return s.keepAndRead(ctx, rig, result) })
	}
	return s
}

func (s Scenario) keepAndRead(ctx context.Context, rig *Rig, result *Result) error {
	s.Job.Unkept = false
	away, memory := withLeaderAway(), noteMemory(result)
	kept, err := s.measure(ctx, rig, Step{Name: "kept", During: func(r *Rig, job client.Job) error { memory(r, job); return away(r, job) }})
	if err != nil {
		return fmt.Errorf("keeping the files: %w", err)
	}
	result.note("stretch that keeping the files adds", kept.Stretch-result.Runs[len(result.Runs)-1].Stretch)
	result.Runs = append(result.Runs, kept)
	written, err := rig.Analyst.Outputs(ctx, kept.Job)
	if err == nil {
		err = fetchFiles(ctx, rig.Analyst, written, result)
	}
	if err != nil {
		return fmt.Errorf("fetching the files: %w", err)
	}

	s.Job.FileBytes, s.Job.FilesOf = 0, kept.Job
	reader, err := s.measure(ctx, rig, Step{Name: "reader", During: withLeaderAway()})
	if err != nil {
		return fmt.Errorf("reading the files: %w", err)
	}
	result.Runs = append(result.Runs, reader)
	read, err := rig.Analyst.Outputs(ctx, reader.Job)
	if err == nil && read.Outputs["sums"].Text(0, 0) != written.Outputs["sums"].Text(0, 0) {
		return errors.New("the reader has not read what the first job wrote")
	}
	return err
}

// withLeaderAway kills the leader when a job is at its busiest, and starts it again once another fifth of the job is done.
func withLeaderAway() func(*Rig, client.Job) error {
	var name string
	kill := atShare(busiest, func(r *Rig) error {
		return r.strike(func(n launch.Node) bool { name = n.Name; return isLeader(n) }, (*process.Process).Kill)
	})
	start := atShare(busiest+0.2, func(r *Rig) error {
		r.restarting.Lock()
		defer r.restarting.Unlock()
		return r.Pool.Restart(name)
	})
	return func(r *Rig, job client.Job) error { return errors.Join(kill(r, job), start(r, job)) }
}

// noteMemory records the most that a coordinator and a gateway have had resident in each fifth of a job.
func noteMemory(result *Result) func(*Rig, client.Job) {
	const parts = 5
	part, most := uint64(1), map[string]uint64{}
	return func(r *Rig, job client.Job) {
		for _, n := range r.Pool.Nodes {
			if memory, err := (&process.Process{Pid: int32(n.PID)}).MemoryInfo(); err == nil {
				most[n.Role] = max(most[n.Role], memory.RSS)
			}
		}
		if part <= parts && job.Progress() >= (job.Shards*part/parts)*99/100 { // the job's last poll is not seen here
			for _, role := range []string{launch.Coordinator, launch.Gateway} {
				result.note(fmt.Sprintf("MB in a %s, up to %d%% of the files", role, 100*part/parts), float64(most[role]/1e6))
			}
			part++
			clear(most)
		}
	}
}

func fetchFiles(ctx context.Context, analyst *client.Client, job client.Job, result *Result) error {
	began := time.Now()
	files, err := analyst.KeptFiles(ctx, job, kernels.FileOutput)
	if err == nil {
		err = files.Each(ctx, nil, func(uint64, []byte) error { return nil })
	}
	all, _ := job.Outputs[kernels.FileOutput].Digest()
	result.note("GB of files", float64(all.Size)/1e9)
	result.note("MB a second fetched and checked", float64(all.Size)/1e6/time.Since(began).Seconds())
	return err
}
