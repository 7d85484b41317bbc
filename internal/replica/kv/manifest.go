package kv

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// mendManifests comes before a store is opened for writing. Pebble would take a damaged record for
// the manifest's end, and delete the files that come after it. A record that only the spare has is
// sound even after a crash, since Pebble writes it only once its files are durable.
func mendManifests(fs vfs.FS, dir string) error {
	names, _ := fs.List(dir) // Pebble reports that
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if !hasBetterSpare(fs, path) {
			continue
		}
		spare, err := fs.OpenReadWrite(sparePath(fs, path), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(spare.Sync(), spare.Close())
		}
		if err == nil {
			err = errors.Join(fs.Rename(sparePath(fs, path), path), wal.SyncDir(fs, dir))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func hasBetterSpare(fs vfs.FS, path string) bool {
	return isManifest(fs, path) && soundRecordsIn(fs, sparePath(fs, path)) > soundRecordsIn(fs, path)
}

func soundRecordsIn(fs vfs.FS, manifest string) (count int) {
	file, err := fs.Open(manifest)
	if err != nil {
		return 0
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; count++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return count
		}
	}
}
