package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// awaitChecks lets the idle fleet finish the later checks of the runs' seals, for as long as those go on.
func (r *Rig) awaitChecks(ctx context.Context, runs []Run) error {
	const quietShardTimes = 10
	quiet := time.Second + quietShardTimes*r.Profile.ShardTime.Duration
	ran, ranAt := r.FleetReport().Shards, time.Now()
	for giveUp := ranAt.Add(poolPatience + quiet); ; {
		var unchecked uint64
		for i := range runs {
			if job, err := r.Analyst.Status(ctx, runs[i].Job); err == nil && job.TwoVoteShards != nil {
				runs[i].UncheckedShards = *job.TwoVoteShards
			}
			unchecked += runs[i].UncheckedShards
		}
		report := r.FleetReport()
		if report.Shards > ran {
			ran, ranAt = report.Shards, time.Now()
		}
		isOver := unchecked == 0 && report.BusySlots == 0 && time.Since(ranAt) > time.Second
		if isOver || time.Since(ranAt) > quiet || time.Now().After(giveUp) {
			return nil
		}
		if err := sleep(ctx, fleetPoll); err != nil {
			return err
		}
	}
}

// Check computes a run's job again on this machine. A sealed result must match.
// A screened one promises less, so a mismatch is only noted.
func (r *Rig) Check(ctx context.Context, run *Run) (err error) {
	bar := cli.NewProgress(r.setup.Progress, "checking "+run.Name)
	defer bar.Close()
	progress := func(shards uint64) { bar.Set(shards, run.job.Shards, "") }
	if run.State == client.Screened {
		run.Check, err = r.compareOutputs(ctx, run, progress)
		return err
	}
	path := r.path(run.Name + ".zip")
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := errors.Join(r.Analyst.Export(ctx, run.Job, file), file.Close()); err != nil {
		return err
	}
	if r.setup.ReplayLater {
		run.Check = "NOT REPLAYED YET"
		return nil
	}
	replayed, err := replay.File(ctx, path, sandbox.DefaultEngine, progress)
	if err != nil {
		return err
	}
	if replayed != run.ResultHash {
		return fmt.Errorf("the pool sealed %v, but its export replays to %v", run.ResultHash, replayed)
	}
	run.Check = "equals replay"
	return nil
}

func (r *Rig) compareOutputs(ctx context.Context, run *Run, progress func(uint64)) (string, error) {
	screened, err := r.Analyst.Outputs(ctx, run.Job)
	if err != nil {
		return "", err
	}
	root, err := computeHere(ctx, run.job, progress)
	if err != nil {
		return "", err
	}
	got, gotErr := json.Marshal(screened.Outputs)
	want, wantErr := json.Marshal(root.Outputs())
	if bytes.Equal(got, want) {
		return "equals local run", cmp.Or(gotErr, wantErr)
	}
	return "DIFFERS from local run", nil
}

func (r *Result) checkAll(ctx context.Context, sealed []sealedJob) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, job := range sealed {
		group.Go(func() error { return checkHash(ctx, job.Job, job.Hash) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.note("sealed jobs, all equal to a local run", float64(len(sealed)))
	return nil
}

// sealedFile lists the jobs of a run that leaves its check for later.
const sealedFile = "sealed.json"

func (r *Result) leaveForCheck(path string, sealed []sealedJob) error {
	text, err := json.Marshal(sealed)
	r.note("sealed jobs, NOT CHECKED YET", float64(len(sealed)))
	r.Doubts = append(r.Doubts, "check the sealed jobs with: tidelab bench check "+path)
	return cmp.Or(err, os.WriteFile(path, text, 0o644))
}

// CheckLater computes the jobs again that a run of many analysts has listed in a file.
func CheckLater(ctx context.Context, path string) (Result, error) {
	result := Result{Scenario: "check"}
	var sealed []sealedJob
	text, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(text, &sealed)); err != nil {
		return result, fmt.Errorf("reading the list of sealed jobs in %s: %w", path, err)
	}
	for _, job := range sealed {
		result.Shards += job.Shards
	}
	err = result.checkAll(ctx, sealed)
	return result, err
}

// checkHash returns an error if the pool sealed another result than this machine computes.
func checkHash(ctx context.Context, job kernels.Job, sealed contract.Hash) error {
	root, err := computeHere(ctx, job, nil)
	if err != nil {
		return err
	}
	if want := reduce.ResultHash(job.Contract(), root); sealed != want {
		return fmt.Errorf("the pool sealed %s as %v, but a local run gives %v", job.Name, sealed, want)
	}
	return nil
}

func computeHere(ctx context.Context, job kernels.Job, progress func(uint64)) (*reduce.Value, error) {
	program, err := job.Load()
	if err != nil {
		return nil, err
	}
	defer program.Close()
	return (&compute.Runner{Program: program, Contract: job.Contract(), Progress: progress}).Job(ctx)
}
