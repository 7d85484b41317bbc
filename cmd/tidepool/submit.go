package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func newSubmitCommand() *cobra.Command {
	var options client.SubmitOptions
	var wait bool
	cmd := poolCommand("submit JOB.toml", "Give a job to the pool",
		"tidepool submit job.toml --label levee --wait",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			file, err := loader(cmd).Load(args[0])
			if err != nil {
				return err
			}
			if err := declareSizes(cmd.Context(), file, &options); err != nil {
				return err
			}
			job, err := submitJob(cmd, pool, file, options)
			if err == nil && wait {
				cmd.PrintErrf("submitted job %s\n", job.ID)
				warnIfAlike := watchSameness(cmd, file)
				job, err = waitForJob(cmd, pool, job.ID, "shards")
				warnIfAlike(job.Outputs)
				job = withTrace(cmd, file, job)
			}
			if err != nil {
				return err
			}
			return printJob(cmd, job)
		})
	flags := cmd.Flags()
	flags.BoolVar(&wait, "wait", false, "wait for the job, and print its outputs")
	flags.StringVar(&options.Key, "key", "", "submissions with one key make one job (default: random)")
	flags.StringArrayVar(&options.Labels, "label", nil, "a label to find the job by (repeatable)")
	flags.Int32Var(&options.Priority, "priority", 0, "of your own jobs, the highest runs first")
	flags.Uint64Var(&options.MaxBlock, "max-block", 0, "the most shards in a block (default: the pool chooses)")
	return cmd
}

// submitJob submits a job, with a progress bar for its uploads.
func submitJob(cmd *cobra.Command, pool *client.Client, file *jobfile.Job, options client.SubmitOptions) (client.Job, error) {
	bar := cli.NewProgress(cmd.ErrOrStderr(), "bytes uploaded")
	defer bar.Close()
	options.OnUpload = func(sent, total uint64) { bar.Set(sent, total, "") }
	return pool.Submit(cmd.Context(), file, options)
}

// waitForJob waits for a job to end, with a progress bar.
func waitForJob(cmd *cobra.Command, pool *client.Client, id, label string) (client.Job, error) {
	bar := cli.NewProgress(cmd.ErrOrStderr(), label)
	defer bar.Close()
	return pool.Wait(cmd.Context(), id, func(job client.Job) { bar.Set(job.Progress(), job.Shards, cli.Line(job.Waiting)) })
}

func newStatusCommand() *cobra.Command {
	return poolCommand("status JOB", "Show how far a job has come", "tidepool status 5f0c2a9be1d4773a",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			status := func(ctx context.Context, id string) (client.Job, error) { return pool.Summary(ctx, id, shownMembers) }
			if cli.WantsJSON(cmd) {
				status = pool.Status
			}
			job, err := status(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return printJob(cmd, job)
		})
}

func newWaitCommand() *cobra.Command {
	return poolCommand("wait JOB", "Wait for a job through any outage, and print its outputs", "tidepool wait 5f0c2a9be1d4773a --json",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			job, err := waitForJob(cmd, pool, args[0], "shards")
			if err != nil {
				return err
			}
			return printJob(cmd, job)
		})
}

func newSealCommand() *cobra.Command {
	return poolCommand("seal JOB", "Buy the votes that a screening or paired job lacks, and seal it",
		"tidepool seal 5f0c2a9be1d4773a && tidepool wait 5f0c2a9be1d4773a",
		askAbout((*client.Client).Seal, writeJob))
}

func newStopCommand() *cobra.Command {
	var stop client.Stop
	cmd := poolCommand("stop JOB", "Cut a job to its finished first shards, and seal those as a new job",
		"tidepool stop 5f0c2a9be1d4773a\ntidepool stop 5f0c2a9be1d4773a --shards 500_000",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			return show(cmd, writeJob)(pool.Stop(cmd.Context(), args[0], stop))
		})
	cmd.Flags().Uint64Var(&stop.Shards, "shards", 0, "keep so many first shards, and run those of them that are not done")
	return cmd
}
