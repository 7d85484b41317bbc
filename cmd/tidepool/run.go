package main

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

func newRunCommand() *cobra.Command {
	var local localFlags
	var exportPath string
	cmd := &cobra.Command{
		Use:   "run JOB.toml",
		Short: "Compute a job on this machine's cores",
		Long:  "Run computes a job with no pool, and gives the result hash that any pool would.",
		Example: `  tidepool run job.toml
  tidepool run job.toml --export job.zip`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			job, err := jobfile.Load(args[0])
			if err != nil {
				return err
			}
			root, err := runLocally(cmd, &local, job, exportPath)
			if err != nil {
				return printFailure(cmd, job.Name, job.Contract, err)
			}
			result := client.Computed(job.Name, job.Contract, root)
			result.Columns = job.Columns
			return printJob(cmd, result)
		},
	}
	local.register(cmd)
	cmd.Flags().StringVarP(&exportPath, "export", "o", "", "also write an export, marked as unsigned, to this `file`")
	return cmd
}

func runLocally(cmd *cobra.Command, local *localFlags, job *jobfile.Job, exportPath string) (root *reduce.Value, err error) {
	runner, err := local.loadJob(job)
	if err != nil {
		return nil, err
	}
	defer runner.Close()
	defer func() {
		if err == nil && runner.AllSame() {
			warnOfSameness(cmd, "shards")
		}
	}()
	defer showProgress(cmd, runner, 0, job.Contract.Shards).Close()
	if exportPath == "" {
		return runner.Job(cmd.Context())
	}
	// The file is made first, so that a bad path does not cost a whole run.
	_, err = atomicfile.Stream(exportPath, 0o644, func(w io.Writer) error {
		root, err = runAndExport(cmd.Context(), w, runner, job)
		return err
	})
	return root, err
}

func runAndExport(ctx context.Context, w io.Writer, runner *compute.Runner, job *jobfile.Job) (*reduce.Value, error) {
	values, root, err := runner.Kept(ctx)
	if err != nil {
		return nil, err
	}
	seal, err := bundle.SealOf(job.Contract, contract.HashOf(job.Submitted), values)
	if err != nil {
		return nil, err
	}
	seal.Job, seal.Name, seal.Assurance, seal.SealedAt = client.LocalID, job.Name, "none", time.Now()
	return root, bundle.Write(w, bundle.Source{
		Signed:   bundle.Sign(nil, seal),
		Contract: job.Contract,
		Blob:     job.OpenBlob,
		Chunk:    job.Chunk,
		Subtree:  func(i int, _ reduce.Block) ([]byte, error) { return values[i], nil },
	})
}

// printFailure prints a failed job if err is the job's own fault, and otherwise returns err.
func printFailure(cmd *cobra.Command, name string, c *contract.Contract, err error) error {
	if job, ownFault := failedJob(name, c, err); ownFault {
		return printJob(cmd, job)
	}
	return err
}

func failedJob(name string, c *contract.Contract, err error) (job client.Job, ownFault bool) {
	job = client.Job{ID: client.LocalID, Name: name, State: client.Failed, Shards: c.Shards, ContractHash: c.Hash()}
	if failure, ok := errors.AsType[*compute.Failure](err); ok {
		job.FailedShard, job.Failure, job.Log = &failure.Shard, failure.Reason, string(failure.Log)
	} else if timeout, ok := errors.AsType[*compute.Timeout](err); ok {
		job.FailedShard, job.Failure, job.Log = &timeout.Shard, timeout.Reason(), string(timeout.Log)
	} else if errors.Is(err, reduce.ErrOverflow) {
		job.Failure = err.Error()
	} else {
		return client.Job{}, false
	}
	if job.FailedShard != nil {
		job.Accepted, job.Screened, job.Runs = *job.FailedShard, *job.FailedShard, *job.FailedShard+1
	}
	return job, true
}

func warnOfSameness(cmd *cobra.Command, shards string) {
	cmd.PrintErrf("warning: all %s gave the same output. If they should differ, seed the kernel from TIDEPOOL_SEED: the clock, as in srand(time(0)), is the same in every shard\n", shards)
}
