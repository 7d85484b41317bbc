package main

import (
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newUpholdCommand() *cobra.Command {
	return poolCommand("uphold JOB", "Lift a dispute once a vouched job has sealed the same result", "tidepool uphold 5f0c2a9be1d4773a",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			if err := pool.Uphold(cmd.Context(), args[0]); err != nil {
				return err
			}
			return cli.Printf(cmd, map[string]any{"job": args[0], "upheld": true}, "lifted the dispute of job %s\n", args[0])
		})
}
