package replica

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// A comparedLedger gives its count as a digest after each entry, and can be made to err.
type comparedLedger struct {
	*ledger
	miscounts, outdated *atomic.Bool
}

func (l comparedLedger) Apply(index uint64, entry []byte, w Writer) any {
	if l.outdated.Load() {
		return NotUnderstood{errors.New("it is from the future")}
	}
	if l.miscounts.Load() {
		l.count.Add(1)
	}
	return Digest(l.ledger.Apply(index, entry, w).(uint64))
}

type faults struct{ miscounts, outdated atomic.Bool }

func startComparedGroup(t *testing.T) (*group, map[*member]*faults) {
	t.Parallel()
	g, planted := newGroup(t, 3, nil), map[*member]*faults{}
	for _, m := range g.members {
		planted[m] = new(faults)
		g.startCompared(m, planted[m])
	}
	g.converge()
	return g, planted
}

func (g *group) startCompared(m *member, planted *faults) {
	g.newMachine = func() (Machine, *ledger) {
		l := new(ledger)
		return comparedLedger{l, &planted.miscounts, &planted.outdated}, l
	}
	g.start(m)
}

func (g *group) leaderSees(m *member, what string, holds func(Member) bool) {
	g.t.Helper()
	g.eventually("the leader sees that "+m.cfg.Name+" "+what, func() bool {
		return slices.ContainsFunc(g.leader().host().Status().Members, func(seen Member) bool { return seen.Name == m.cfg.Name && holds(seen) })
	})
}

func TestMembersKnowEachOthersVersions(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	last := g.members[2]
	g.members[0].cfg.Version, g.members[1].cfg.Version = 2, 3
	g.start(g.members...)
	g.converge()
	if status := g.leader().host().Status(); !status.AllSupport(1) || status.AllSupport(2) {
		t.Fatalf("with versions 2, 3 and none: %+v", status)
	}
	g.stop(last)
	g.leaderSees(last, "may come back with any version", func(m Member) bool { return m.Version == 0 })
	last.cfg.Version = 2
	g.start(last)
	g.eventually("all support version 2", func() bool { return g.leader().host().Status().AllSupport(2) })
	if g.leader().host().Status().AllSupport(3) {
		t.Error("one member's version passes for everyone's")
	}
	must(t, g.leader().host().AddMember(t.Context(), "unstarted", "127.0.0.1:1"))
	g.eventually("an empty seat holds no version back", func() bool {
		status := g.leader().host().Status()
		return len(status.Members) == 4 && status.AllSupport(2)
	})
}

func TestAMemberStopsBeforeAnEntryThatItDoesNotUnderstand(t *testing.T) {
	g, planted := startComparedGroup(t)
	old := g.others(g.leader())[0]
	planted[old].outdated.Store(true)
	g.write(3, 100)
	g.says(old, "it is from the future")
	if err := old.stop(); err == nil || !strings.Contains(err.Error(), "cannot apply log entry") {
		t.Errorf("it ended with %v", err)
	}
	g.startCompared(old, new(faults))
	g.converge() // which finds a skipped entry
}

func TestALeaderThatDiffersIsRebuiltAndServesNoMore(t *testing.T) {
	g, planted := startComparedGroup(t)
	odd := g.leader()
	id := odd.id()
	odd.ledger.count.Add(1)
	g.write(1, 100)
	g.leaderSees(odd, "was rebuilt", func(m Member) bool { return m.Differences == 1 && m.Voter && m.ID != id })
	g.converge()

	for range 4 {
		leader := g.leader()
		if leader == odd {
			t.Fatal("it serves again")
		}
		g.stop(leader)
		g.write(1, 100) // which needs its vote
		if g.leader() == odd {
			t.Fatal("it serves again")
		}
		g.startCompared(leader, planted[leader])
		g.converge()
	}
}

func TestAMemberThatKeepsDifferingStaysOutUntilItIsRestarted(t *testing.T) {
	g, planted := startComparedGroup(t)
	odd := g.others(g.leader())[0]
	id := odd.id()
	planted[odd].miscounts.Store(true)
	g.write(1, 100) // each time, one digest must be enough
	g.leaderSees(odd, "was rebuilt", func(m Member) bool {
		return m.Differences == 1 && m.Voter && m.ID != id || m.Differences == maxDifferences
	})
	g.write(1, 100)
	g.says(odd, "even after it was rebuilt")
	g.leaderSees(odd, "is out", func(m Member) bool { return m.Differences == maxDifferences && !m.Reachable })
	g.stop(odd)
	g.startCompared(odd, new(faults))
	g.converge()
}

func TestTwoThatDisagreeWaitForTheThirdToSettleIt(t *testing.T) {
	g, planted := startComparedGroup(t)
	followers := g.others(g.leader())
	odd, absent := followers[0], followers[1]
	g.stop(absent)
	odd.ledger.count.Add(1)
	g.write(1, 100)
	g.leaderSees(odd, "disagrees", func(m Member) bool { return m.Disagrees && m.Differences == 0 })
	if !g.leader().host().Doubted() {
		t.Error("the leader trusts a state that no majority has")
	}
	g.leaderSees(absent, "is down", func(m Member) bool { return !m.Reachable })
	if leader := g.leader().host(); !leader.Doubted() || !leader.Status().AwaitsVerdict() {
		t.Error("the leader does not wait for the third")
	}
	g.startCompared(absent, planted[absent])
	g.leaderSees(odd, "was outvoted", func(m Member) bool { return m.Differences == 1 })
	g.converge()
	if g.leader().host().Doubted() {
		t.Error("the doubt outlives the verdict")
	}
}
