package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newJobCommand() *cobra.Command {
	return parentCommand("job", "List, label, pause, share, extend and delete jobs, studies and sweeps",
		newJobListCommand(),
		changeCommand("rename JOB NAME", "Give a job another name", "muncie-levee",
			func(words []string) client.Change { return client.Change{Name: &words[0]} }),
		changeCommand("label JOB LABEL...", "Add labels", "levee draft",
			func(words []string) client.Change { return client.Change{AddLabels: words} }),
		changeCommand("unlabel JOB LABEL...", "Remove labels", "draft",
			func(words []string) client.Change { return client.Change{RemoveLabels: words} }),
		changeCommand("pause JOB", "Hand out no more of a job's work for now", "",
			func([]string) client.Change { return client.Change{Paused: new(true)} }),
		newResumeCommand(),
		changeCommand("share JOB ANALYST...", "Let other analysts read a job", "reviewer",
			func(words []string) client.Change { return client.Change{Share: words} }),
		changeCommand("unshare JOB ANALYST...", "Stop sharing a job", "reviewer",
			func(words []string) client.Change { return client.Change{Unshare: words} }),
		newPrioritiseCommand(), newExtendCommand(), newLogCommand(),
		poolCommand("cancel JOB", "Stop a job for good", "tidepool job cancel 5f0c2a9be1d4773a", askAbout((*client.Client).Cancel, writeJob)),
		newDeleteCommand(),
	)
}

// changeCommand makes a command that turns the words after the job's id into a change of settings.
func changeCommand(use, short, exampleWords string, change func(words []string) client.Change) *cobra.Command {
	example := fmt.Sprintf("tidepool job %s 5f0c2a9be1d4773a %s", strings.Fields(use)[0], exampleWords)
	return poolCommand(use, short, strings.TrimSpace(example), func(cmd *cobra.Command, pool *client.Client, args []string) error {
		return show(cmd, writeJob)(pool.Change(cmd.Context(), args[0], change(args[1:])))
	})
}

func newResumeCommand() *cobra.Command {
	var timeout string
	cmd := changeCommand("resume JOB", "Go on with a job that is paused, or has run out of time", "--timeout 4h",
		func([]string) client.Change { return client.Change{Paused: new(false), Timeout: timeout} })
	cmd.Flags().StringVar(&timeout, "timeout", "", "a new limit on one shard's running `time`")
	return cmd
}

func newJobListCommand() *cobra.Command {
	var filter client.JobFilter
	var asCSV, eachJob bool
	cmd := poolCommand("list", "List your jobs and those shared with you, newest first", "tidepool job list --state running --label levee",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			filter.Sets = !eachJob && filter.Label == ""
			page, err := pool.Jobs(cmd.Context(), filter)
			if err != nil || !asCSV || cli.WantsJSON(cmd) {
				return show(cmd, writeJobPage)(page, err)
			}
			writeMore(cmd.ErrOrStderr(), page.Next)
			return page.WriteCSV(cmd.OutOrStdout())
		})
	flags := cmd.Flags()
	flags.StringVar((*string)(&filter.State), "state", "", "only running, paused, sealed, screened, failed or cancelled jobs")
	flags.StringVar(&filter.Label, "label", "", "only jobs with this label")
	flags.StringVar(&filter.Search, "search", "", "only jobs with this `text` in their name, a label or their id")
	flags.StringVar(&filter.Set, "set", "", "only the jobs of the study or sweep with this `id`, its earlier ones too")
	flags.BoolVar(&eachJob, "jobs", false, "list each job of a study or sweep, in place of one row for all")
	flags.BoolVar(&asCSV, "csv", false, "print CSV")
	flags.IntVar(&filter.Limit, "limit", 50, "the most jobs on a page")
	flags.StringVar(&filter.After, "after", "", "go on where an earlier page ended")
	return cmd
}

func writeJobPage(w io.Writer, page client.JobPage) {
	writeRows(w, "JOB STATE DONE SHARDS SUBMITTED ANALYST NAME LABELS", page.Jobs, func(job client.Job) []any {
		name := job.Name
		if job.Members != nil {
			name += " (" + describeMembers(job.Members) + ")"
		}
		return []any{job.ID, stateWord(job), percentDone(job), count(job.Shards), when(job.Submitted), job.Analyst, name, strings.Join(job.Labels, ", ")}
	})
	writeMore(w, page.Next)
}

func writeMore(w io.Writer, next string) {
	if next != "" {
		fmt.Fprintf(w, "For more, add --after %s\n", next)
	}
}

func newPrioritiseCommand() *cobra.Command {
	cmd := poolCommand("prioritise JOB PRIORITY", "Order your own jobs: the highest runs first, and the default is 0",
		"tidepool job prioritise 5f0c2a9be1d4773a 10\ntidepool job prioritise 5f0c2a9be1d4773a -- -1",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			priority, err := strconv.ParseInt(args[1], 10, 32)
			if err != nil {
				return fmt.Errorf("the priority is %.40q, but must be a whole number of at most nine digits", args[1])
			}
			return show(cmd, writeJob)(pool.Change(cmd.Context(), args[0], client.Change{Priority: new(int32(priority))}))
		})
	cmd.Aliases = []string{"prioritize"}
	return cmd
}

func newExtendCommand() *cobra.Command {
	var extension client.Extension
	cmd := poolCommand("extend JOB", "Make a longer job from a sealed one, running only the new shards",
		"tidepool job extend 5f0c2a9be1d4773a --shards 2_000_000",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			return show(cmd, writeJob)(pool.Extend(cmd.Context(), args[0], extension))
		})
	cmd.Flags().Uint64Var(&extension.Shards, "shards", 0, "the new total")
	cmd.Flags().StringVar(&extension.Key, "key", "", "submissions with one key make one job (default: random)")
	cobra.CheckErr(cmd.MarkFlagRequired("shards"))
	return cmd
}

func newLogCommand() *cobra.Command {
	return poolCommand("log JOB", "Print the end of a failed job's failing shard's log", "tidepool job log 5f0c2a9be1d4773a",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			job, err := pool.Status(cmd.Context(), args[0])
			if err == nil && job.State != client.Failed {
				err = fmt.Errorf("job %s is %s, and the pool keeps only a failing shard's log: `tidepool shard` runs any shard here", job.ID, job.State)
			}
			return show(cmd, func(w io.Writer, job client.Job) {
				cmd.PrintErrln(cli.Line(job.Err().Error()))
				fmt.Fprint(w, cli.Lines(job.Log))
			})(job, err)
		})
}

func newDeleteCommand() *cobra.Command {
	var runs string
	cmd := poolCommand("delete JOB", "Remove a job that has ended, with its result", "tidepool job delete 5f0c2a9be1d4773a",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			if err := pool.DeleteRuns(cmd.Context(), args[0], runs); err != nil {
				return err
			}
			if runs != "" {
				return cli.Printf(cmd, map[string]string{"job": args[0], "deleted_runs": runs}, "deleted %s runs of %s\n", runs, args[0])
			}
			return cli.Printf(cmd, map[string]string{"job": args[0], "state": "deleted"}, "deleted job %s\n", args[0])
		})
	cmd.Flags().StringVar(&runs, "runs", "", "of a study that was run more than once: all, earlier or latest")
	return cmd
}
