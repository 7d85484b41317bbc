package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

type shardReport struct {
	Shard        uint64         `json:"shard"`
	ContractHash contract.Hash  `json:"contract_hash"`
	JobSeed      contract.Hash  `json:"job_seed"`
	Seed         contract.Hash  `json:"seed"`
	Failure      string         `json:"failure,omitempty"`
	Log          string         `json:"log"`
	Trace        []string       `json:"trace,omitempty"`
	Outputs      reduce.Outputs `json:"outputs,omitempty"`
	Comparison   verdicts       `json:"comparison,omitempty"`
}

func newShardCommand() *cobra.Command {
	var local localFlags
	var keep string
	var native nativeCheck
	cmd := command("shard FILE|JOB INDEX", "Run one shard, and show its seed, log and outputs", "tidepool shard job.toml 88123 --keep files\ntidepool shard job.toml 0 --compare native\ntidepool shard study.zip 17 --json",
		func(cmd *cobra.Command, args []string) error {
			shard, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil {
				return fmt.Errorf("%.40q is not a shard's index, such as 17", args[1])
			}
			source, err := openAnyJobSource(cmd, args[0])
			if err != nil {
				return err
			}
			defer source.close()
			runner, err := local.load(source)
			if err != nil {
				return err
			}
			defer runner.Close()
			if err := native.load(cmd, runner.Contract); err != nil {
				return err
			}
			return runShard(cmd, source.file, runner, shard, keep, native)
		})
	cmd.Long = "Shard runs one shard of a job file (*.toml), an export or one of your jobs, here and exactly as any agent would. Shards count from 0."
	local.register(cmd)
	cmd.Flags().StringVar(&keep, "keep", "", "save the files that the shard leaves in /out in this `folder`, even if it fails")
	native.register(cmd)
	cmd.MarkFlagsMutuallyExclusive("keep", "compare") // or one folder for both would lose the native files
	_ = cmd.Flags().MarkHidden("cores")
	return cmd
}

// keepFile saves one of a shard's files. The kernel chose its name, so that may be none on this system, or lead elsewhere.
func keepFile(job *jobfile.Job, folder *os.Root, name string, data []byte) error {
	if _, err := filepath.Localize(name); err != nil || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("the shard's file %q is not kept, since no file should have that name here", name)
	}
	if err := checkNotRead(job, filepath.Join(syspath.Clean(folder.Name()), name)); err != nil {
		return err
	}
	if err := folder.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	return folder.WriteFile(name, data, 0o666)
}

func runShard(cmd *cobra.Command, file *jobfile.Job, runner *compute.Runner, shard uint64, keep string, native nativeCheck) error {
	c, opts := runner.Contract, sandbox.RunOptions{Timeout: runner.Timeout}
	var keepErr error
	if keep != "" {
		if err := os.MkdirAll(keep, 0o777); err != nil {
			return err
		}
		folder, err := os.OpenRoot(keep)
		if err != nil {
			return err
		}
		defer folder.Close()
		opts.Files = func(name string, data []byte) { keepErr = cmp.Or(keepErr, keepFile(file, folder, name, data)) }
	}
	compared := verdicts{}
	if native.files != nil {
		opts.Files = func(name string, data []byte) {
			if at := c.OutputIndex(name); at >= 0 {
				compared[name] = native.rules.Files(data, native.files[name], c.Outputs[at].Type)
			}
		}
	}
	leaf, log, runErr := compute.ShardWithOptions(cmd.Context(), runner.Program, c, shard, opts)
	report := shardReport{Shard: shard, ContractHash: c.Hash(), JobSeed: c.JobSeed(), Seed: c.ShardSeed(shard), Log: string(log)}
	switch {
	case runErr == nil:
		report.Outputs, report.Comparison = leaf.Outputs(), compared
	case isJobsFault(runErr):
		report.Failure = runErr.Error()
	default:
		return runErr
	}
	if failure, failed := errors.AsType[*compute.Failure](runErr); failed && file != nil {
		report.Trace = traceTrap(cmd, file, shard, failure.Reason, runner.Timeout)
	}
	if err := cli.Print(cmd, report, func(w io.Writer) { report.write(w, c) }); err != nil {
		return err
	}
	return cli.AfterResult(errors.Join(runErr, keepErr, report.Comparison.err()))
}

func (r shardReport) write(w io.Writer, c *contract.Contract) {
	writeField(w, "shard", fmt.Sprint(r.Shard))
	writeField(w, "contract hash", r.ContractHash.String())
	writeField(w, "job seed", r.JobSeed.String())
	writeField(w, "seed", r.Seed.String())
	if r.Failure == "" {
		for _, output := range c.Outputs {
			writeTable(w, output.Name, r.Outputs[output.Name])
		}
	}
	writeTrace(w, r.Trace)
	if log := strings.TrimRight(r.Log, "\n"); log != "" {
		fmt.Fprintf(w, "\nLog:\n  | %s\n", strings.ReplaceAll(cli.Lines(log), "\n", "\n  | "))
	}
	r.Comparison.write(w, c)
}
