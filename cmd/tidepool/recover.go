package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/node"
)

func newRecoverCommand() *cobra.Command {
	cmd := command("recover", "Let a restore, or copies of the data folders, become the pool", "tidepool recover\ntidepool recover --lost c3", nil)
	cmd.Long = "Let a restore, or copies of the coordinators' data folders, become the pool. Run it on the\n" +
		"host of `tidepool restore`, or of any copy, once all coordinators have been started. It asks\n" +
		"each one that the pool has had what it holds, and refuses if any may have had newer data."
	lost := cmd.Flags().StringSlice("lost", nil, "give up whatever these coordinators hold: `NAME,...` or addresses")
	loadConfig := nodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		survey, err := node.Recover(cmd.Context(), config, *lost)
		if err != nil {
			return err
		}
		return cli.Print(cmd, map[string]any{"coordinators": survey.Findings}, func(w io.Writer) {
			for _, f := range survey.Findings {
				fmt.Fprintln(w, f.Host, f.Holds)
			}
			if !survey.Staged {
				fmt.Fprintln(w, "The pool goes on from these copies.")
				return
			}
			fmt.Fprintf(w, "The restore on %s is now the pool. It serves once most coordinators have caught up.\n", config.Name)
		})
	}
	return cmd
}
