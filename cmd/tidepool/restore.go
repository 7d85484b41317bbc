package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/node"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE|FOLDER",
		Short: "Rebuild a lost pool from a backup, on one stopped coordinator",
		Long: "Rebuild a lost pool from a backup, or from the newest surviving data folder.\n" +
			"Stop all coordinators, move their data folders aside, and run this on one of them.\n" +
			"Whatever the backup or folder lacks is lost.\n" +
			"A pool that still has a majority of its disks needs no restore: it mends itself.",
		Example: "  tidepool restore pool.backup --config " + defaultNodeConfig,
		Args:    cobra.ExactArgs(1),
	}
	loadConfig := nodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		if err := node.Restore(config, args[0]); err != nil {
			return err
		}
		members := slices.Sorted(maps.Keys(config.Coordinators))
		return cli.Print(cmd, map[string]any{"data": config.Data, "coordinators": members}, func(w io.Writer) {
			fmt.Fprintf(w, "Restored into %s. Now start %s: the empty ones catch up from %s.\n", config.Data, strings.Join(members, ", "), config.Name)
		})
	}
	return cmd
}
