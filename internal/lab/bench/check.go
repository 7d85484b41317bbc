package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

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
	program, err := run.job.Load()
	if err != nil {
		return "", err
	}
	defer program.Close()
	root, err := (&compute.Runner{Program: program, Contract: run.job.Contract(), Progress: progress}).Job(ctx)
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
