package replica

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A's and B's disks hold writes. B's goes back unseen, and B and C go on so far that A would be sent a snapshot.
func TestAWitnessTakesNoSnapshot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	g := newCrashableGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.start(a, b, c)
	g.converge()
	g.stop(a, b, c)
	g.start(a, b)
	g.converge()
	goBack := snapshotOf(b)
	g.write(3, 100)
	lost := entryKey(numbered(g.next, 100))
	g.eventually("A has stored that they are committed", func() (stored bool) {
		n := a.host().node
		n.locked(func() { stored = n.durable.Commit == n.lastIndex })
		return stored
	})
	g.stop(a, b)
	goBack()
	for range 3 { // so that B passes the mark that A has of it
		g.start(b, c)
		g.write(20, 20_000)
		g.stop(b, c)
	}
	g.start(b, c)
	for _, m := range g.others(a) {
		g.eventually("a compaction", func() bool {
			g.write(5, 20_000)
			first, _ := m.host().node.log.FirstIndex()
			return first > 30
		})
	}
	g.start(a)
	g.says(a, "restore the pool from its data folder")
	g.eventually("the leader knows", func() bool { return g.leader().host().Status().Lost != "" })
	if _, err := a.host().Store().Get(lost); err != nil {
		t.Error(err)
	}
}

// All are started on earlier copies, and work on. The newer folders then come back in turn, and none has flushed its last writes.
func TestNewerDisksThatComeBackInTurnAreKept(t *testing.T) {
	tier.Long(t)
	g := startGroup(t, 3)
	copies := func() (putBack []func()) {
		for _, m := range g.members {
			g.eventually("it has stored what is committed", func() (stored bool) {
				n := m.host().node
				n.locked(func() { stored = n.durable.Commit == n.lastIndex })
				return stored
			})
		}
		g.stop(g.members...)
		for _, m := range g.members {
			putBack = append(putBack, copyOf(t, m))
		}
		return putBack
	}
	g.converge()
	earlier := copies()
	g.start(g.members...)
	g.write(3, 100)
	g.converge()
	newer, confirmed := copies(), maps.Clone(g.acknowledged)
	for _, putBack := range earlier {
		putBack()
	}
	for range 2 { // so that they pass the newer disks' marks
		g.start(g.members...)
		g.write(20, 100)
		g.stop(g.members...)
	}
	g.start(g.members...)
	g.write(1, 100)
	for i, m := range g.members {
		if g.stop(m); i == 1 {
			time.Sleep(3 * time.Second) // so long that the first takes it for absent
		}
		newer[i]()
		if g.start(m); i == 0 {
			g.says(m, "restore the pool from its data folder")
		}
		time.Sleep(time.Second)
		if status := g.members[2].host().Status(); i == 0 && len(status.Members) != len(g.members) {
			t.Errorf("the witness was given a learner's seat: %+v", status.Members)
		}
	}
	g.stop(g.members...)
	g.start(g.members...)
	g.acknowledged = confirmed
	g.converge()
}

// extended returns a log with more entries. They start with a new leader's, which is empty.
func extended(random *rand.Rand, log []*pb.Entry) []*pb.Entry {
	term := uint64(foundingTerm)
	if log = slices.Clone(log); len(log) > 0 {
		term = log[len(log)-1].GetTerm()
	}
	for range 1 + random.IntN(3) {
		term += 1 + random.Uint64N(2)
		for i := range 2 + random.IntN(3) {
			log = append(log, &pb.Entry{Index: new(uint64(len(log) + 2)), Term: new(term), Data: numbered(random.Uint64(), min(i, 1)*8)})
		}
	}
	return log
}

// historyOf is that of a member which has kept reigns only from some entry on.
func historyOf(log []*pb.Entry, from int) History {
	at := checkpoint{Applied: founding}
	for i, e := range log {
		if i >= from {
			at.noteReign(e)
		}
		at.Applied = wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	return at.history()
}

func TestHistoriesDifferOnlyIfTheyHaveForked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		shared := extended(random, nil)
		shared = shared[:1+random.IntN(len(shared))]
		one, other := extended(random, shared), extended(random, shared)
		part := func() History { return historyOf(one[:random.IntN(len(one)+1)], random.IntN(len(one))) }
		if a, b := part(), part(); a.compare(b) != 0 || a.compare(b.since(a)) != 0 {
			t.Fatalf("%v and %v are one history", a, b)
		}
		a, b := historyOf(one, 0), historyOf(other, 0)
		if order := a.compare(b.since(a)); order == 0 || cmp.Compare(order, 0) != -b.compare(a.since(b)) {
			t.Fatalf("%v and %v have forked, and compare as %d and %d", a, b, order, b.compare(a.since(b)))
		}
	}
}

