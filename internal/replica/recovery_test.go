package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func copyOf(t *testing.T, m *member) (restore func()) {
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(m.cfg.Dir)))
	return func() { must(t, errors.Join(os.RemoveAll(m.cfg.Dir), os.CopyFS(m.cfg.Dir, os.DirFS(copied)))) }
}

// Only A and B hold a write. B forgets it while A is down. B and C must wait for A.
func TestHardOrder(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, why := range []string{"its disk is empty", "its files are copies"} {
		t.Run(why, func(t *testing.T) {
			g := startGroup(t, 3)
			a, b, c := g.members[0], g.members[1], g.members[2]
			g.stop(a, b, c)
			forget := copyOf(t, b)
			if strings.Contains(why, "empty") {
				forget = func() { must(t, os.RemoveAll(b.cfg.Dir)) }
			}
			g.start(a, b)
			g.write(1, 100)
			g.stop(a, b)
			forget()
			g.start(b, c)
			g.says(b, why)
			g.says(c, "c1 is silent, c2")
			if time.Sleep(2 * time.Second); g.leaderNow() != nil {
				t.Fatal("B and C went on without the write")
			}
			g.start(a)
			g.converge()
		})
	}
}

func TestOldMajorityWaits(t *testing.T) {
	g := startGroup(t, 3)
	g.stop(g.members...)
	restores := []func(){copyOf(t, g.members[0]), copyOf(t, g.members[1])}
	g.start(g.members...)
	g.converge()
	g.stop(g.members...)
	restores[0]()
	restores[1]()
	g.start(g.members...)
	g.says(g.members[0], "older than a peer remembers (c3)")
	g.says(g.members[1], "older than a peer remembers (c3)")
	g.says(g.members[0], "restore the pool from the newest data folder")
}

// They cannot tell this from two copies of the newest disks.
func TestTwoOldCopiesWaitWhenTheThirdDiskIsLost(t *testing.T) {
	g := startGroup(t, 3)
	g.stop(g.members...)
	putBack := []func(){copyOf(t, g.members[0]), copyOf(t, g.members[1])}
	g.start(g.members...)
	g.converge()
	g.stop(g.members...)
	putBack[0]()
	putBack[1]()
	must(t, os.RemoveAll(g.members[2].cfg.Dir))
	g.start(g.members...)
	g.eventually("they wait or lead", func() bool {
		return g.leaderNow() != nil || strings.Contains(g.members[0].host().Status().Why, "c3 is empty")
	})
	if time.Sleep(time.Second); g.leaderNow() != nil {
		t.Error("they go on without a confirmed write")
	}
}

// A's and B's disks hold a write. B's goes back in a way that no file shows, and B and C go on without it.
func TestAWitnessOfLostWritesStaysAndSaysSo(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, func() vfs.FS { return vfs.NewCrashableMem() })
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.start(a, b, c)
	g.converge()
	g.stop(a, b, c)
	earlier := b.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	g.start(a, b)
	g.write(3, 100)
	g.converge()
	g.eventually("A has stored that they are committed", func() (stored bool) {
		n := a.host().node
		n.locked(func() { stored = n.durable.Commit == n.lastIndex })
		return stored
	})
	g.stop(a, b)
	b.cfg.FS = earlier
	for range 3 { // so that their terms pass A's
		g.start(b, c)
		g.write(3, 100)
		g.stop(b, c)
	}
	g.start(a, c)
	g.says(a, "restore the pool from its data folder")
	g.eventually("C knows", func() bool { return strings.HasPrefix(c.host().Status().Lost, "c1") })
	g.says(c, "c1 holds writes that the others have lost")
	g.stop(a)
}

// damage flips a byte early in each file that matches.
func damage(t *testing.T, m *member, pattern string) {
	paths, err := filepath.Glob(filepath.Join(m.cfg.Dir, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		data[len(data)/8] ^= 0xff
		must(t, os.WriteFile(path, data, 0o600))
		must(t, os.RemoveAll(filepath.Join(filepath.Dir(path), "spare-"+filepath.Base(path)+".bin"))) // or a start would mend a manifest
	}
}

// fillStores writes until every member has flushed values, and compacted its log.
func (g *group) fillStores() {
	for _, m := range g.members {
		g.eventually("a compaction", func() bool {
			g.write(5, 20_000)
			first, _ := m.host().node.log.FirstIndex()
			return first > 20
		})
	}
}

func TestDamageIsMendedFromPeers(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, pattern := range []string{"log/*.log", "store-*/*.sst", "store-*/*.blob", "store-*/MANIFEST-*"} {
		t.Run(filepath.Base(pattern), func(t *testing.T) {
			g := startGroup(t, 3)
			g.fillStores()
			g.write(1, 2000) // which only the log holds, or its damage might need no new store
			g.converge()
			m := g.members[0]
			id, store := m.id(), m.storeNumber()
			g.stop(m)
			damage(t, m, pattern)
			g.start(m)
			g.eventually("a new store", func() bool {
				err := m.host().Store().Scan(entryKey(nil), func(key, value []byte) error {
					if want := numbered(numberOf(key[1:]), len(value)); string(want) != string(value) {
						t.Fatal("damaged data was served")
					}
					return nil
				})
				return m.storeNumber() != store && m.storeNumber() != 0 && err == nil
			})
			g.converge()
			if strings.HasPrefix(pattern, storePrefix) && m.id() != id {
				t.Error("it has given up its vote, though its log was sound")
			}
		})
	}
}

func TestLoneCoordinatorStopsAndNamesTheFile(t *testing.T) {
	g := startGroup(t, 1)
	m := g.members[0]
	g.stop(m)
	damage(t, m, "log/*.log")
	if _, err := Open(m.cfg, new(ledger)); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), ".log is damaged") {
		t.Errorf("got %v", err)
	}
}

