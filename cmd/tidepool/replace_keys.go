package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

func newReplaceKeysCommand() *cobra.Command {
	var finish bool
	cmd := &cobra.Command{
		Use:   "replace-keys DIR",
		Short: "Give a pool a new CA key and signing key, while it runs",
		Long: "Give the pool whose folder from `tidepool init` is DIR a new CA key and signing key.\n" +
			"It takes two steps. After each, copy the hosts' folders again, and restart their\n" +
			"nodes one at a time. Agents and analysts need do nothing.",
		Example: "  tidepool replace-keys pool\n  tidepool replace-keys pool --finish",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			step := (*pki.Authority).Replace
			if finish {
				step = (*pki.Authority).Retire
			}
			plan, err := node.ChangeKeys(args[0], step)
			if err != nil {
				return err
			}
			keys, replacing := plan.Keys()
			return cli.Print(cmd, map[string]any{"keys": keys, "replacing": replacing}, func(w io.Writer) {
				fmt.Fprintf(w, "Copy each host's folder in %s to its %s, and restart the nodes one at a time.\n", args[0], defaultNodeConfig)
				if replacing {
					fmt.Fprintln(w, "The old keys still count. Once every node has restarted, run this again with --finish.")
				} else {
					fmt.Fprintf(w, "The old keys then open nothing. Publish %s: it says which key signed when.\n", filepath.Join(args[0], pki.HistoryFile))
				}
			})
		},
	}
	cmd.Flags().BoolVar(&finish, "finish", false, "retire the old keys, once every node has the new ones")
	return cmd
}
