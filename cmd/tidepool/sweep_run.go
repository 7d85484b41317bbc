package main

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

func newSweepRunCommand() *cobra.Command {
	var local localFlags
	var table sweepTable
	var shards uint64
	cmd := command("run SWEEP.toml", "Compute all variants on this machine; Ctrl-C keeps what all have done", "tidepool sweep run sweep.toml --shards 100 -o trial.csv",
		func(cmd *cobra.Command, args []string) error {
			files, err := loader(cmd).LoadSweep(args[0])
			if err != nil {
				return err
			}
			terms := files[0].Contract
			if err := table.check(terms); err != nil {
				return err
			}
			if _, err := os.Stat(filepath.Dir(syspath.Clean(table.path))); err != nil {
				return err // now, so that a bad path does not cost a whole run
			}
			longest := uint64(0)
			for _, file := range files {
				if err := checkNotRead(file.Job, table.path); err != nil {
					return err
				}
				longest = max(longest, file.Contract.Shards)
			}
			if shards > longest {
				return fmt.Errorf("the sweep has only %d shards", longest)
			}
			variants, err := runSweep(cmd, &local, files, cmp.Or(shards, longest))
			if err != nil {
				return err
			}
			return table.print(cmd, client.LocalID, terms, variants)
		})
	local.register(cmd)
	table.register(cmd)
	cmd.Flags().Uint64Var(&shards, "shards", 0, "stop after so many first shards of each variant")
	return cmd
}

// A localVariant is one variant as far as all have come.
type localVariant struct {
	jobfile.Variant
	folder *reduce.Folder
	failed error
	// compared is set once two of its shards have been compared, and varies if any two differed.
	compared, varies bool
}

// runSweep gives each variant that is long enough the same block in turn, so that it can stop after any round.
// A round is at most a quarter of what came before it, once that fills the cores.
func runSweep(cmd *cobra.Command, local *localFlags, files []jobfile.Variant, shards uint64) ([]client.Variant, error) {
	variants := make([]*localVariant, len(files))
	for i, file := range files {
		variants[i] = &localVariant{Variant: file, folder: reduce.NewFolder(file.Contract, 0)}
	}
	bar := cli.NewProgress(cmd.ErrOrStderr(), "shards")
	defer bar.Close()
	done := uint64(0)
	for done < shards {
		unfinished, end := slices.DeleteFunc(slices.Clone(variants), func(v *localVariant) bool { return v.Contract.Shards <= done }), shards
		for _, v := range unfinished {
			end = min(end, v.Contract.Shards)
		}
		block := reduce.Largest(done, end, uint8(bits.Len64(max(done/8, uint64(runtime.GOMAXPROCS(0))))))
		before, total := shardsUpTo(files, done), shardsUpTo(files, shards)
		err := runRound(cmd.Context(), local, unfinished, block, func(ran uint64) { bar.Set(before+ran, total, "") })
		if cmd.Context().Err() != nil && err != nil && done > 0 {
			cmd.PrintErrf("stopped early: each variant keeps its first %s shards\n", count(done))
			break
		} else if err != nil {
			return nil, err
		}
		done = block.End()
	}
	if err := jobfile.CheckUnchanged(files); err != nil {
		return nil, err
	}
	results := make([]client.Variant, len(variants))
	warned := false
	for i, v := range variants {
		job, err := v.result(min(done, v.Contract.Shards))
		if err != nil {
			return nil, err
		}
		if job.Err() == nil && v.compared && !v.varies && !warned {
			warned = true
			warnOfSameness(cmd, fmt.Sprintf("shards of variant %d", i+1))
		}
		results[i] = client.Variant{Number: i + 1, Parameters: v.Parameters, Job: job}
	}
	return results, nil
}

// shardsUpTo counts the shards of all variants that come before an end.
func shardsUpTo(files []jobfile.Variant, end uint64) (shards uint64) {
	for _, file := range files {
		shards += min(end, file.Contract.Shards)
	}
	return shards
}

// runRound adds the block to every variant, or after an error to none.
func runRound(ctx context.Context, local *localFlags, variants []*localVariant, block reduce.Block, progress func(uint64)) error {
	values, errs := make([]*reduce.Value, len(variants)), make([]error, len(variants))
	for i, v := range variants {
		if v.failed != nil {
			continue
		}
		runner, err := local.load(jobSource{file: v.Job})
		if err != nil {
			return err
		}
		runner.Progress = func(ran uint64) { progress(uint64(i)*block.Size() + ran) }
		errs[i] = runner.Blocks(ctx, []reduce.Block{block}, func(_ int, value *reduce.Value) error { values[i] = value; return nil })
		v.compared = v.compared || block.Size() > 1
		v.varies = v.varies || block.Size() > 1 && !runner.AllSame()
		runner.Close()
		if errs[i] != nil && !isJobsFault(errs[i]) {
			return errs[i]
		}
	}
	for i, v := range variants {
		if v.failed = cmp.Or(v.failed, errs[i]); v.failed == nil {
			v.failed = cmp.Or(v.folder.Add(block, values[i]), v.folder.CheckFailures())
		}
	}
	return nil
}

func (v *localVariant) result(shards uint64) (client.Job, error) {
	if v.failed != nil {
		return localJob(v.Job, v.Contract, nil, v.failed)
	}
	terms := *v.Contract
	terms.Shards = shards
	root, err := v.folder.Value()
	return localJob(v.Job, &terms, root, err)
}
