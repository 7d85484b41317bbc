package agentcli

import (
	"errors"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/agent/volunteer"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newJoinCommand() *cobra.Command {
	var foreground, unattended bool
	var wordFile string
	cmd := cli.Command("join INVITATION", "Lend this machine's spare time to a pool", "tidepool join INVITATION --cores 2 --hours 22:00-07:00", nil)
	cmd.Long = cmd.Short + ", as a service if it can. tidepool agent set changes the terms."
	cmd.Args = cobra.ArbitraryArgs
	home := homeFlag(cmd)
	cmd.Flags().AddFlagSet(settingsFlags(new(volunteer.Considerate())))
	cmd.Flags().BoolVar(&foreground, "foreground", false, "run here, and install no service")
	cmd.Flags().BoolVar(&unattended, "unattended", false, "for scripts: replace the service or fail, and never run here")
	cmd.Flags().StringVar(&wordFile, "invitation-file", "", "read the invitation from this `file`, which ps does not show")
	cmd.MarkFlagsMutuallyExclusive("foreground", "unattended")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) == (wordFile == "") {
			return errors.New("give either an invitation or --invitation-file")
		}
		invite, err := readInvitation(strings.Join(args, ""), wordFile) // mail breaks a long word
		if err != nil {
			return err
		}
		join := home.Join
		if unattended {
			join = home.JoinAsService
		}
		joined, err := join(cmd.Context(), invite, func(s *volunteer.Settings) error { return applySettingsFlags(cmd, s) })
		if err != nil {
			return err
		}
		if !foreground && !unattended {
			if err := home.Install(); err != nil {
				cmd.PrintErrf("The agent will run here until you stop it, because we %v.\n", err)
				foreground, *home = true, home.Moved()
			}
		}
		err = cli.Printf(cmd, joined,
			"Joined as worker %d, of %s.\nIt works %v.\nSee it with: tidepool agent status\n", joined.Worker, joined.Owner, joined.Settings)
		if err != nil || !foreground {
			return err
		}
		return cli.AfterResult(home.Serve(cmd.Context(), agentOptions(cmd)))
	}
	return cmd
}

func newLeaveCommand() *cobra.Command {
	cmd := cli.Command("leave", "Stop the agent, tell the pool, and delete its service, key and files", "tidepool leave", nil)
	home := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := home.Uninstall(); err != nil {
			return err
		}
		last, err := home.Leave(cmd.Context())
		if err != nil {
			return err
		}
		if last.Untold != "" {
			cmd.PrintErrf("The pool was not told, so a small one may wait for this machine until its operator bans it: %s\n", last.Untold)
		}
		return cli.Printf(cmd, last,
			"This machine has left the pool, after %s shards. Thank you.\n", humanize.Comma(int64(last.Shards)))
	}
	return cmd
}
