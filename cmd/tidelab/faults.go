package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
	"github.com/tidepool-compute/tidepool/internal/lab/faults"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

type faultsCommand struct {
	options                       faults.Options
	agents                        int
	profile, history              string
	analystConfig, operatorConfig string
}

func newFaultsCommand() *cobra.Command {
	var f faultsCommand
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Check the five promises on real processes, under load and random faults",
		Long: `Check the five promises on real processes, under load and random faults. It starts a pool,
records what its clients send and get, and checks that history. See docs/guarantees.md.`,
		Example: `  tidelab faults --for 30m --coordinators 5
  tidelab faults --only kill,cut-off --seed 7`,
		Args: cobra.NoArgs,
		RunE: f.strike,
	}
	f.addLoadFlags(cmd)
	cmd.Flags().StringVar(&f.options.Dir, "dir", "", "keep the pool and its history in this new `folder` (default: a temporary one, kept after a violation)")
	cmd.Flags().IntVar(&f.options.Coordinators, "coordinators", 3, "3 or 5")
	cmd.Flags().IntVar(&f.options.Gateways, "gateways", 3, "how many gateways")
	cmd.Flags().StringSliceVar(&f.options.Only, "only", nil, "strike with only these `kinds` of fault")
	cmd.Flags().StringVar(&f.options.Program, "tidepool", "", "the `program` to test (default: the one beside tidelab)")
	cmd.AddCommand(newFaultsRecordCommand(), newFaultsCheckCommand())
	return cmd
}

func newFaultsRecordCommand() *cobra.Command {
	var f faultsCommand
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Load, record and check a pool that runs elsewhere, while faults come from outside",
		Long: `Load, record and check a pool that runs elsewhere, while faults come from outside.
The pool must be whole again soon after the time is up. With --operator, a fleet joins from here.`,
		Example: "  tidelab faults record --analyst analyst.toml --operator operator.toml --for 10m -o history.jsonl",
		Args:    cobra.NoArgs,
		RunE:    f.record,
	}
	f.addLoadFlags(cmd)
	cmd.Flags().StringVar(&f.analystConfig, "analyst", "", "an analyst's config `file`")
	cmd.Flags().StringVar(&f.operatorConfig, "operator", "", "an operator's config `file`, to invite the fleet")
	cmd.Flags().StringVarP(&f.history, "output", "o", "history.jsonl", "the new `file` for the history")
	_ = cmd.MarkFlagRequired("analyst")
	return cmd
}

func (f *faultsCommand) addLoadFlags(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&f.options.Duration, "for", 2*time.Minute, "how long to go on")
	cmd.Flags().Uint64Var(&f.options.Seed, "seed", 1, "decides the jobs, the fleet and the faults")
	cmd.Flags().IntVar(&f.options.Analysts, "analysts", 8, "how many jobs are under way at once, besides tiny ones")
	cmd.Flags().IntVar(&f.agents, "agents", 200, "the size of the fleet")
	cmd.Flags().StringVar(&f.profile, "profile", "", "a fleet `file`, in place of the usual fleet")
	cmd.MarkFlagsMutuallyExclusive("agents", "profile")
}

func (f *faultsCommand) strike(cmd *cobra.Command, _ []string) (err error) {
	if err := cmp.Or(f.options.Validate(), f.settleLoad(cmd)); err != nil {
		return err
	}
	temporary := f.options.Dir == ""
	if temporary {
		f.options.Dir, err = os.MkdirTemp("", "tidelab-faults-")
	} else {
		err = os.MkdirAll(f.options.Dir, 0o700)
	}
	if err == nil && f.options.Program == "" {
		f.options.Program, err = bench.FindTidepool(cmd.Context(), f.options.Dir)
	}
	if err != nil {
		return err
	}
	f.history = filepath.Join(f.options.Dir, "history.jsonl")
	err = f.run(cmd, func(record *history.Recorder) error { return faults.Run(cmd.Context(), f.options, record) })
	if err == nil && temporary {
		return os.RemoveAll(f.options.Dir)
	}
	return err
}

func (f *faultsCommand) record(cmd *cobra.Command, _ []string) error {
	analyst, err := client.LoadConfig(f.analystConfig)
	if err != nil {
		return err
	}
	var operator client.Config
	switch {
	case f.operatorConfig != "":
		if operator, err = client.LoadConfig(f.operatorConfig); err != nil {
			return err
		}
	case cmd.Flags().Changed("agents") || f.profile != "":
		return errors.New("a fleet needs --operator, to be invited")
	default:
		f.agents = 0
	}
	if err := f.settleLoad(cmd); err != nil {
		return err
	}
	return f.run(cmd, func(record *history.Recorder) error {
		return faults.Record(cmd.Context(), analyst, operator, f.options, record)
	})
}

// settleLoad completes the options from the load's flags, so that a bad one is refused before anything is built or started.
func (f *faultsCommand) settleLoad(cmd *cobra.Command) (err error) {
	f.options.Log, f.options.Fleet = cmd.ErrOrStderr(), faults.Volunteers(f.agents, f.options.Seed)
	f.options.Tidelab, err = os.Executable()
	switch {
	case err != nil:
	case f.options.Analysts < 1:
		return fmt.Errorf("a run needs an analyst, not %d", f.options.Analysts)
	case f.profile != "":
		f.options.Fleet, err = fleet.Load(f.profile)
	case f.agents != 0:
		err = f.options.Fleet.Validate()
	}
	return err
}

// run records a history, and then checks the file.
func (f *faultsCommand) run(cmd *cobra.Command, observe func(*history.Recorder) error) error {
	go collectWithoutAssists(cmd.Context())
	record, err := history.Create(f.history)
	if err != nil {
		return err
	}
	if err := errors.Join(observe(record), record.Close()); err != nil {
		return err
	}
	return checkHistory(cmd, f.history, nil)
}

// collectWithoutAssists keeps the garbage of the replays from delaying the clients, which share
// this process and are timed. A collection that races a growing heap makes whoever allocates wait for it,
// for seconds on an overloaded machine. One that is asked for, with no limit on the heap, does not.
func collectWithoutAssists(ctx context.Context) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for wait.For(ctx, time.Second) {
		runtime.GC()
	}
}
