package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// fleetGCPercent trades memory for time: each collection scans every agent's stacks.
const fleetGCPercent = 300

type fleetCommand struct {
	dir, invitation, profile string
	part                     fleet.Part
	reportEvery              time.Duration
}

func newFleetCommand() *cobra.Command {
	var f fleetCommand
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Join a fleet of stand-in volunteers to a pool, until stopped",
		Long: `Join a fleet of stand-in volunteers to a pool, until stopped. It prints a line that
starts with "ready" once all have connected. docs/fleet.md describes the profile.`,
		Example: `  tidelab fleet --dir pool --profile fleet.toml
  tidelab fleet --invitation INVITATION --profile fleet.toml --part 2/4`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder of a pool that tidepool up runs on this machine")
	cmd.Flags().StringVar(&f.invitation, "invitation", "", "join any pool, by an invitation that gives each machine its own owner")
	cmd.Flags().StringVar(&f.profile, "profile", "", "the fleet `file`")
	cmd.Flags().TextVar(&f.part, "part", f.part, "run only part `K/N` of the fleet, to spread it over N processes or machines")
	cmd.Flags().DurationVar(&f.reportEvery, "report-every", 0, "print the fleet's figures this often, as lines of JSON")
	cmd.MarkFlagsOneRequired("dir", "invitation")
	cmd.MarkFlagsMutuallyExclusive("dir", "invitation")
	_ = cmd.MarkFlagRequired("profile")
	return cmd
}

func (f *fleetCommand) run(cmd *cobra.Command, _ []string) error {
	config, err := f.config(cmd)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(fleetGCPercent)
	}
	complaints := rate.Sometimes{Interval: 5 * time.Second}
	config.OnTrouble = func(err error) { complaints.Do(func() { cmd.PrintErrln("still connecting:", err) }) }
	began := time.Now()
	running, err := fleet.Start(cmd.Context(), config)
	if cmd.Context().Err() != nil && err != nil {
		return nil // being stopped is how a fleet ends
	} else if err != nil {
		return err
	}
	defer running.Stop()
	fmt.Fprintf(cmd.OutOrStdout(), "ready: %d agents connected in %.1f s\n", running.Report().Agents, time.Since(began).Seconds())
	for reports := time.Tick(f.reportEvery); ; {
		select {
		case <-reports:
			if err := json.NewEncoder(cmd.OutOrStdout()).Encode(running.Report()); err != nil {
				return err
			}
		case <-cmd.Context().Done():
			r := running.Report()
			cmd.PrintErrf("stopping: %d shards were run, %d agents left, %d stalled and %d lied\n", r.Shards, r.Left, r.Stalls, len(r.Liars))
			return nil
		}
	}
}

// config ties the identities to the pool's folder or to the invitation, whichever the user will give again.
func (f *fleetCommand) config(cmd *cobra.Command) (config fleet.Config, err error) {
	config.Part = f.part
	if config.Profile, err = fleet.Load(f.profile); err != nil {
		return config, err
	}
	if f.invitation != "" {
		config.Invite, err = pki.ParseInvite(f.invitation)
		config.Salt = config.Invite.Secret
		return config, err
	}
	operator, err := client.LoadConfig(filepath.Join(f.dir, "operator.toml"))
	if err != nil {
		return config, fmt.Errorf("%s holds no pool that tidepool up has started: %w", f.dir, err)
	}
	config.Salt = []byte(operator.CAPin)
	config.Invite, err = fleet.Invite(cmd.Context(), operator)
	return config, err
}
