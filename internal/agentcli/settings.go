package agentcli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidepool-compute/tidepool/internal/agent/volunteer"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/terms"
)

// TermsFlags returns flags that write into t, and have its values as defaults.
func TermsFlags(t *terms.Terms) *pflag.FlagSet {
	flags := pflag.NewFlagSet("terms", pflag.ContinueOnError)
	flags.IntVar(&t.Cores, "cores", t.Cores, "shards to run at once; 0 is one for each core")
	flags.TextVar(&t.Memory, "memory", t.Memory, "`size` of all running shards, such as 4GiB; 0 is half of the machine's")
	flags.TextVar(&t.Disk, "disk", t.Disk, "`size` of the cache of kernels and inputs; 0 is 5GiB")
	flags.TextVar(&t.Traffic, "traffic", t.Traffic, "`size` to send and receive in a day; 0 is 20GiB; none if dedicated")
	flags.TextVar(&t.Rate, "rate", t.Rate, "top `speed` of that traffic, such as 10Mbit/s; 0 is any")
	flags.TextVar(&t.Hours, "hours", t.Hours, "local `times` to work, such as 22-7, \"Mon-Fri 18-8, Sat-Sun\" or always")
	flags.BoolVar(&t.MainsOnly, "mains-only", t.MainsOnly, "stop while on battery")
	flags.IntVar(&t.BusyPercent, "busy-percent", t.BusyPercent, "step back while other programs use more of the processor; 0 is never")
	flags.IntVar(&t.IdleMinutes, "idle-minutes", t.IdleMinutes, "work only once nobody has used the machine for so long")
	return flags
}

// settingsFlags is [TermsFlags] with what only a machine sets.
func settingsFlags(s *volunteer.Settings) *pflag.FlagSet {
	flags := TermsFlags(&s.Terms)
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
	cmd := cli.Command("set", "Show or change the caps and hours", "tidepool agent set --cores 2 --memory 2GiB --hours 22:00-07:00",
		func(cmd *cobra.Command, _ []string) error {
			return cli.Show(cmd, func(w io.Writer, s volunteer.Settings) {
				fmt.Fprintf(w, "It works %v.\n", s)
				if status, _ := home.Status(); status.OfficeTerms != "" {
					fmt.Fprintf(w, "It also keeps its office's terms, and so works %s.\n", status.OfficeTerms)
				}
			})(home.ChangeSettings(func(s *volunteer.Settings) error { return applySettingsFlags(cmd, s) }))
		})
	cmd.Flags().AddFlagSet(settingsFlags(new(volunteer.Settings)))
	return cmd
}

// PauseFlag returns what reads the end of a pause, which is zero if it has none.
func PauseFlag(cmd *cobra.Command) func() (time.Time, error) {
	length := cmd.Flags().Duration("for", 0, "go on after this `time`, such as 90m or 48h")
	return func() (time.Time, error) {
		if !cmd.Flags().Changed("for") {
			return time.Time{}, nil
		} else if *length < time.Second {
			return time.Time{}, fmt.Errorf("the pause is %v, but must be a time such as 90m or 48h", *length)
		}
		return time.Now().Add(*length), nil
	}
}

func newAgentPauseCommand(home *volunteer.Home) *cobra.Command {
	cmd := cli.Command("pause", "Stop working now, for a time or until resumed", "tidepool agent pause --for 2h", nil)
	readEnd := PauseFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		until, err := readEnd()
		if err != nil {
			return err
		}
		text := "The agent is paused."
		if !until.IsZero() {
			text = "The agent is paused until " + until.Format("2006-01-02 15:04") + "."
		}
		return cli.Show(cmd, func(w io.Writer, _ volunteer.Settings) { fmt.Fprintln(w, text) })(home.Pause(until))
	}
	return cmd
}

func newAgentResumeCommand(home *volunteer.Home) *cobra.Command {
	return cli.Command("resume", "Work again after a pause", "tidepool agent resume", func(cmd *cobra.Command, _ []string) error {
		return cli.Show(cmd, func(w io.Writer, _ volunteer.Settings) { fmt.Fprintln(w, "The agent is resumed.") })(home.Resume())
	})
}
