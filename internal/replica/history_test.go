package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A's and B's disks hold writes. B's goes back unseen, and B and C go on so far that A would be sent a snapshot.
func TestADivergedMemberTakesNoSnapshot(t *testing.T) {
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
			t.Errorf("the diverged member was given a learner's seat: %+v", status.Members)
		}
	}
	g.stop(g.members...)
	g.start(g.members...)
	g.acknowledged = confirmed
	g.converge()
}

// extended returns a log with more entries. They start with a new leader's, which is empty.
func extended(random *rand.Rand, log []*pb.Entry) []*pb.Entry {
	term := uint64(roster.FoundingTerm)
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

// historyOf is that of a member which has kept terms only from some entry on.
func historyOf(log []*pb.Entry, from int) rollback.History {
	at := checkpoint.Checkpoint{Applied: roster.Founding}
	for i, e := range log {
		if i >= from {
			at.NoteTerm(e)
		}
		at.Applied = wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	return at.History()
}

func TestHistoriesDifferOnlyIfTheyHaveForked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		shared := extended(random, nil)
		shared = shared[:1+random.IntN(len(shared))]
		one, other := extended(random, shared), extended(random, shared)
		part := func() rollback.History { return historyOf(one[:random.IntN(len(one)+1)], random.IntN(len(one))) }
		if a, b := part(), part(); a.Compare(b) != 0 || a.Compare(b.Since(a)) != 0 {
			t.Fatalf("%v and %v are one history", a, b)
		}
		a, b := historyOf(one, 0), historyOf(other, 0)
		if order := a.Compare(b.Since(a)); order == 0 || cmp.Compare(order, 0) != -b.Compare(a.Since(b)) {
			t.Fatalf("%v and %v have forked, and compare as %d and %d", a, b, order, b.Compare(a.Since(b)))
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
		g.eventually("it has counted any halt", func() bool {
			var halted [1]byte
			if m.cfg.Counters != nil {
				_, _ = m.cfg.Counters.ReadAt(halted[:], haltedAt)
			}
			return (halted[0] != 0) == (m.cfg.Halted != nil)
		})
	}
	g.stop(g.members...)
	for _, m := range g.members {
		putBack = append(putBack, keep(m))
	}
	return putBack
}

// These are offsets in the file of counters, which is a stored format.
const latestAt, writesAt, leftAt, haltedAt = 0, 32, 48, 96

// An undoableCounters remembers its bytes from just before its count of writes last changed.
type undoableCounters struct {
	rollback.CounterFile
	before []byte
}

func (u *undoableCounters) WriteAt(data []byte, offset int64) (int, error) {
	const counts = 5 * 8 // up to and with Writes
	was := make([]byte, leftAt)
	if _, _ = u.ReadAt(was, latestAt); offset == latestAt && !bytes.Equal(was[:counts], data[:counts]) {
		u.before = was
	}
	return u.CounterFile.WriteAt(data, offset)
}

func forgetLastCounts(t *testing.T, g *group) {
	for _, m := range g.members {
		u := m.cfg.Counters.(*undoableCounters)
		_, err := u.CounterFile.WriteAt(u.before, latestAt)
		must(t, err)
	}
}

func countOneMoreWrite(t *testing.T, g *group) {
	for _, m := range g.members {
		var writes [8]byte
		_, err := m.cfg.Counters.ReadAt(writes[:], writesAt)
		must(t, err)
		_, err = m.cfg.Counters.WriteAt(binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(writes[:])+1), writesAt)
		must(t, err)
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
		{"they were killed in a sync", true, true, forgetLastCounts},
		{"the copies went on", false, true, nil},
		{"they are not the last", true, false, func(t *testing.T, g *group) { g.runAndCopy(t) }},
		{"they lack one write", true, false, countOneMoreWrite},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := newGroup(t, 3, nil)
			g.openCounters()
			for _, m := range g.members {
				m.cfg.Counters = &undoableCounters{CounterFile: m.cfg.Counters}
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
	g.openCounters()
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
