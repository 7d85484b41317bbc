package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

func newFleetCommand() *cobra.Command {
	return poolCommand("fleet", "Show the fleet's size, standing, platforms and agent versions", "tidepool fleet",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			return show(cmd, func(w io.Writer, fleet client.Fleet) {
				writeField(w, "workers", fmt.Sprintf("%s of %s connected, from %s owners", count(fleet.Connected), count(fleet.Enrolled), count(fleet.Owners)))
				writeField(w, "slots", fmt.Sprintf("%s of %s busy", count(fleet.Busy), count(fleet.Slots)))
				writeField(w, "standing", tally(fleet.Standings))
				writeField(w, "versions", tally(fleet.Versions))
				writeField(w, "platforms", tally(fleet.Platforms))
			})(pool.Fleet(cmd.Context()))
		})
}
