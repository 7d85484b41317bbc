package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// A fleet trades memory for time, since each collection scans every agent's stacks.
// Values need no scanning, so a heap that is full of them is given less room to grow.
const fleetGarbageBytes, agentGarbageBytes, leanGarbageBytes, fleetGarbagePercent = 256 << 20, 300 << 10, 10 << 10, 25

type fleetCommand struct {
	dir, operator, invitation, profile, traces string
	part                                       fleet.Part
	reportEvery                                time.Duration
}

func newFleetCommand() *cobra.Command {
	var f fleetCommand
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Join a fleet of stand-in volunteers to a pool, until stopped",
		Long: `Join a fleet of stand-in volunteers to a pool, until stopped. It prints a line that
starts with "ready" once all have connected. docs/fleet.md describes the profile.`,
		Example: `  tidelab fleet --dir pool --profile fleet.toml
  tidelab fleet --operator operator.toml --profile fleet.toml --part 2/4`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder of a pool that tidepool up runs on this machine")
	cmd.Flags().StringVar(&f.operator, "operator", "", "join any pool, by its operator's config `file`")
	cmd.Flags().StringVar(&f.invitation, "invitation", "", "join any pool, without offices, by an invitation that gives each machine its own owner")
	cmd.Flags().StringVar(&f.profile, "profile", "", "the fleet `file`")
	cmd.Flags().TextVar(&f.part, "part", f.part, "run only part `K/N` of the fleet, to spread it over N processes or machines")
	cmd.Flags().DurationVar(&f.reportEvery, "report-every", 0, "print the fleet's figures this often, as lines of JSON")
	cmd.Flags().StringVar(&f.traces, "traces", "", "write what became of each lease to a new file in this `folder`, for a benchmark")
	cmd.MarkFlagsOneRequired("dir", "operator", "invitation")
	cmd.MarkFlagsMutuallyExclusive("dir", "operator", "invitation")
	_ = cmd.MarkFlagRequired("profile")
	return cmd
}

// runningFleet is in this process, or in several.
type runningFleet interface {
	Report() fleet.Report
	Err() error
	Stop()
}

func (f *fleetCommand) run(cmd *cobra.Command, _ []string) error {
	ctx, began := cmd.Context(), time.Now()
	running, err := f.start(cmd)
	if ctx.Err() != nil && err != nil {
		return nil // being stopped is how a fleet ends
	} else if err != nil {
		return err
	}
	defer running.Stop()
	fmt.Fprintf(cmd.OutOrStdout(), "ready: %d agents connected in %.1f s\n", running.Report().Agents, time.Since(began).Seconds())
	for reports, checks := time.Tick(f.reportEvery), time.Tick(time.Second); err == nil; {
		select {
		case <-reports:
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(running.Report())
		case <-checks:
			if ctx.Err() == nil {
				err = running.Err()
			}
		case <-ctx.Done():
			if r := running.Report(); f.reportEvery == 0 {
				cmd.PrintErrf("stopping: %d shards were run, %d agents left, %d stalled and %d lied\n", r.Shards, r.Left, r.Stalls, len(r.Liars))
			}
			return nil
		}
	}
	return err
}

func (f *fleetCommand) start(cmd *cobra.Command) (runningFleet, error) {
	profile, err := fleet.Load(f.profile)
	if err != nil {
		return nil, err
	}
	if f.dir != "" {
		f.operator = filepath.Join(f.dir, launch.OperatorFile)
	}
	if profile.Agents > fleet.MaxAgentsInProcess && f.part.Count == 0 {
		return f.startParts(cmd, profile)
	}
	complaints := rate.Sometimes{Interval: 5 * time.Second}
	config := fleet.Config{Profile: profile, Part: f.part, OnTrouble: func(err error) {
		complaints.Do(func() { cmd.PrintErrln("still connecting:", err) })
	}}
	if err := f.invite(cmd, &config); err != nil {
		return nil, err
	}
	if f.traces != "" {
		if config.Trace, err = os.CreateTemp(f.traces, ""); err != nil {
			return nil, err
		}
	}
	garbageBytes := uint64(agentGarbageBytes)
	if profile.Lean {
		garbageBytes = leanGarbageBytes
	}
	heap.Allow(heap.Allowance{LeastBytes: fleetGarbageBytes + garbageBytes*uint64(profile.Agents/max(f.part.Count, 1)), LeastPercent: fleetGarbagePercent})
	return fleet.Start(cmd.Context(), config)
}

func (f *fleetCommand) startParts(cmd *cobra.Command, profile fleet.Profile) (runningFleet, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	pool := "--operator=" + f.operator
	if f.invitation != "" {
		pool = "--invitation=" + f.invitation
	}
	parts, err := fleet.Spawn(self, profile.Agents, cmd.ErrOrStderr(), pool, "--profile="+f.profile, "--traces="+f.traces)
	for ; err == nil && !parts.Ready(); time.Sleep(fleet.ReportEvery) {
		err = cmp.Or(cmd.Context().Err(), parts.Err())
	}
	if err != nil {
		parts.Stop()
	}
	return parts, err
}

// invite also sets the salt of the identities. It comes from the pool
// or from the invitation, whichever the user will give again.
func (f *fleetCommand) invite(cmd *cobra.Command, config *fleet.Config) (err error) {
	if f.invitation != "" {
		config.Invite, err = pki.ParseInvite(f.invitation)
		config.Salt = config.Invite.Secret
		return err
	}
	if config.Operator, err = client.LoadConfig(f.operator); err != nil {
		if f.dir != "" {
			return fmt.Errorf("%s holds no pool that tidepool up has started: %w", f.dir, err)
		}
		return err
	}
	config.Salt, config.OperatorFile = []byte(config.Operator.CAPin), f.operator
	config.Invite, err = fleet.Invite(cmd.Context(), config.Operator)
	return err
}
