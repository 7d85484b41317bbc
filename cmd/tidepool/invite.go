package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

func newInviteCommand() *cobra.Command {
	return parentCommand("invite", "Let volunteers' machines join",
		newInviteCreateCommand(),
		poolCommand("list", "List all invitations", "tidepool invite list",
			ask((*client.Client).Invitations, func(w io.Writer, list client.InvitationList) { writeInvitations(w, list.Invitations...) })),
		poolCommand("revoke ID", "Stop more machines from joining; those that have joined stay", "tidepool invite revoke 9c41d07e55aa3b12",
			askAbout((*client.Client).RevokeInvitation, func(w io.Writer, i client.Invitation) { writeInvitations(w, i) })),
	)
}

func newInviteCreateCommand() *cobra.Command {
	var terms client.NewInvitation
	var valid time.Duration
	cmd := poolCommand("create OWNER", "Make an invitation, and print the word that a volunteer pastes",
		"tidepool invite create county-library --uses 40 --valid 72h",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			if terms.MaxUses == 0 || valid < time.Second {
				return errors.New("--uses must be at least 1, and --valid at least 1s")
			}
			terms.Owner, terms.ValidSeconds = args[0], int64(valid.Seconds())
			return show(cmd, func(w io.Writer, invitation client.Invitation) {
				// Only the word goes to standard output, so that a script can take it.
				writeInvitations(cmd.ErrOrStderr(), invitation)
				if invitation.OwnerEach && invitation.MaxUses > 1 {
					cmd.PrintErrln("warning: whoever holds this invitation can confirm their own answers, and so seal a wrong result. Give each volunteer one of their own.")
				}
				fmt.Fprintln(w, invitation.Word)
			})(pool.Invite(cmd.Context(), terms))
		})
	flags := cmd.Flags()
	flags.Uint64Var(&terms.MaxUses, "uses", 1, "how many machines may join")
	flags.DurationVar(&valid, "valid", 7*24*time.Hour, "how long they have to do so")
	flags.StringVar(&terms.Group, "group", "", "let them run this group's confidential jobs too")
	flags.BoolVar(&terms.OwnerEach, "owner-each", false, "count each machine as its own owner: only for machines that you set up yourself")
	flags.BoolVar(&terms.Vouched, "vouched", false, "vouch for the machines, so that they settle disputes")
	flags.StringSliceVar(&terms.Gateways, "gateway", nil, "the host:port addresses that they dial (default: yours)")
	flags.StringVar(&terms.CAPin, "ca-pin", "", `whom they trust there: "web-pki" behind a reverse proxy (default: your pin)`)
	flags.StringVar(&terms.Cache, "cache", "", "the `URL` of an HTTP cache in their office, from which they fetch inputs")
	return cmd
}

func writeInvitations(w io.Writer, invitations ...client.Invitation) {
	writeRows(w, "ID OWNER GROUP USED EXPIRES", invitations, func(i client.Invitation) []any {
		owner, expires := i.Owner, when(i.Expires)
		if i.OwnerEach {
			owner += " (one each)"
		}
		if i.Vouched {
			owner += " (vouched)"
		}
		if i.Revoked {
			expires = "revoked"
		}
		return []any{i.ID, owner, i.Group, fmt.Sprintf("%d of %d", i.Uses, i.MaxUses), expires}
	})
}
