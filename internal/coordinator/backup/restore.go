package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Restore fills a stopped coordinator's empty data folder from a backup file, or from a surviving data folder.
// The restored pool also has the account added, unless that is nil.
func Restore(ctx context.Context, config coordinator.Config, from string, added *schema.Account) error {
	date, err := restoreDate(ctx, config)
	if err != nil {
		return err
	}
	member, first := config.Replica, coordinator.RestoreEntries(added, date)
	if info, err := os.Stat(from); err == nil && info.IsDir() {
		member.RestoreRest = func() error { return restoreObjects(ctx, config, objectsOfFolder(ctx, from)) }
		return replica.Salvage(member, from, first...)
	}
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	backup := bufio.NewReader(file)
	if line, _ := backup.Peek(len(backupLine)); string(line) == backupLine {
		_, _ = backup.Discard(len(line)) // they are buffered
		member.RestoreRest = func() error {
			return restoreObjects(ctx, config, func(take takeObject) error {
				leftOut, err := objects.ReadArchive(backup, take)
				if leftOut > 0 {
					slog.Warn("the disk has no room for some values of unfinished jobs, whose shards will run again", "objects", leftOut)
				}
				return err
			})
		}
	}
	return replica.Restore(member, backup, first...)
}

// restoreDate is the least that the epoch becomes. Gateways refuse one that is earlier than the last restore's,
// and two pools with the same one would delete from the same folder of their bucket.
func restoreDate(ctx context.Context, config coordinator.Config) (time.Time, error) {
	date := max(time.Now().Unix(), config.Replica.Noted.RestoredAt+1)
	if config.Bucket != nil {
		bucket, err := objects.OpenBucket(*config.Bucket)
		if err != nil {
			return time.Time{}, err
		}
		// A data folder can be restored while the bucket is down, and a right clock needs no listing.
		if date, err = bucket.FirstUnusedEpoch(ctx, date); err != nil {
			slog.Warn("the bucket cannot be listed, so only the clock keeps this restore from an earlier one's folder", "error", err)
		}
	}
	return time.Unix(date, 0), nil
}

type takeObject = func(name objects.Name, data []byte, interim bool) error

func restoreObjects(ctx context.Context, config coordinator.Config, all func(takeObject) error) error {
	folder, bucket, err := config.OpenShelves()
	if err != nil {
		return err
	}
	var pace objects.Pace
	return all(func(name objects.Name, data []byte, interim bool) error {
		if bucket != nil {
			return bucket.WritePatiently(ctx, &pace, name, data)
		}
		// The others must copy all that this disk has before they vote, and then they have a log and ballast besides.
		if space, unknown := folder.Space(); interim && unknown == nil && space.Room() < name.Size+space.Reserve() {
			return objects.ErrFull
		}
		return folder.Write(ctx, name, data)
	})
}

func objectsOfFolder(ctx context.Context, data string) func(takeObject) error {
	return func(take takeObject) error {
		folder, err := objects.OpenFolder(replica.ReadOnlyFS{FS: vfs.Default}, data)
		if err != nil {
			return err
		}
		names, err := folder.List(ctx)
		if err != nil {
			return err
		}
		for _, name := range names {
			object, err := objects.ReadChecked(ctx, folder, name)
			if errors.Is(err, objects.ErrDamaged) {
				continue // the rest is still worth having, and doctor reports it if it is wanted
			} else if err == nil {
				err = take(name, object, false)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", data, err)
			}
		}
		return nil
	}
}