// runAndCopy has the whole group run for a while, and then copies each folder.
func (g *group) runAndCopy(t *testing.T) (putBack []func()) {
	return g.runAndKeep(3, func(m *member) func() { return copyOf(t, m) })
}

func (g *group) runAndKeep(writes int, keep func(*member) func()) (putBack []func()) {
	g.start(g.members...)
	g.write(writes, 100)
	g.converge()
	for _, m := range g.members {
		g.eventually("it has tallied any halt", func() (halted bool) {
			m.host().node.readTally(haltedAt, &halted)
			return halted == (m.cfg.Halted != nil)
		})
	}
	g.stop(g.members...)
	for _, m := range g.members {
		putBack = append(putBack, keep(m))
	}
	return putBack
}

// An undoableTally remembers its bytes from just before its count of writes last changed.
type undoableTally struct {
	TallyFile
	before []byte
}

func (u *undoableTally) WriteAt(data []byte, offset int64) (int, error) {
	const counts = 5 * 8 // up to and with Writes
	was := make([]byte, leftAt)
	if _, _ = u.ReadAt(was, latestAt); offset == latestAt && !bytes.Equal(was[:counts], data[:counts]) {
		u.before = was
	}
	return u.TallyFile.WriteAt(data, offset)
}

func forgetLastTallies(t *testing.T, g *group) {
	for _, m := range g.members {
		u := m.cfg.Tally.(*undoableTally)
		_, err := u.TallyFile.WriteAt(u.before, latestAt)
		must(t, err)
	}
}

func tallyOneMoreWrite(_ *testing.T, g *group) {
	for _, m := range g.members {
		var latest tally
		stopped := &Node{cfg: m.cfg}
		stopped.readTally(latestAt, &latest)
		latest.Writes++
		stopped.writeTally(latestAt, latest)
	}
}

// All go back to copies. Then two of the three later folders are put back, and the third is emptied.
func TestMostNewerDisksResumeOnlyIfTheyAreWholeAndTheCopiesHadHalted(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, c := range []struct {
		name          string
		halted, whole bool
		// after changes what happened once the later folders had been copied.
		after func(*testing.T, *group)
	}{
		{"resume", true, true, nil},
		{"they were killed in a sync", true, true, forgetLastTallies},
		{"the copies went on", false, true, nil},
		{"they are not the last", true, false, func(t *testing.T, g *group) { g.runAndCopy(t) }},
		{"they lack one write", true, false, tallyOneMoreWrite},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := newGroup(t, 3, nil)
			g.openTallies()
			for _, m := range g.members {
				m.cfg.Tally = &undoableTally{TallyFile: m.cfg.Tally}
			}
			run := func() []func() { return g.runAndCopy(t) }
			earlier, atFirst := run(), maps.Clone(g.acknowledged)
			newer, confirmed := run(), maps.Clone(g.acknowledged)
			if c.after != nil {
				c.after(t, g)
			}
			for i, m := range g.members {
				if earlier[i](); c.halted {
					m.cfg.Halted = func() bool { return true }
				}
			}
			g.acknowledged = atFirst
			run()

			newer[0]()
			newer[1]()
			must(t, os.RemoveAll(g.members[2].cfg.Dir))
			for _, m := range g.members {
				m.cfg.Halted = nil
			}
			g.start(g.members[0]) // a start too soon does no harm
			g.stop(g.members[0])
			g.start(g.members...)
			if g.acknowledged = confirmed; c.halted && c.whole {
				g.converge()
				return
			}
			g.says(g.members[0], "restore the pool from the newest data folder")
			if time.Sleep(time.Second); g.leaderNow() != nil {
				t.Error("they go on without a confirmed write")
			}
		})
	}
}

// A's later disk passes for sound, and runs alone for a while. B's does not, since its copy was started once more.
func TestANewerDiskThatRunsAloneStillCountsAsReturned(t *testing.T) {
	t.Parallel()
	g := newCrashableGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.openTallies()
	earlier, atFirst := g.runAndKeep(3, snapshotOf), maps.Clone(g.acknowledged)
	newer, confirmed := g.runAndKeep(100, snapshotOf), maps.Clone(g.acknowledged)
	for i, m := range g.members {
		earlier[i]()
		m.cfg.Halted = func() bool { return true }
	}
	g.acknowledged = atFirst
	g.runAndKeep(3, snapshotOf)
	g.start(b)
	g.stop(b)

	newer[0]()
	newer[1]()
	c.cfg.FS = vfs.NewCrashableMem()
	for _, m := range g.members {
		m.cfg.Halted = nil
	}
	g.start(a)
	time.Sleep(time.Second)
	g.stop(a)
	g.start(g.members...)
	g.acknowledged = confirmed
	g.converge()
}
