package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// tracePatience is how long a job's failure waits for the place of its trap. The command shard waits for as long as a shard may take.
const tracePatience = 15 * time.Second

// traceTrap names the calls in which a shard of the user's own job file has trapped.
func traceTrap(cmd *cobra.Command, file *jobfile.Job, shard uint64, reason string, patience time.Duration) []string {
	if !sandbox.IsTrap(reason) {
		return nil
	}
	ctx, stop := context.WithTimeout(cmd.Context(), patience)
	defer stop()
	note := time.AfterFunc(2*time.Second, func() {
		cmd.PrintErrf("shard %d has trapped, and runs once more to find where: Ctrl-C skips that\n", shard)
	})
	defer note.Stop()
	calls := sandbox.Trace(ctx, file.Contract, file.Submitted, file.Local.Set(), shard, reason)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && patience == tracePatience {
		cmd.PrintErrf("that takes too long here: `tidepool shard JOB.toml %d` finds it\n", shard)
	}
	return calls
}

// withTrace is for a job that may have failed.
func withTrace(cmd *cobra.Command, file *jobfile.Job, job client.Job) client.Job {
	if job.FailedShard != nil {
		job.Trace = traceTrap(cmd, file, *job.FailedShard, job.Failure, tracePatience)
	}
	return job
}

func writeMissing(w io.Writer, failed []uint64) {
	writeField(w, "MISSING", client.Job{FailedShards: failed}.Missing())
}

func writeTrace(w io.Writer, calls []string) {
	if len(calls) > 0 {
		fmt.Fprintf(w, "\nIt trapped in %s\n", cli.Line(calls[0]))
		for _, call := range calls[1:] {
			fmt.Fprintf(w, "  called from %s\n", cli.Line(call))
		}
	}
}

func newRetryCommand() *cobra.Command {
	cmd := command("retry JOB.toml RESULT", "Write a job file that runs just the shards that failed",
		"tidepool retry cases.toml 5f0c2a9be1d4773a\ntidepool retry cases.toml cases.zip",
		func(cmd *cobra.Command, args []string) error {
			job, err := readResult(cmd, args[1])
			if err != nil {
				return err
			}
			failed, err := casesToRetry(job, args[1])
			if err != nil {
				return err
			}
			file, text, err := loader(cmd).Narrow(args[0], failed)
			if err != nil {
				return err
			}
			if file.Contract.Hash() != job.ContractHash {
				cmd.PrintErrf("note: %s or its files differ from the job that was run\n", args[0])
			}
			path := strings.TrimSuffix(args[0], filepath.Ext(args[0])) + "-failed.toml"
			if err := writeNewFile(path, text); err != nil {
				return err
			}
			return cli.Printf(cmd, map[string]any{"file": path, "failed_shards": failed}, "wrote %s, which runs %s\n", path, reduce.NameShards(failed))
		})
	cmd.Long = "Retry writes JOB-failed.toml. RESULT is a job's id, an export, or a .json file that a command has printed or saved."
	return cmd
}

// casesToRetry returns the indices that a job's failed shards ran as. The job says which those were, since the user's file may be that of another round.
func casesToRetry(job client.Job, name string) ([]uint64, error) {
	switch {
	case job.Err() != nil:
		return nil, fmt.Errorf("%w. Only a job that has finished lists all its failed shards", job.Err())
	case job.Dispute != nil:
		return nil, faultOf(job)
	case job.State == client.Running || job.State == client.Paused:
		return nil, fmt.Errorf("%s has not finished, so more of its shards may fail", name)
	case len(job.FailedShards) == 0:
		return nil, fmt.Errorf("%s lists no failed shards", name)
	case len(job.OnlyShards) == 0:
		return job.FailedShards, nil
	case slices.Max(job.FailedShards) >= uint64(len(job.OnlyShards)):
		return nil, fmt.Errorf("%s lists a failed shard that its only_shards lacks", name)
	}
	cases := make([]uint64, len(job.FailedShards))
	for i, shard := range job.FailedShards {
		cases[i] = job.OnlyShards[shard]
	}
	return cases, nil
}

func readResult(cmd *cobra.Command, word string) (job client.Job, err error) {
	if !strings.EqualFold(filepath.Ext(word), ".json") {
		return new(outputsCommand).read(cmd, word)
	}
	text, err := os.ReadFile(word)
	if err == nil && json.Unmarshal(text, &job) != nil {
		err = fmt.Errorf("%s is not a job as a command prints it with --json", word)
	}
	return job, err
}

// writeNewFile leaves a file that exists alone, since its user may have edited it.
func writeNewFile(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s exists already: rename or remove it first", path)
	} else if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}
