package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newBackupCommand() *cobra.Command {
	return poolCommand("backup FILE", "Save a consistent copy of all that the pool stores, while it runs", "tidepool backup pool.backup",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			size, err := atomicfile.Stream(args[0], 0o600, func(w io.Writer) error { return pool.Backup(cmd.Context(), w) })
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]any{"file": args[0], "bytes": size}, func(w io.Writer) {
				fmt.Fprintf(w, "wrote %s (%s). It holds every analyst's data: keep it safe.\n", args[0], humanize.IBytes(uint64(size)))
			})
		})
}
