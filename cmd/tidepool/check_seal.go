package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

var sealStateWords = map[client.SealState]string{
	client.SealStands:   "it stands: nothing has contradicted this result",
	client.SealDisputed: "DISPUTED",
	client.SealDeleted:  "the job was deleted, so the pool no longer rechecks it: only a replay can confirm it now",
	client.SealUnknown:  "the pool has no record of this result: only a replay can confirm it now",
}

func newCheckSealCommand() *cobra.Command {
	var pin poolKeyFlag
	var config client.Config
	cmd := command("check-seal FILE", "Ask the pool whether an export has been disputed since it was made",
		"tidepool check-seal study.zip --gateway pool.example.org:7400 --ca-pin PIN",
		func(cmd *cobra.Command, args []string) error {
			export, err := pin.open(args[0])
			if err != nil {
				return err
			}
			defer export.Close()
			if len(config.Gateways) == 0 {
				if config, err = client.LoadConfig(""); err != nil {
					return fmt.Errorf("give --gateway and --ca-pin, as %w", err)
				}
			}
			check, err := client.CheckSeal(cmd.Context(), config, export.Seal)
			if err := show(cmd, writeSealCheck)(check, err); err != nil || check.State == client.SealStands {
				return err
			}
			return cli.AfterResult(errors.New(describeSeal(check)))
		})
	cmd.Long = "Ask the pool whether an export has been disputed since it was made. It fails unless the seal stands.\n" +
		"It needs no account: give the pool's address and pin, or set " + client.ConfigVariable + "."
	pin.register(cmd)
	cmd.Flags().StringSliceVar(&config.Gateways, "gateway", nil, "a `host:port` of the pool")
	cmd.Flags().StringVar(&config.CAPin, "ca-pin", "", "the `pin` of the pool's authority, or web-pki")
	cmd.MarkFlagsRequiredTogether("gateway", "ca-pin")
	return cmd
}

func newStartChecksCommand() *cobra.Command {
	return poolCommand("start-checks JOB", "Start a sealed job's checks now, in your share", "tidepool start-checks 5f0c2a9be1d4773a",
		askAbout((*client.Client).StartChecks, writeJob))
}

func describeSeal(check client.SealCheck) string {
	if check.Dispute != nil {
		return fmt.Sprintf("%s: %v", sealStateWords[check.State], check.Dispute)
	}
	return sealStateWords[check.State]
}

func writeSealCheck(w io.Writer, check client.SealCheck) {
	writeField(w, "job", check.Job)
	writeField(w, "result hash", check.ResultHash.String())
	writeField(w, "seal", describeSeal(check))
	if check.Rechecking > 0 {
		writeField(w, "rechecking", count(check.Rechecking)+" shards are being run again, since a voter was caught or banned: ask again later")
	}
	if check.Doubted > 0 {
		writeField(w, "in doubt", count(check.Doubted)+" shards lost a voter who was caught or banned, and too few owners were left to confirm them: replay the export, or have another owner join")
	}
	writeChecks(w, check.Checks, check.Job)
	writeTwoVotes(w, check.TwoVoteShards)
	writeField(w, "checked at", check.CheckedAt.Format(time.RFC3339))
}

func writeChecks(w io.Writer, checks *client.Checks, job string) {
	if checks == nil || checks.Done+checks.Left == 0 {
		return
	}
	text := fmt.Sprintf("%s of %s are done", count(checks.Done), count(checks.Done+checks.Left))
	switch {
	case checks.Asked:
		text += ", and the rest are under way"
	case checks.Left > 0:
		text += fmt.Sprintf("; `tidepool start-checks %s` starts the rest now", job)
	}
	writeField(w, "checks", text)
}

func writeTwoVotes(w io.Writer, shards *uint64) {
	if shards != nil && *shards > 0 {
		writeField(w, "two votes", count(*shards)+" shards rest on two votes, until the pool's checks have given them a third")
	}
}
