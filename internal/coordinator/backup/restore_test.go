package backup

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A crampedDisk has one MiB beyond its reserve.
type crampedDisk struct{ vfs.FS }

func (crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 1<<30 + 1<<20}, nil
}

func TestARestoreLeavesTheOthersRoomToCopyIt(t *testing.T) {
	data := []byte("depths")
	value, input := objects.NameOf(1, data), objects.NameOf(2, data)
	in, err := newIntake(coordinator.Config{Replica: replica.Config{FS: crampedDisk{vfs.Default}, Dir: t.TempDir()}}, ledger.New(ledger.DefaultRules()))
	if err != nil {
		t.Fatal(err)
	}
	in.interim[ledger.ObjectName(value)], in.lasting[ledger.ObjectName(input)] = true, true
	err = errors.Join(in.take(t.Context(), value, data), in.take(t.Context(), input, data))
	if stored, _ := in.folder.List(t.Context()); err != nil || len(stored) != 1 || stored[0] != input {
		t.Errorf("it has stored %v: %v", stored, err)
	}
}
