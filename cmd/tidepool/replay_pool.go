package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/replay"
)

// poolReplayTimeout stands in for no limit, which a pool does not offer.
const poolReplayTimeout = 7 * 24 * time.Hour

// limitInFlux stands for the limit in a replay's note while that is changed, so that a pause then is known as the replay's own.
const limitInFlux = "changing"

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
	r := poolReplay{cmd: cmd, pool: pool, sources: map[*bundle.Recipe]client.Job{}}
	job, err := r.runAll(export, file)
	if err == nil {
		err = compareWithPool(cmd, pool, export, job.ID)
	}
	if err == nil || errors.As(err, new(*replay.Mismatch)) || errors.Is(err, errOtherFiles) {
		for _, note := range r.notes {
			_ = os.Remove(note) // so that the next replay is a new one
		}
	}
	return job, err
}

var errOtherFiles = errors.New("its source does not make those files")

// A poolReplay runs an export's sources as jobs of their own, so that the pool has the files which their readers need.
type poolReplay struct {
	cmd     *cobra.Command
	pool    *client.Client
	sources map[*bundle.Recipe]client.Job
	notes   []string
}

func (r *poolReplay) runAll(export *bundle.Export, file *jobfile.Job) (client.Job, error) {
	for _, source := range export.Sources {
		earlier, err := replay.SourceJob(export, source)
		if err != nil {
			return client.Job{}, err
		}
		earlier.Timeout, earlier.Group = file.Timeout, file.Group
		if r.sources[source], err = r.run(source, earlier); err != nil {
			return client.Job{}, err
		}
	}
	return r.run(&export.Recipe, file)
}

func (r *poolReplay) run(recipe *bundle.Recipe, file *jobfile.Job) (client.Job, error) {
	for i, origin := range recipe.Origins {
		input, made := file.Contract.Inputs[i], r.sources[origin]
		if digest, _ := made.Outputs[input.Source.Output].Digest(); digest != input.Digest() {
			return client.Job{}, fmt.Errorf("MISMATCH: input %q: %w, as job %s shows", input.Name, errOtherFiles, made.ID)
		}
		file.InputResults[input.Name] = jobfile.Result{Job: made.ID, Output: input.Source.Output}
	}
	notePath, _ := replay.DefaultRecordPath(file.Contract.Hash(), "pool") // writing to it shows any fault
	r.notes = append(r.notes, notePath)
	id, err := startOnPool(r.cmd, r.pool, file, notePath)
	if err != nil {
		return client.Job{}, err
	}
	job, err := waitForJob(r.cmd, r.pool, id, "shards")
	if err != nil {
		return job, fmt.Errorf("%w (job %s goes on: run the same command again to wait for it)", err, id)
	}
	return job, job.Err()
}

// groupOfSealedJob keeps a confidential job from being shown to every volunteer. An export does not name its group, but its pool may still know.
func groupOfSealedJob(ctx context.Context, pool *client.Client, export *bundle.Export) (string, error) {
	job, err := pool.Status(ctx, export.Seal.Job)
	if isNotFound(err) {
		return "", errors.New("this pool does not show you the sealed job, so its inputs may be confidential: " +
			"say who may read them, with --group NAME or --everyone")
	}
	return job.Group, err
}

// startOnPool returns the id of the replay's job. The file at notePath keeps it and its time limit, so that a stopped replay goes on with that job.
func startOnPool(cmd *cobra.Command, pool *client.Client, file *jobfile.Job, notePath string) (id string, err error) {
	limit := file.Timeout.String()
	note := func(id, limit string) {
		if err := os.WriteFile(notePath, []byte(id+" "+limit), 0o600); err != nil {
			cmd.PrintErrf("warning: this replay cannot be resumed: %v\n", err)
		}
	}
	if noted, _ := os.ReadFile(notePath); len(noted) > 0 {
		id, formerLimit, _ := strings.Cut(string(noted), " ")
		job, err := pool.Status(cmd.Context(), id)
		if err != nil && !isNotFound(err) {
			return "", err
		}
		same := err == nil && job.ContractHash == file.Contract.Hash() && job.Group == file.Group && job.Dispute == nil
		if same && limit != formerLimit && (!job.State.Ended() || job.WorkKept) {
			staysPaused := job.State == client.Paused && formerLimit != limitInFlux
			if !staysPaused {
				note(id, limitInFlux)
			}
			if job, err = changeTimeout(cmd.Context(), pool, job, limit, staysPaused); err != nil {
				return "", fmt.Errorf("changing the time limit of job %s: %w", id, err)
			}
			note(id, limit)
		}
		if same && job.Err() == nil {
			cmd.PrintErrf("going on with job %s\n", id)
			return id, nil
		}
	}
	job, err := submitJob(cmd, pool, file, client.SubmitOptions{Labels: []string{"replay"}})
	if err != nil {
		return "", err
	}
	if job.ContractHash != file.Contract.Hash() {
		_, _ = pool.Cancel(cmd.Context(), job.ID)
		return "", errors.New("the pool admits this kernel differently, so it cannot run this contract: replay without --pool")
	}
	note(job.ID, limit)
	cmd.PrintErrf("submitted job %s\n", job.ID)
	return job.ID, nil
}

// changeTimeout pauses a running job for a moment, as the pool requires.
func changeTimeout(ctx context.Context, pool *client.Client, job client.Job, limit string, staysPaused bool) (changed client.Job, err error) {
	if job.State == client.Running {
		_, err = pool.Change(ctx, job.ID, client.Change{Paused: new(true)})
	}
	if err == nil {
		changed, err = pool.Change(ctx, job.ID, client.Change{Paused: &staysPaused, Timeout: limit})
	}
	if err != nil {
		if now, unknown := pool.Status(ctx, job.ID); unknown == nil && now.State == client.Sealed {
			return now, nil // it ended meanwhile
		}
	}
	return changed, err
}

func isNotFound(err error) bool {
	refused, ok := errors.AsType[*client.Error](err)
	return ok && refused.Status == http.StatusNotFound
}

// downloadExport opens an export in a temporary file, until done is called.
func downloadExport(write func(io.Writer) error) (export *bundle.Export, done func(), err error) {
	file, err := os.CreateTemp("", "tidepool-replay-*.zip")
	if err != nil {
		return nil, nil, err
	}
	if err = errors.Join(write(file), file.Close()); err == nil {
		export, err = bundle.Open(file.Name(), nil)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return nil, nil, err
	}
	return export, func() {
		export.Close()
		_ = os.Remove(file.Name())
	}, nil
}

func compareWithPool(cmd *cobra.Command, pool *client.Client, export *bundle.Export, id string) error {
	other, done, err := downloadExport(func(w io.Writer) error { return pool.ExportEvenIfDisputed(cmd.Context(), id, w) })
	if err != nil {
		return err
	}
	defer done()
	if bytes.Equal(other.Seal.PoolKey, export.Seal.PoolKey) {
		cmd.PrintErrln("warning: this is the pool that sealed the export, so the replay is not independent of it")
	}
	return replay.Compare(export, other)
}
