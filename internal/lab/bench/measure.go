package bench

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// jobPoll is the resolution of every time in a [Run].
const jobPoll = 20 * time.Millisecond

// Run is the measurement of one job.
type Run struct {
	Name       string        `json:"name"`
	Job        string        `json:"job"`
	State      client.State  `json:"state"`
	ResultHash contract.Hash `json:"result_hash,omitzero"`
	// Check says how the result compared with a replay.
	Check string `json:"check"`

	// WallSeconds run from the call to submit until the job is seen to have ended.
	WallSeconds float64 `json:"wall_seconds"`
	// TailSeconds are the last of them, from when 99% of the shards were done.
	TailSeconds float64 `json:"tail_seconds"`
	// IdealSeconds are what the fleet would need to run each shard once, perfectly
	// balanced, on the capacity that its volunteers offered during the job.
	IdealSeconds float64 `json:"ideal_seconds"`
	// Tenths are the seconds until a tenth of the shards were done, two tenths, and so on.
	Tenths []float64 `json:"tenths"`

	// RunsPerShard counts the runs that the pool was told of. ComputedPerShard
	// also counts those lost with a cancelled lease or a vanished agent.
	RunsPerShard     float64 `json:"runs_per_shard"`
	ComputedPerShard float64 `json:"computed_per_shard,omitempty"`
	// UncheckedShards still rested on two votes when the benchmark ended.
	UncheckedShards uint64 `json:"unchecked_shards,omitempty"`
	// BytesPerShard went between agents and gateways, in both directions.
	BytesPerShard float64 `json:"bytes_per_shard,omitempty"`
	// VotesPerSecond were acknowledged as durable, over the whole wall time. An
	// agent waited at most AckP50Seconds for half of them, and AckP99Seconds for 99%.
	VotesPerSecond  float64 `json:"votes_per_second,omitempty"`
	AckP50Seconds   float64 `json:"ack_p50_seconds,omitempty"`
	AckP99Seconds   float64 `json:"ack_p99_seconds,omitempty"`
	ShardsPerSecond float64 `json:"shards_per_second"`
	// ServerSecondsPerShard is the CPU time of the coordinators and gateways.
	ServerSecondsPerShard float64 `json:"server_seconds_per_shard,omitempty"`
	// PauseSeconds is the longest that progress stood still, between 10% and 90%.
	PauseSeconds float64 `json:"pause_seconds"`
	// The polls of the job's status took at most StatusP50Seconds for half of them, and StatusP99Seconds for 99%.
	StatusP50Seconds float64 `json:"status_p50_seconds"`
	StatusP99Seconds float64 `json:"status_p99_seconds"`
	// LongSteps of the leader's Steps held its lock for over 50 ms.
	Steps     uint64 `json:"steps,omitempty"`
	LongSteps uint64 `json:"long_steps"`
	// Connections were opened by newcomers, and by agents that had lost theirs.
	Connections uint64  `json:"connections"`
	Usage       []Usage `json:"usage,omitempty"`
	// LoggedBytes went through the replicated log.
	LoggedBytes uint64     `json:"logged_bytes,omitempty"`
	Disks       []DiskPeak `json:"disks,omitempty"`

	// Stretch is the wall time over the ideal, or zero for a fleet that runs flat out.
	Stretch float64 `json:"stretch"`

	// Breakdown is nil unless the fleet ran on this machine, and at a pace.
	Breakdown *Breakdown `json:"breakdown,omitempty"`

	watched watched
	job     kernels.Job
	began   time.Time
	polls   []float64 // seconds
	// limitSeconds is zero until the job has taken long.
	limitSeconds float64
}

// Measure submits a job, and follows it to its end.
func (r *Rig) Measure(ctx context.Context, job kernels.Job, options client.SubmitOptions, step Step) (Run, error) {
	file, err := r.loadJob(job)
	if err != nil {
		return Run{}, err
	}
	job.Shards = file.Contract.Shards
	run := Run{Name: step.Name, job: job}

	usage, fleetBefore := r.watchUsage(), r.FleetReport()
	defer usage()
	storage := r.watchStorage(ctx)
	defer storage(&run)
	steps := r.watchSteps()
	defer r.openPages(ctx)()
	run.watched.servers, run.watched.seed = r.watchServers(), file.Contract.Seed
	run.began = time.Now()
	submitted, err := r.Analyst.Submit(ctx, file, options)
	if err != nil {
		return Run{}, err
	}
	run.watched.submitSeconds = time.Since(run.began).Seconds()
	ended, err := r.follow(ctx, submitted, step, &run)
	if err != nil {
		return Run{}, err
	}
	run.Usage = usage()
	run.Steps, run.LongSteps = steps()
	if slices.Sort(run.polls); len(run.polls) > 0 {
		run.StatusP50Seconds, run.StatusP99Seconds = run.polls[len(run.polls)/2], run.polls[len(run.polls)*99/100]
	}
	time.Sleep(fleet.ReportEvery)
	storage(&run)
	fleetAfter, shards := r.FleetReport(), float64(job.Shards)

	run.Job, run.State, run.ResultHash = ended.ID, ended.State, ended.ResultHash
	run.ServerSecondsPerShard = (run.usageOf(launch.Coordinator).CPUSeconds + run.usageOf(launch.Gateway).CPUSeconds) / shards
	run.RunsPerShard = float64(ended.Runs) / shards
	run.ComputedPerShard = float64(fleetAfter.Shards-fleetBefore.Shards) / shards
	run.BytesPerShard = float64(fleetAfter.Bytes-fleetBefore.Bytes) / shards
	run.Connections = fleetAfter.Connections - fleetBefore.Connections
	waits := fleetAfter.Waits.Plus(-1, fleetBefore.Waits)
	run.VotesPerSecond, run.ShardsPerSecond = float64(waits.Count())/run.WallSeconds, shards/run.WallSeconds
	run.AckP50Seconds, run.AckP99Seconds = waits.Quantile(0.5).Seconds(), waits.Quantile(0.99).Seconds()
	if work := r.Profile.ForJob(file.Contract.Seed).Work(job.Shards); work > 0 {
		began := run.began.Sub(r.readyAt)
		run.Stretch = r.Profile.Offered(began, began+time.Duration(run.WallSeconds*float64(time.Second))) / work
		run.IdealSeconds = run.WallSeconds / run.Stretch
	}
	return run, nil
}

