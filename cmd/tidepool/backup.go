package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
)

func newBackupCommand() *cobra.Command {
	return poolCommand("backup FILE", "Save a consistent copy of all that the pool stores, while it runs", "tidepool backup pool.backup",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			size, err := saveBackupAnewIfCut(cmd.Context(), pool, args[0])
			if err != nil {
				return err
			}
			_ = pool.NoteBackup(cmd.Context()) // without it, as in a pool of an earlier release, the last backup only seems older
			return cli.Printf(cmd, map[string]any{"file": args[0], "bytes": size},
				"wrote %s (%s). It holds every analyst's data: keep it safe.\n", args[0], humanize.IBytes(uint64(size)))
		})
}

var errBrokeOff = errors.New("the backup was cut short")

// saveBackupAnewIfCut outlasts a change of leader. The next cannot continue the last one's copy.
func saveBackupAnewIfCut(ctx context.Context, pool *client.Client, path string) (size int64, err error) {
	const tries = 4 // enough for three coordinators to be restarted in turn
	for try := 0; try == 0 || try < tries && errors.Is(err, errBrokeOff); try++ {
		size, err = saveBackup(ctx, pool, path)
	}
	return size, err
}

// saveBackup never replaces a backup that may hold the last copy of something. It keeps one that lacks data under a new name.
func saveBackup(ctx context.Context, pool *client.Client, path string) (int64, error) {
	var lost error
	size, err := atomicfile.Stream(path, 0o600, func(w io.Writer) error {
		var head backup.Head
		err := pool.Backup(ctx, io.MultiWriter(w, &head))
		if len(head) > 0 && errors.Is(err, client.ErrUnavailable) {
			return fmt.Errorf("%w: %w", errBrokeOff, err)
		}
		if err == nil && head.MayLack(path) {
			return fmt.Errorf("%s has changes that the pool lacks, so it is left as it was. It is of another pool, or this one has been rolled back or restored since: keep it, and back up under a new name", path)
		}
		if !errors.Is(err, client.ErrLostObjects) {
			return err
		}
		if _, absent := os.Stat(path); absent == nil {
			return fmt.Errorf("%w, so %s is left as it was: keep it, back up under a new name, and see `tidepool doctor`", err, path)
		}
		lost = fmt.Errorf("wrote %s, but %w: keep your earlier backups and the data folders, and see `tidepool doctor`", path, err)
		return nil
	})
	return size, cmp.Or(err, lost)
}

func newRestoreCommand() *cobra.Command {
	cmd := command("restore FILE|FOLDER...", "Rebuild a lost pool from backups or data folders, on one stopped coordinator",
		"tidepool restore pool.backup --config "+defaultNodeConfig, nil)
	cmd.Long = "Rebuild a lost pool from backups and surviving data folders. Name all that you have:\n" +
		"it takes the newest ledger among them, and each file and result from any that has it.\n" +
		"Stop all coordinators, move their data folders aside, and run this on one of them.\n" +
		"Then start them all, and run `tidepool recover` on the same host.\n" +
		"It ends every token, invitation and share, and prints a new operator's token.\n" +
		"It refuses, and says what is lacking, if anything may be lost.\n" +
		"A pool that still has a majority of its disks needs no restore: it mends itself.\n" +
		"To try a backup beside a running pool, restore it under new keys from `tidepool init`."
	replaces := cmd.Flags().Bool("replace-pool", false, "the coordinators that node.toml leaves out are gone, so recover need not hear them")
	acceptsLoss := cmd.Flags().Bool("accept-loss", false, "go on without what it names as lost")
	cmd.Flags().Bool("add-operator", false, "") // every restore does, and scripts for release 0.7.0 still ask
	_ = cmd.Flags().MarkHidden("add-operator")
	loadConfig := nodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		restored, err := node.Restore(config, args, node.RestoreOptions{ReplacePool: *replaces, AcceptLoss: *acceptsLoss})
		if err != nil {
			return err
		}
		if err := launch.NoteRestore(config.Dir(), restored.Token); err != nil {
			cmd.PrintErrf("warning: `tidepool up` will not find the new token: %v\n", err)
		}
		members := slices.Sorted(maps.Keys(config.Coordinators))
		return cli.Printf(cmd, map[string]any{"data": config.Data, "restored": restored, "coordinators": members, "token": restored.Token},
			"%sRestored %s into %s. Now start %s, and then run `tidepool recover` on %s.\n"+
				"No earlier token, invitation or share works in the restored pool. Put this line in your operator's config:\n\ntoken = '%s'\n\n"+
				"Once the pool serves, run `tidepool account reissue FOLDER` and `tidepool worker confirm`.\n"+
				"If no gateway or keeper has survived, repeat every later `worker ban` and `pool revoke-gateway` first.\n",
			strings.Join(append(restored.Losses, ""), "\n"), restored.From, config.Data, strings.Join(members, ", "), config.Name, restored.Token)
	}
	return cmd
}