func TestFolderHasOneUser(t *testing.T) {
	g := startGroup(t, 1)
	if _, err := Open(g.members[0].cfg, new(ledger)); err == nil || !strings.Contains(err.Error(), "another coordinator") {
		t.Errorf("got %v", err)
	}
}

func folderBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // files come and go
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

func TestDisksLevelOff(t *testing.T) {
	tier.Long(t)
	g := startGroup(t, 3)
	for range 10 {
		g.write(20, 100_000)
		g.propose([]byte{0}) // deletes them all
		clear(g.acknowledged)
	}
	for _, m := range g.members {
		g.eventually("20 MB of deleted values are gone", func() bool {
			g.write(1, 20_000)
			g.propose([]byte{0})
			return folderBytes(m.cfg.Dir) < 2<<20
		})
	}
}

// openTallies gives each member a tally of its own, on the real disk.
func (g *group) openTallies() {
	for _, m := range g.members {
		file, err := os.Create(filepath.Join(g.t.TempDir(), "tally"))
		must(g.t, err)
		g.t.Cleanup(func() { file.Close() })
		m.cfg.Tally = file
	}
}

// snapshotOf takes one of a member's device, which must be a crashable one. Going back to it leaves no sign in any file.
func snapshotOf(m *member) (goBack func()) {
	earlier := m.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	return func() { m.cfg.FS = earlier }
}

func newCrashableGroup(t *testing.T) *group {
	return newGroup(t, 3, func() vfs.FS { return vfs.NewCrashableMem() })
}

// loseAWriteToASnapshot leaves only A with a write that A and B have confirmed, and starts B and C.
func (g *group) loseAWriteToASnapshot() (a, b *member) {
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.start(a, b, c)
	g.converge()
	g.stop(a, b, c)
	g.start(a, b)
	g.converge()
	goBack := snapshotOf(b)
	g.write(1, 100)
	g.stop(a, b)
	goBack()
	g.start(b, c)
	return a, b
}

func TestAFolderThatWentBackInPlaceIsFoundOutByItsTally(t *testing.T) {
	t.Parallel()
	g := newCrashableGroup(t)
	g.openTallies()
	a, b := g.loseAWriteToASnapshot()
	if time.Sleep(2 * time.Second); g.leaderNow() != nil {
		t.Fatal("B and C went on without the write")
	}
	g.says(b, "its files are copies")
	g.start(a)
	g.converge()
}

func TestATallyThatLagsOrIsAnothersAccusesNobody(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	g.openTallies()
	a, b := g.members[0], g.members[1]
	g.start(g.members...)
	g.converge()
	g.stop(g.members...)
	lagging := a.cfg.Tally
	a.cfg.Tally = nil
	g.start(g.members...)
	g.converge()
	g.stop(g.members...)
	a.cfg.Tally, b.cfg.Tally = lagging, g.members[2].cfg.Tally
	g.start(a, b)
	g.converge()
}

func TestASnapshotCountsAsAppliedOnlyOnceTheStoreShowsIt(t *testing.T) {
	tier.Long(t)
	g, away, disk := awayUntilItNeedsASnapshot(t)
	disk.hangs.Store(true)
	g.start(away)
	n, release := away.host().node, make(chan struct{})
	loadIt := sync.OnceFunc(func() { close(release) })
	defer loadIt()
	g.eventually("a snapshot is on its way", func() (receiving bool) {
		n.locked(func() { receiving = n.snapshot.receiving })
		return receiving
	})
	n.do(func() { n.addTask(func() { <-release }) }) // the machine is busy
	disk.hangs.Store(false)
	g.eventually("the snapshot is stored", func() (stored bool) {
		n.locked(func() { stored = n.snapshot.restored != 0 && n.applied.Applied.Index >= n.snapshot.restored })
		return stored
	})
	if got, has := away.host().Status().Applied, n.machineAt.Load(); got > has {
		t.Errorf("it says that it has applied %d entries, and its store has %d", got, has)
	}
	loadIt()
	g.converge()
}

func TestAVoterTakesItsNameBackFromALearner(t *testing.T) {
	tier.Long(t)
	g := startGroup(t, 3)
	leader := g.leader()
	voter := g.others(leader)[0]
	g.converge()
	g.stop(voter)
	oldHost := g.newMember()
	oldHost.cfg.Name, oldHost.cfg.Incomplete = voter.cfg.Name, func() bool { return true }
	g.start(oldHost)
	g.eventually("the old host is a learner", func() bool { return oldHost.host().Status().Role == Learner })
	g.write(1, 8)
	g.stop(leader)
	g.start(voter)
	g.write(1, 8)
}

func TestAnEmptyMemberOnANewHostFindsALeaderThatItsSettingsMisplace(t *testing.T) {
	g := startGroup(t, 3)
	leader := g.leader()
	dead, follower := g.others(leader)[0], g.others(leader)[1]
	g.stop(dead)
	heir := g.newMember()
	heir.cfg.Name = dead.cfg.Name
	heir.cfg.Peers = map[string]string{leader.cfg.Name: "127.0.0.1:1", follower.cfg.Name: follower.cfg.Address}
	g.start(heir)
	g.converge()
}
