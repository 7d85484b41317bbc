package agentcli

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agent/volunteer"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func newAgentCommand() *cobra.Command {
	var word, wordFile string
	var slots uint16
	var toFile, detach, service bool
	cmd := cli.Command("agent", "Run this machine's agent in the foreground, or control it",
		"tidepool agent status\ntidepool agent --dir /var/lib/tidepool-agent --invitation-file invitation", nil)
	cmd.Long, cmd.Args = "With no command, run the agent here. With only an invitation, it always uses every core.", cobra.NoArgs
	home := homeFlag(cmd)
	cmd.Flags().StringVar(&word, "invitation", "", "join with this invitation first")
	cmd.Flags().StringVar(&wordFile, "invitation-file", "", "or with the one in this `file`, which ps does not show")
	cmd.MarkFlagsMutuallyExclusive("invitation", "invitation-file")
	cmd.Flags().Uint16Var(&slots, "slots", 0, "shards to run at once, whatever the settings say")
	cmd.Flags().BoolVar(&toFile, "log-file", false, "log to agent.log in the agent's folder")
	cmd.Flags().BoolVar(&detach, "detach", false, "run with no window, as Windows does at log-in")
	cmd.Flags().BoolVar(&service, "service", false, "answer Windows's service manager")
	for _, forServices := range []string{"log-file", "detach", "service"} {
		_ = cmd.Flags().MarkHidden(forServices)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if detach {
			return home.Detach()
		}
		if toFile {
			cmd.Root().SetErr(home.Log())
		}
		options := agentOptions(cmd)
		options.Slots, options.Service = int(slots), service
		if word != "" || wordFile != "" {
			invite, err := readInvitation(word, wordFile)
			if err != nil {
				return err
			}
			options.Invite = &invite
		}
		if err := home.Serve(cmd.Context(), options); err != nil {
			return err
		}
		return cli.Printf(cmd, map[string]volunteer.State{"state": volunteer.Stopped}, "")
	}
	cmd.AddCommand(
		newAgentStatusCommand(home),
		newAgentPauseCommand(home),
		newAgentResumeCommand(home),
		newAgentSetCommand(home),
		newSelfTestCommand(),
		newAgentServiceCommand("install", "Run the agent as a service, now and after each restart", func() error { return home.Install() }),
		newAgentServiceCommand("uninstall", "Stop and remove the service, but stay in the pool", func() error { return home.Uninstall() }),
	)
	return cmd
}

// readInvitation reads the file, or else the word. PowerShell saves text as UTF-16, or with a byte order mark.
func readInvitation(word, file string) (pki.Invite, error) {
	if file == "" {
		return pki.ParseInvite(word)
	}
	text, err := os.ReadFile(file)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return pki.Invite{}, err
	}
	return pki.ParseInvite(string(text))
}

func homeFlag(cmd *cobra.Command) *volunteer.Home {
	return (*volunteer.Home)(cmd.PersistentFlags().String("dir", string(volunteer.DefaultHome()), "the agent's folder"))
}

func agentOptions(cmd *cobra.Command) volunteer.Options {
	return volunteer.Options{Log: cmd.ErrOrStderr(), Logger: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
}

// newSelfTestCommand is also how an installed agent tests an update, and it looks for the version between spaces.
func newSelfTestCommand() *cobra.Command {
	return cli.Command("self-test", "Check that this program computes correctly here", "tidepool agent self-test",
		func(cmd *cobra.Command, _ []string) error {
			if err := agent.SelfTest(sandbox.DefaultEngine); err != nil {
				return err
			}
			return cli.Printf(cmd, map[string]string{"program": agent.Version()},
				"Tidepool %s computes correctly on this machine.\n", agent.Version())
		})
}

func newAgentStatusCommand(home *volunteer.Home) *cobra.Command {
	return cli.Command("status", "Show what the agent is doing, and what it has contributed", "tidepool agent status",
		func(cmd *cobra.Command, _ []string) error {
			return cli.Show(cmd, writeAgentStatus)(home.Status())
		})
}

func writeAgentStatus(w io.Writer, s volunteer.Status) {
	if s.State == volunteer.Working {
		fmt.Fprintf(w, "State        working on %d of %d cores\n", s.Running, s.Slots)
	} else {
		fmt.Fprintf(w, "State        %s: %s\n", s.State, s.Why)
	}
	if s.Owner != "" {
		fmt.Fprintf(w, "Worker       %d, of %s\n", s.Worker, s.Owner)
		fmt.Fprintf(w, "Standing     %s, with %s shards confirmed by others, when it last connected\n", s.Standing, humanize.Comma(int64(s.ConfirmedShards)))
		fmt.Fprintf(w, "Caps         %s of memory, %s of disk\n", humanize.IBytes(s.MemoryBytes), humanize.IBytes(s.DiskBytes))
	}
	if s.OfficeTerms != "" {
		fmt.Fprintf(w, "Office       by its terms, this machine works %s\n", s.OfficeTerms)
	}
	fmt.Fprintf(w, "Contributed  %s shards, in %v of a core's time\n", humanize.Comma(int64(s.Shards)), time.Duration(s.CoreSeconds)*time.Second)
	today := humanize.IBytes(s.Traffic.DayBytes)
	if s.TrafficCapBytes > 0 {
		today += " of " + humanize.IBytes(s.TrafficCapBytes)
	}
	if s.Traffic.Day != "" {
		fmt.Fprintf(w, "Traffic      %s on %s, and %s in all\n", today, s.Traffic.Day, humanize.IBytes(s.Traffic.Bytes))
	}
	if s.Program != "" {
		fmt.Fprintf(w, "Version      %s\n", s.Program)
	}
	if s.Update != "" {
		fmt.Fprintf(w, "Update       %s\n", s.Update)
	}
	if s.Undelivered > 0 {
		fmt.Fprintf(w, "Undelivered  %d answers, kept until the pool has them\n", s.Undelivered)
	}
}

func newAgentServiceCommand(name, short string, change func() error) *cobra.Command {
	return cli.Command(name, short, "tidepool agent "+name,
		func(cmd *cobra.Command, _ []string) error {
			if err := change(); err != nil {
				return err
			}
			return cli.Printf(cmd, map[string]string{"service": name + "ed"}, "The service is %sed.\n", name)
		})
}
