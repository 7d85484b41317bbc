package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidepool-compute/tidepool/internal/agent/volunteer"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

// settingsFlags returns flags that write into s, and have its values as defaults.
func settingsFlags(s *volunteer.Settings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	flags.IntVar(&s.Cores, "cores", s.Cores, "shards to run at once; 0 is one for each core")
	flags.TextVar(&s.Memory, "memory", s.Memory, "`size` of all running shards, such as 4GiB; 0 is half of the machine's")
	flags.TextVar(&s.Disk, "disk", s.Disk, "`size` of the cache of kernels and inputs; 0 is 5GiB")
	flags.TextVar(&s.Traffic, "traffic", s.Traffic, "`size` to send and receive in a day; 0 is 20GiB; none if dedicated")
	flags.TextVar(&s.Hours, "hours", s.Hours, "local `times` to work, such as 22:00-07:00, or always")
	flags.BoolVar(&s.MainsOnly, "mains-only", s.MainsOnly, "stop while on battery")
	flags.IntVar(&s.BusyPercent, "busy-percent", s.BusyPercent, "step back while other programs use more of the processor; 0 is never")
	flags.BoolVar(&s.NoUpdates, "no-updates", s.NoUpdates, "never look for a newer version")
	flags.TextVar(&s.Proxy, "proxy", s.Proxy, "`URL` of a web proxy to try before the system's, or pac+URL")
	return flags
}

// applySettingsFlags changes the settings that the user gave flags for.
func applySettingsFlags(cmd *cobra.Command, settings *volunteer.Settings) (err error) {
	settingsFlags(settings).VisitAll(func(flag *pflag.Flag) {
		if given := cmd.Flag(flag.Name); given.Changed {
			err = cmp.Or(err, flag.Value.Set(given.Value.String()))
		}
	})
	return err
}

func newAgentSetCommand(home *volunteer.Home) *cobra.Command {
	cmd := command("set", "Show or change the caps and hours", "tidepool agent set --cores 2 --memory 2GiB --hours 22:00-07:00",
		func(cmd *cobra.Command, _ []string) error {
			return show(cmd, func(w io.Writer, s volunteer.Settings) { fmt.Fprintf(w, "It works %v.\n", s) })(
				home.ChangeSettings(func(s *volunteer.Settings) error { return applySettingsFlags(cmd, s) }))
		})
	cmd.Flags().AddFlagSet(settingsFlags(new(volunteer.Settings)))
	return cmd
}

func newAgentPauseCommand(home *volunteer.Home, name, short string, paused bool) *cobra.Command {
	return command(name, short, "tidepool agent "+name,
		func(cmd *cobra.Command, _ []string) error {
			settings, err := home.SetPaused(paused)
			if err != nil {
				return err
			}
			return cli.Printf(cmd, settings, "The agent is %sd.\n", name)
		})
}