func (r *Rig) loadJob(job kernels.Job) (file *jobfile.Job, err error) {
	path := r.setup.JobFile
	if path == "" {
		if path, err = job.Write(r.path(job.Name)); err != nil {
			return nil, err
		}
	}
	fetch := func(id string) (*contract.Contract, *reduce.Value, error) {
		return r.Analyst.Result(context.Background(), id)
	}
	return jobfile.Loader{Fetch: fetch, FetchKept: r.Analyst.KeptOutput}.Load(path)
}

// complete submits a job as an analyst, and returns it with its outputs.
func (r *Rig) complete(ctx context.Context, analyst *client.Client, job kernels.Job) (client.Job, error) {
	file, err := r.loadJob(job)
	if err != nil {
		return client.Job{}, err
	}
	return completeFile(ctx, analyst, file, nil)
}

func completeFile(ctx context.Context, analyst *client.Client, file *jobfile.Job, onProgress func(client.Job)) (client.Job, error) {
	submitted, err := submit(ctx, analyst, file)
	if err != nil {
		return client.Job{}, err
	}
	ended, err := analyst.Wait(ctx, submitted.ID, onProgress)
	return ended, cmp.Or(err, ended.Err())
}

// submit's key keeps its retries to one job.
func submit(ctx context.Context, analyst *client.Client, file *jobfile.Job) (client.Job, error) {
	options := client.SubmitOptions{Key: cryptorand.Text()}
	return insist(ctx, func() (client.Job, error) { return analyst.Submit(ctx, file, options) })
}

// insist calls again while the pool is unavailable, and ever less often, as an analyst would.
func insist[T any](ctx context.Context, call func() (T, error)) (T, error) {
	const longestPause = 30 * time.Second
	for pause := time.Second / 2; ; pause = min(4*pause, longestPause) {
		if answer, err := call(); !errors.Is(err, client.ErrUnavailable) || sleep(ctx, rand.N(pause)) != nil {
			return answer, err
		}
	}
}

// isHopeless reports whether a job has long stood still since it moved, or is far beyond its ideal time.
func (r *Rig) isHopeless(run *Run, shards uint64, moved float64) bool {
	const hopelessStretch = 20
	patience := (poolPatience + hopelessStretch*r.Profile.ShardTime.Duration).Seconds()
	if run.WallSeconds < patience || r.setup.JobFile != "" { // nothing is known of that job's shards
		return false
	}
	if run.limitSeconds == 0 {
		run.limitSeconds = patience + hopelessStretch*r.Profile.IdealTime(shards).Seconds()
	}
	return run.WallSeconds-moved > patience || r.Profile.ShardTime.Duration > 0 && run.WallSeconds > run.limitSeconds
}

// follow polls a job until it ends, and notes its times in run. It rides out a pool that is unavailable.
func (r *Rig) follow(ctx context.Context, job client.Job, step Step, run *Run) (client.Job, error) {
	bar := cli.NewProgress(r.setup.Progress, step.Name)
	defer bar.Close()
	for nearlyDone, moved := 0.0, 0.0; ; {
		done := job.Progress()
		bar.Set(done, job.Shards, job.Waiting)
		run.WallSeconds = time.Since(run.began).Seconds()
		for uint64(len(run.Tenths)) < 10*done/job.Shards {
			run.Tenths = append(run.Tenths, run.WallSeconds)
		}
		run.watched.see(r, job, run.WallSeconds)
		if nearlyDone == 0 && 100*done >= 99*job.Shards {
			nearlyDone = run.WallSeconds
		}
		if job.State.Ended() {
			run.TailSeconds = run.WallSeconds - nearlyDone
			return job, job.Err()
		}
		if step.During != nil {
			if err := step.During(r, job); err != nil {
				return job, err
			}
		}

		time.Sleep(jobPoll)
		asked := time.Now()
		next, err := r.Analyst.Status(ctx, job.ID)
		run.polls = append(run.polls, time.Since(asked).Seconds())
		if errors.Is(err, client.ErrUnavailable) {
			next, err = job, nil
		}
		if err := cmp.Or(ctx.Err(), err, r.fleet.Err()); err != nil {
			return job, err
		}
		if r.isHopeless(run, job.Shards, moved) {
			return job, fmt.Errorf("%w: after %.0f s, %d of %d shards were done", errGaveUp, run.WallSeconds, done, job.Shards)
		}
		if next.Progress() < done {
			return job, fmt.Errorf("progress fell from %d shards to %d", done, next.Progress())
		}
		if now := time.Since(run.began).Seconds(); next.Progress() > done {
			if len(run.Tenths) >= 1 && len(run.Tenths) < 9 {
				run.PauseSeconds = max(run.PauseSeconds, now-moved)
			}
			moved = now
		}
		job = next
	}
}
