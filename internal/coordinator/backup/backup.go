// Package backup writes all that a pool has stored into one file, and makes a coordinator's data folder from that.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A backup is backupLine, a snapshot, and an archive of objects. That of a pool without objects is the snapshot alone.
const backupLine = "tidepool backup 2\n"

// Write writes everything that was committed before the call, on the leader, which goes on working meanwhile.
func Write(ctx context.Context, c *coordinator.Coordinator, w io.Writer) error {
	defer c.Replica().BeginTransfer()()
	term := c.Replica().Status().Term
	pinnedOnOthers, release := c.Objects().PinOnOthers(ctx)
	defer release()
	interim, err := interimObjects(c)
	if err != nil {
		return err
	}
	// The snapshot is taken between now and its first byte, so the pin has all its objects.
	pin := c.Objects().Inventory.PinAll()
	defer pin.Release()
	var names []objects.Name
	err = c.Replica().Backup(ctx, prefacedWriter{w, sync.OnceValue(func() (err error) {
		names = pin.Names()
		if len(names) > 0 {
			_, err = io.WriteString(w, backupLine)
		}
		return err
	})})
	if err != nil || len(names) == 0 {
		return err
	}
	if interim, err = stillInterim(c, interim); err != nil {
		return err
	}
	// A later leader deletes from a bucket, and knows of no pin.
	pinned := func() bool { return pinnedOnOthers() && c.Replica().Status().Term == term }
	return c.Objects().WriteArchive(ctx, w, names, interim, pinned)
}

func interimObjects(c *coordinator.Coordinator) (interim []objects.Name, err error) {
	err = c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for _, name := range l.InterimObjects() {
			interim = append(interim, objects.Name(name))
		}
		return nil
	})
	return interim, err
}

// stillInterim leaves out the objects of jobs that have been sealed since, perhaps before the snapshot.
func stillInterim(c *coordinator.Coordinator, interim []objects.Name) ([]objects.Name, error) {
	lasting := map[objects.Name]bool{}
	err := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for name := range l.Objects() {
			lasting[objects.Name(name)] = true
		}
		for _, name := range l.InterimObjects() {
			delete(lasting, objects.Name(name))
		}
		return nil
	})
	return slices.DeleteFunc(interim, func(name objects.Name) bool { return lasting[name] }), err
}

type prefacedWriter struct {
	w       io.Writer
	preface func() error
}

func (p prefacedWriter) Write(data []byte) (int, error) {
	if err := p.preface(); err != nil {
		return 0, err
	}
	return p.w.Write(data)
}

// Restore fills a stopped coordinator's empty data folder from a backup file, or from a surviving data folder.
func Restore(ctx context.Context, config coordinator.Config, from string) error {
	member := config.Replica
	if info, err := os.Stat(from); err == nil && info.IsDir() {
		member.RestoreRest = func() error { return restoreObjects(ctx, config, objectsOfFolder(ctx, from)) }
		return replica.Salvage(member, from, coordinator.RestoreEntry())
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
	return replica.Restore(member, backup, coordinator.RestoreEntry())
}

type takeObject = func(objects.Name, []byte) error

func restoreObjects(ctx context.Context, config coordinator.Config, all func(takeObject) error) error {
	folder, bucket, err := config.OpenShelves()
	if err != nil {
		return err
	}
	var shelf objects.Shelf = folder
	if bucket != nil {
		shelf = bucket
	}
	return all(func(name objects.Name, data []byte) error { return shelf.Write(ctx, name, data) })
}

func objectsOfFolder(ctx context.Context, data string) func(takeObject) error {
	return func(take takeObject) error {
		folder, err := objects.OpenFolder(vfs.Default, data)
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
				err = take(name, object)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", data, err)
			}
		}
		return nil
	}
}
