package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newBackupCommand() *cobra.Command {
	return poolCommand("backup FILE", "Save a consistent copy of all that the pool stores, while it runs", "tidepool backup pool.backup",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			size, err := saveBackup(cmd.Context(), pool, args[0])
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]any{"file": args[0], "bytes": size}, func(w io.Writer) {
				fmt.Fprintf(w, "wrote %s (%s). It holds every analyst's data: keep it safe.\n", args[0], humanize.IBytes(uint64(size)))
			})
		})
}

// saveBackup keeps a backup that lacks objects, but never in place of another, which may hold their last copies.
func saveBackup(ctx context.Context, pool *client.Client, path string) (int64, error) {
	var lost error
	size, err := atomicfile.Stream(path, 0o600, func(w io.Writer) error {
		err := pool.Backup(ctx, w)
		if !errors.Is(err, client.ErrLostObjects) {
			return err
		}
		if _, absent := os.Stat(path); absent == nil {
			return fmt.Errorf("%w, so %s is left as it was: keep it, back up under a new name, and see `tidepool doctor`", err, path)
		}
		lost = fmt.Errorf("wrote %s, but %w: keep your earlier backups, and see `tidepool doctor`", path, err)
		return nil
	})
	return size, cmp.Or(err, lost)
}
