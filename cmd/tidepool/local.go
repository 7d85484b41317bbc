package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// localFlags say how this machine runs shards. None of them changes an answer.
type localFlags struct {
	engine  string
	cores   uint16
	timeout time.Duration
}

func (f *localFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.engine, "engine", string(sandbox.DefaultEngine), fmt.Sprintf("WebAssembly engine, one of %v", sandbox.Engines()))
	cmd.Flags().Uint16Var(&f.cores, "cores", 0, "shards to run at once (default: one on each core)")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 0, "limit on a shard's running time (default: the job file's, or none)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !slices.Contains(sandbox.Engines(), sandbox.Engine(f.engine)) {
			return fmt.Errorf("there is no engine %q: choose from %v", f.engine, sandbox.Engines())
		}
		if f.timeout < 0 {
			return errors.New("--timeout must be positive")
		}
		return nil
	}
}

func (f *localFlags) loadJob(job *jobfile.Job) (*compute.Runner, error) {
	runner, err := job.Runner(sandbox.Engine(f.engine))
	if err != nil {
		return nil, err
	}
	runner.Cores, runner.Timeout = int(f.cores), cmp.Or(f.timeout, job.Timeout)
	return runner, nil
}

func (f *localFlags) loadExport(export *bundle.Export) (*compute.Runner, error) {
	runner, err := replay.Load(export, sandbox.Engine(f.engine))
	if err != nil {
		return nil, err
	}
	runner.Cores, runner.Timeout = int(f.cores), f.timeout
	return runner, nil
}

// recompute checks subtrees of an export under a progress bar, which starts with the shards that were done before.
func (f *localFlags) recompute(cmd *cobra.Command, export *bundle.Export, subtrees []bundle.Subtree, before uint64, record *replay.Record) error {
	runner, err := f.loadExport(export)
	if err != nil {
		return err
	}
	defer runner.Close()
	defer showProgress(cmd, runner, before, before+replay.Shards(subtrees)).Close()
	return replay.Check(cmd.Context(), runner, subtrees, record)
}

func showProgress(cmd *cobra.Command, runner *compute.Runner, before, total uint64) *cli.Progress {
	bar := cli.NewProgress(cmd.ErrOrStderr(), cmd.Name())
	bar.Set(before, total, "")
	runner.Progress = func(shards uint64) { bar.Set(before+shards, total, "") }
	return bar
}

func (f *localFlags) load(source jobSource) (*compute.Runner, error) {
	if source.export != nil {
		return f.loadExport(source.export)
	}
	return f.loadJob(source.file)
}
