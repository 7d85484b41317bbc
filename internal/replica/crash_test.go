package replica

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func crashable() vfs.FS { return vfs.NewCrashableMem() }

// load proposes on whoever leads until it is stopped, and records what succeeds.
func (g *group) load() (stop func()) {
	var mu sync.Mutex
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for !stopped.Load() {
				mu.Lock()
				g.next++
				number, size := g.next, 8+int(g.next*7919%20_000)
				mu.Unlock()
				if g.proposeAnywhere(numbered(number, size)) {
					mu.Lock()
					g.acknowledged[number] = size
					mu.Unlock()
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	return func() {
		stopped.Store(true)
		writers.Wait()
	}
}

func (g *group) proposeAnywhere(entry []byte) bool {
	for _, m := range g.members {
		if host := m.host(); host != nil && host.Status().Role == Leader {
			return await(g.t.Context(), func(done func(error)) { host.Propose(entry, func(_ any, err error) { done(err) }) }) == nil
		}
	}
	return false
}

// Pebble cannot run in the simulator, so its part in a power cut is tested here.
func TestPowerCutsUnderLoad(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	g := newGroup(t, 3, crashable)
	// Holding power stops every disk between two calls, so that all are cut at one moment.
	var power sync.RWMutex
	disks := map[*member]*vfs.MemFS{}
	plugIn := func(m *member, disk *vfs.MemFS) {
		disks[m] = disk
		m.cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				power.RLock()
				defer power.RUnlock()
			}
			return nil
		}))
	}
	for _, m := range g.members {
		plugIn(m, vfs.NewCrashableMem())
	}
	g.start(g.members...)
	stop := g.load()
	for round := range 12 {
		g.leader()
		victims := g.members
		if round%3 == 1 { // so that a later cut may meet its snapshot
			victims = []*member{g.members[random.IntN(3)]}
		}
		time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
		power.Lock()
		for _, m := range victims {
			m.host().node.Stop()
		}
		for _, m := range victims {
			plugIn(m, disks[m].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}))
		}
		power.Unlock()
		g.stop(victims...)
		if len(victims) == 1 {
			time.Sleep(400 * time.Millisecond)
		}
		g.start(victims...)
		for _, m := range victims {
			if why := m.host().Status().Why; strings.Contains(why, "damaged:") {
				t.Fatalf("a power cut was taken for damage: %s", why)
			}
		}
	}
	stop()
	g.converge()
}

// A failingDisk makes writes fail, or wait, while it is switched on.
type failingDisk struct {
	on   atomic.Bool
	fail func(errorfs.Op) error
}

func startFailingGroup(t *testing.T, fail func(errorfs.Op) error) (g *group, leader *member, disk *failingDisk) {
	t.Parallel()
	g = newGroup(t, 3, crashable)
	disks := map[*member]*failingDisk{}
	for _, m := range g.members {
		disk := &failingDisk{fail: fail}
		disks[m] = disk
		m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if disk.on.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return disk.fail(op)
			}
			return nil
		}))
	}
	g.start(g.members...)
	g.converge()
	leader = g.leader()
	disks[leader].on.Store(true)
	return g, leader, disks[leader]
}

func TestFullDiskHandsOverAndResumes(t *testing.T) {
	g, full, disk := startFailingGroup(t, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})
	g.write(50, 20_000)
	g.says(full, "no space left on device")
	disk.on.Store(false)
	g.converge()
}

func TestSlowDiskHandsOver(t *testing.T) {
	g, slow, disk := startFailingGroup(t, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(400 * time.Millisecond)
		}
		return nil
	})
	g.eventually("another leader", func() bool { g.write(1, 100); return g.leader() != slow })
	disk.on.Store(false)
	g.converge()
}

// Linux reports a failed sync as a bare EIO. That is no damage: what was stored before is sound.
func TestFailedSyncStopsAndNamesTheFile(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"/log/", ".sst"} {
		t.Run(files, func(t *testing.T) {
			g, failed, disk := startFailingGroup(t, func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, files) {
					return syscall.EIO
				}
				return nil
			})
			id := failed.id()
			g.eventually("it stops", func() bool {
				g.write(1, 20_000)
				return failed.host().ctx.Err() != nil || strings.Contains(failed.host().Status().Why, "damaged")
			})
			if err := failed.stop(); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), files) {
				t.Errorf("got %v", err)
			}
			disk.on.Store(false)
			g.start(failed)
			if g.converge(); failed.id() != id {
				t.Error("it gave up its disk")
			}
		})
	}
}

func TestNewFolderSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"/var/lib/tidepool/data", "/data/"} {
		g, disk := newGroup(t, 1, nil), vfs.NewCrashableMem()
		m := g.members[0]
		m.cfg.FS, m.cfg.Dir = disk, dir
		g.start(m)
		g.write(1, 100)
		m.cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		g.stop(m)
		g.start(m)
		g.converge()
	}
}

func TestFailingDiskStopsAndNamesTheFile(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"/log/", ".sst"} {
		t.Run(files, func(t *testing.T) {
			g, failed, disk := startFailingGroup(t, func(op errorfs.Op) error {
				if strings.Contains(op.Path, files) {
					return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.EROFS}
				}
				return nil
			})
			g.eventually("it stops", func() bool { g.write(1, 20_000); return failed.host().ctx.Err() != nil })
			if err := failed.stop(); !errors.Is(err, syscall.EROFS) || !strings.Contains(err.Error(), files) {
				t.Errorf("got %v", err)
			}
			disk.on.Store(false)
			g.start(failed)
			g.converge()
		})
	}
}
