package replica

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
		g.goOnFromCopies(g.members...)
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
	g.goOnFromCopies(g.members...)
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
