package replica

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheLogKeepsLessOfASmallDiskThatRunsShort(t *testing.T) {
	t.Parallel()
	const diskBytes = 8 << 20
	g := newGroup(t, 1, nil)
	m := g.members[0]
	disk := &smallDisk{FS: vfs.Default, dir: m.cfg.Dir}
	disk.bytes.Store(diskBytes)
	m.cfg.FS, g.sizes.Keep = disk, 2*diskBytes
	g.start(m)
	g.write(30, 200_000)
	g.eventually("the log leaves most of the disk", func() bool { return usedBytes(filepath.Join(m.cfg.Dir, "log")) < diskBytes/4 })
}

func TestASmallDisksLogGrowsAndShrinksInSmallSteps(t *testing.T) {
	t.Parallel()
	const diskBytes = 64 << 20
	g := newGroup(t, 1, nil)
	m := g.members[0]
	disk := &smallDisk{FS: vfs.Default, dir: m.cfg.Dir}
	disk.bytes.Store(diskBytes)
	m.cfg.FS, g.sizes = disk, Sizes{}
	g.start(m)
	g.write(30, 200_000)
	segments, _ := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*"))
	for _, segment := range segments {
		if bytes := usedBytes(segment); bytes > diskBytes/32 {
			t.Errorf("one file of the log has %d bytes, which is over a quarter of the reserve", bytes)
		}
	}
}
