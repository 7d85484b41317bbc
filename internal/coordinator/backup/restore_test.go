package backup

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A crampedDisk has one MiB beyond its reserve.
type crampedDisk struct{ vfs.FS }

func (crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 1<<30 + 1<<20}, nil
}

func TestARestoreLeavesTheOthersRoomToCopyIt(t *testing.T) {
	config, data := coordinator.Config{Replica: replica.Config{FS: crampedDisk{vfs.Default}, Dir: t.TempDir()}}, []byte("depths")
	err := restoreObjects(t.Context(), config, func(take takeObject) error {
		if err := take(objects.NameOf(1, data), data, true); !errors.Is(err, objects.ErrFull) {
			t.Errorf("an unfinished job's value got %v", err)
		}
		return take(objects.NameOf(2, data), data, false)
	})
	if err != nil {
		t.Error(err)
	}
}
