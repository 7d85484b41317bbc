package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/replay"
)

// poolReplayTimeout stands in for no limit, which a pool does not offer.
const poolReplayTimeout = 7 * 24 * time.Hour

// replayOnPool submits an export's contract as a new job, and compares every subtree of the two.
func replayOnPool(cmd *cobra.Command, export *bundle.Export, timeout time.Duration, group string, everyone bool) (client.Job, error) {
	file, err := replay.Job(export)
	if err != nil {
		return client.Job{}, err
	}
	pool, err := connect()
	if err != nil {
		return client.Job{}, err
	}
	defer pool.Close()
	if group == "" && !everyone {
		if group, err = groupOfSealedJob(cmd.Context(), pool, export); err != nil {
			return client.Job{}, err
		}
	}
	file.Timeout, file.Group = cmp.Or(timeout, poolReplayTimeout), group
	job, err := runOnPool(cmd, pool, file)
	if err != nil {
		return client.Job{}, err
	}
	return job, compareWithPool(cmd, pool, export, job.ID)
}

// groupOfSealedJob keeps a confidential job from being shown to every volunteer. An export does not name its group, but its pool may still know.
func groupOfSealedJob(ctx context.Context, pool *client.Client, export *bundle.Export) (string, error) {
	job, err := pool.Status(ctx, export.Seal.Job)
	if refused, ok := errors.AsType[*client.Error](err); ok && refused.Status == http.StatusNotFound {
		return "", errors.New("this pool does not show you the sealed job, so its inputs may be confidential: " +
			"say who may read them, with --group NAME or --everyone")
	}
	return job.Group, err
}

func runOnPool(cmd *cobra.Command, pool *client.Client, file *jobfile.Job) (client.Job, error) {
	job, err := submitJob(cmd, pool, file, client.SubmitOptions{Labels: []string{"replay"}})
	if err != nil {
		return job, err
	}
	if job.ContractHash != file.Contract.Hash() {
		_, _ = pool.Cancel(cmd.Context(), job.ID)
		return job, errors.New("the pool admits this kernel differently, so it cannot run this contract: replay without --pool")
	}
	cmd.PrintErrf("submitted job %s\n", job.ID)
	id := job.ID
	if job, err = waitForJob(cmd, pool, id, "shards"); err != nil {
		return job, fmt.Errorf("%w (job %s goes on: export it later, and compare the two files with `tidepool inspect`)", err, id)
	}
	return job, job.Err()
}

func compareWithPool(cmd *cobra.Command, pool *client.Client, export *bundle.Export, id string) error {
	file, err := os.CreateTemp("", "tidepool-replay-*.zip")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(pool.ExportEvenIfDisputed(cmd.Context(), id, file), file.Close()); err != nil {
		return err
	}
	other, err := bundle.Open(file.Name(), nil)
	if err != nil {
		return err
	}
	defer other.Close()
	if bytes.Equal(other.Seal.PoolKey, export.Seal.PoolKey) {
		cmd.PrintErrln("warning: this is the pool that sealed the export, so the replay is not independent of it")
	}
	return replay.Compare(export, other)
}
