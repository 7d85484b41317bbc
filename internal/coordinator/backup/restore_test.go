package backup

import (
	"errors"
	"syscall"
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

var depths = []byte("depths")

// intakeOn returns one that waits for an unfinished job's value, and for an input.
func intakeOn(t *testing.T, disk vfs.FS) (in *intake, value, input objects.Name) {
	value, input = objects.NameOf(1, depths), objects.NameOf(2, depths)
	in, err := newIntake(coordinator.Config{Replica: replica.Config{FS: disk, Dir: t.TempDir()}}, ledger.New(ledger.DefaultRules()))
	if err != nil {
		t.Fatal(err)
	}
	in.interim[ledger.ObjectName(value)], in.lasting[ledger.ObjectName(input)] = true, true
	return in, value, input
}

func TestARestoreLeavesTheOthersRoomToCopyIt(t *testing.T) {
	in, value, input := intakeOn(t, crampedDisk{vfs.Default})
	err := errors.Join(in.take(t.Context(), value, depths), in.take(t.Context(), input, depths))
	if stored, _ := in.folder.List(t.Context()); err != nil || len(stored) != 1 || stored[0] != input {
		t.Errorf("it has stored %v: %v", stored, err)
	}
}

// A fullDisk says that it has room, and has none.
type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 8 << 30}, nil
}

func (fullDisk) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, syscall.ENOSPC }

func TestOnlyInterimObjectsMayBeLeftOutOfAFullDisk(t *testing.T) {
	in, value, input := intakeOn(t, fullDisk{vfs.Default})
	if err := in.take(t.Context(), value, depths); err != nil || len(in.interim) != 1 {
		t.Errorf("an unfinished job's value got %v, and %d count as left out", err, len(in.interim))
	}
	if err := in.take(t.Context(), input, depths); !errors.Is(err, objects.ErrFull) || len(in.lasting) != 1 {
		t.Errorf("an input got %v, and %d count as missing", err, len(in.lasting))
	}
}
