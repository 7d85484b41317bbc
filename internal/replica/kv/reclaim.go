package kv

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// Pebble judges what a deleted range would free by its tables alone, so it may keep the blob files for ever.
// Each deleted prefix is therefore noted behind this byte until it has been compacted. The notes are a store's own:
// no snapshot or backup has them.
const deletedSpace = 2

const reclaimInterval = 20 * time.Second

func deletedKey(prefix []byte) []byte { return append([]byte{deletedSpace}, prefix...) }

// keepReclaiming gives back the disk of deleted prefixes, in at most a tenth of the time.
func (s *Pebble) keepReclaiming(ctx context.Context, options *pebble.Options) {
	for pause := reclaimInterval; wait.For(ctx, pause); {
		start := time.Now()
		err := s.reclaim(ctx, options.FS)
		if errors.Is(err, ErrDamaged) { // a compaction reports its own failure
			options.EventListener.BackgroundError(err)
		}
		// An idle Pebble does not notice that a blob file has become old enough to rewrite. This makes it look.
		_ = s.View().Close()
		pause = max(reclaimInterval, 10*time.Since(start))
	}
}

func (s *Pebble) reclaim(ctx context.Context, fs vfs.FS) error {
	var prefixes [][]byte
	err := s.Scan(deletedKey(nil), func(key, _ []byte) error {
		prefixes = append(prefixes, bytes.Clone(key[1:]))
		return nil
	})
	if err != nil || len(prefixes) == 0 || !s.canReclaim(fs) {
		return err
	}
	for _, prefix := range prefixes {
		// The note goes first, since the prefix may be deleted again meanwhile.
		if err := s.db.Delete(deletedKey(prefix), pebble.NoSync); err != nil {
			return err
		}
		// This flushes the deletion if need be.
		if err := s.db.Compact(ctx, prefix, afterPrefix(prefix), false); err != nil {
			return err
		}
	}
	return nil
}

// canReclaim wants no open view, which would keep what is deleted, and room for a copy
// of a few tables, without which a compaction would use up the log's ballast.
func (s *Pebble) canReclaim(fs vfs.FS) bool {
	const fewTables = 256 << 20
	metrics := s.db.Metrics()
	usage, unknown := fs.GetDiskUsage(s.dir)
	roomy := unknown != nil || usage.AvailBytes > min(fewTables, uint64(metrics.Total().TablesSize))
	return roomy && metrics.Snapshots.Count == 0
}

// garbageRatio is the share of dead values past which Pebble rewrites blob files. A rewrite that runs out of
// room keeps what it has written, and waits for ever. So none starts unless the disk has room for a few files.
func (c Config) garbageRatio() float64 {
	const usual, never = 0.2, 1
	const fewFilesBytes, smallDiskShare = 256 << 20, 16
	if usage, unknown := c.FS.GetDiskUsage(c.FS.PathDir(c.Dir)); unknown == nil && usage.AvailBytes < min(fewFilesBytes, usage.TotalBytes/smallDiskShare) {
		return never
	}
	return usual
}
