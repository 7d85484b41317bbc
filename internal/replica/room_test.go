package replica

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A smallDisk says that it holds so many bytes. While hangs is set, nothing can make a store on it.
type smallDisk struct {
	vfs.FS
	dir   string
	bytes atomic.Int64
	hangs atomic.Bool
}

func usedBytes(dir string) (used int64) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || strings.Contains(path, "ballast") {
			return nil //nolint:nilerr // files come and go
		}
		if info, err := entry.Info(); err == nil {
			used += info.Size()
		}
		return nil
	})
	return used
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.bytes.Load()), AvailBytes: uint64(max(d.bytes.Load()-usedBytes(d.dir), 0))}, nil
}

func (d *smallDisk) MkdirAll(dir string, mode fs.FileMode) error {
	_, isNew := d.Stat(dir)
	for isNew != nil && strings.Contains(dir, storePrefix) && d.hangs.Load() {
		time.Sleep(time.Millisecond)
	}
	return d.FS.MkdirAll(dir, mode)
}

// awayUntilItNeedsASnapshot returns a stopped member that has most of the group's 12 MB.
func awayUntilItNeedsASnapshot(t *testing.T) (*group, *member, *smallDisk) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	for _, m := range g.members {
		m.cfg.Patience = time.Second
	}
	g.start(g.members...)
	g.write(50, 200_000)
	g.converge()
	away := g.others(g.leader())[0]
	had := away.host().Status().Applied
	g.stop(away)
	g.eventually("the logs are compacted", func() bool {
		g.write(1, 20_000)
		for _, m := range g.others(away) {
			if first, _ := m.host().node.log.FirstIndex(); first <= had+2 {
				return false
			}
		}
		return true
	})
	disk := &smallDisk{FS: vfs.Default, dir: away.cfg.Dir}
	disk.bytes.Store(1 << 30)
	away.cfg.FS = disk
	return g, away, disk
}

func TestAMemberWithNoRoomForASecondStoreGivesUpItsVoteAndMakesRoom(t *testing.T) {
	tier.Long(t)
	g, away, disk := awayUntilItNeedsASnapshot(t)
	oldID := g.leader().host().Status().Members[g.leader().host().node.roster().find(away.cfg.Name)].ID
	disk.bytes.Store(usedBytes(away.cfg.Dir) + usedBytes(g.leader().cfg.Dir)/2)
	g.start(away)
	g.converge()
	if away.id() == oldID {
		t.Error("it votes under the id whose store it has deleted")
	}
}

func TestAMemberTakesItsVoteBackIfNoLeaderIsLeftToAdmitIt(t *testing.T) {
	tier.Long(t)
	g, away, disk := awayUntilItNeedsASnapshot(t)
	g.stop(g.others(g.leader(), away)...)
	disk.bytes.Store(usedBytes(away.cfg.Dir) + 1000)
	g.start(away)
	g.says(away, "no room for a snapshot")
	disk.bytes.Store(1 << 30)
	g.converge()
}

func (n *Node) roster() (r Roster) {
	n.locked(func() { r = n.newest })
	return r
}

func TestAMemberThatNoSnapshotFitsSaysSoAndCatchesUpOnceTheStateIsSmall(t *testing.T) {
	tier.Long(t)
	g, away, disk := awayUntilItNeedsASnapshot(t)
	disk.bytes.Store(5_000_000)
	g.start(away)
	g.says(away, "no room for a snapshot, and it tries again")
	g.propose([]byte{0}) // deletes all
	clear(g.acknowledged)
	g.converge()
}

func TestAPeerThatHangsInMidTransferIsNotReadyAndPinsNothing(t *testing.T) {
	tier.Long(t)
	g, away, disk := awayUntilItNeedsASnapshot(t)
	disk.hangs.Store(true)
	g.start(away)
	defer disk.hangs.Store(false)
	g.eventually("it takes a snapshot", func() (receiving bool) {
		away.host().node.locked(func() { receiving = away.host().node.snapshot.receiving })
		return receiving
	})
	if status := away.host().Status(); !status.Behind {
		t.Errorf("it says %+v", status)
	}
	leader := g.leader()
	g.propose([]byte{0})
	clear(g.acknowledged)
	g.eventually("the leader's disk empties", func() bool {
		g.write(1, 2000)
		return usedBytes(leader.cfg.Dir) < 8_000_000
	})
	disk.hangs.Store(false)
	g.converge()
}
