package replica

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func startGroup(t *testing.T, size int) *group {
	t.Parallel()
	g := newGroup(t, size, nil)
	g.start(g.members...)
	g.write(10, 5000)
	g.converge()
	return g
}

func TestRestartsKeepEverything(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		t.Run(strings.Repeat("c", size), func(t *testing.T) {
			g := startGroup(t, size)
			id := g.members[0].id()
			g.write(40, 20_000)
			g.stop(g.members...)
			g.start(g.members[:size/2+1]...) // a bare majority
			g.converge()
			g.start(g.members[size/2+1:]...)
			g.converge()
			if g.members[0].id() != id {
				t.Error("an intact disk was replaced")
			}
		})
	}
}

func TestFollowerRefuses(t *testing.T) {
	g := startGroup(t, 3)
	follower := g.others(g.leader())[0].host()
	err := await(t.Context(), func(done func(error)) { follower.Propose([]byte("entry"), func(_ any, err error) { done(err) }) })
	if !errors.Is(err, ErrNotLeader) {
		t.Errorf("Propose: %v", err)
	}
	must(t, follower.Close())
	if err := await(t.Context(), follower.Read); !errors.Is(err, ErrNotLeader) {
		t.Errorf("Read after Close: %v", err)
	}
}

func TestLeaderWithoutMajorityConfirmsNothing(t *testing.T) {
	g := startGroup(t, 3)
	leader := g.leader()
	must(t, await(t.Context(), leader.host().Read))
	g.stop(g.others(leader)...)
	if err := await(t.Context(), leader.host().Read); !errors.Is(err, ErrNotLeader) {
		t.Errorf("Read: %v", err)
	}
	g.says(leader, "is silent")
}

func TestLongAbsenceNeedsSnapshot(t *testing.T) {
	g := startGroup(t, 3)
	absent := g.others(g.leader())[0]
	had := absent.host().Status().Applied
	g.stop(absent)
	g.eventually("the log is compacted", func() bool {
		g.write(1, 200_000)
		first, _ := g.leader().host().node.log.FirstIndex()
		return first > had+2
	})
	g.start(absent)
	g.converge()
}

func TestEmptyDiskRejoins(t *testing.T) {
	g := startGroup(t, 3)
	for _, m := range g.members {
		id := m.id()
		g.stop(m)
		must(t, os.RemoveAll(m.cfg.Dir))
		g.start(m)
		g.write(5, 5000)
		g.converge()
		if status := m.host().Status(); m.id() == id || len(status.Members) != 3 {
			t.Fatalf("id %d became %d, in %+v", id, m.id(), status)
		}
	}
}

func TestOperatorsChangeMembers(t *testing.T) {
	g := startGroup(t, 3)
	fourth := g.newMember()
	g.start(fourth)
	g.says(fourth, "until an operator adds it")
	must(t, g.onLeader(func(h *Host) error { return h.AddMember(t.Context(), "c4", fourth.cfg.Address) }))
	g.converge()

	removed := g.leader()
	must(t, removed.host().RemoveMember(t.Context(), removed.cfg.Name))
	g.says(removed, "removed or replaced")
	g.stop(removed)
	g.converge()

	drained := g.leader()
	must(t, drained.host().TransferLeadership(t.Context()))
	g.stop(drained)
	g.converge()

	g.refuses("no coordinator is named", func(h *Host) error { return h.RemoveMember(t.Context(), "c9") })
	g.eventually("the drained member counts as absent", func() bool {
		n := g.leader().host().node
		n.mu.Lock()
		defer n.mu.Unlock()
		return !n.present(n.peerNamed(drained.cfg.Name))
	})
	needed := g.others(removed, drained)[0]
	g.refuses("no majority", func(h *Host) error { return h.RemoveMember(t.Context(), needed.cfg.Name) })
}

func (g *group) refuses(words string, request func(*Host) error) {
	g.t.Helper()
	if err := g.onLeader(request); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), words) {
		g.t.Errorf("got %v, want %q", err, words)
	}
}

func TestBackupAndRestore(t *testing.T) {
	tier.Long(t)
	g := startGroup(t, 3)
	g.write(3, 1<<20)
	var backup bytes.Buffer
	g.backUp(&backup)
	g.stop(g.members...)
	first, entry := g.members[1], numbered(1000, 16)
	if err := restoreFrom(first.cfg, bytes.NewReader(backup.Bytes()), entry); err == nil {
		t.Fatal("restored over a coordinator's data")
	}
	for _, m := range g.members[:2] {
		must(t, os.RemoveAll(m.cfg.Dir))
	}
	flipped := bytes.Clone(backup.Bytes())
	flipped[len(flipped)/2] ^= 1
	for _, bad := range [][]byte{nil, flipped, backup.Bytes()[:backup.Len()-8]} {
		if err := restoreFrom(first.cfg, bytes.NewReader(bad), entry); err == nil {
			t.Fatal("restored a bad backup")
		}
	}
	must(t, restoreFrom(first.cfg, &backup, entry))
	g.acknowledged[1000] = len(entry)

	g.start(first)
	g.says(first, "waits for `tidepool recover`")
	g.confirm(first)
	g.says(first, "waits for most coordinators")
	if g.leaderNow() != nil {
		t.Fatal("one disk of three serves")
	}
	g.start(g.members[0])
	g.converge()

	former := g.members[2]
	g.start(former)
	g.says(former, "has other data")
	g.stop(former)
	must(t, os.RemoveAll(former.cfg.Dir))
	g.start(former)
	g.converge()
}

func TestSalvageFromTheLastDisk(t *testing.T) {
	g := startGroup(t, 3)
	g.fillStores()
	unstarted := g.newMember().cfg
	g.members = g.members[:3]
	must(t, g.onLeader(func(h *Host) error { return h.AddMember(t.Context(), unstarted.Name, unstarted.Address) }))
	g.converge()
	last, count := g.members[2], g.members[2].ledger.count.Load()
	g.stop(g.members...)
	survivor := last.cfg.Dir
	for _, m := range g.members {
		m.cfg.Dir = t.TempDir()
	}
	if err := salvageFrom(last.cfg, t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "not the data folder") {
		t.Errorf("from an empty folder: %v", err)
	}
	last.cfg.Replaces = true
	must(t, salvageFrom(last.cfg, survivor, numbered(1000, 16)))
	g.acknowledged[1000] = 16
	g.start(g.members...)
	g.confirm(last)
	g.converge()
	if got, members := last.ledger.count.Load(), last.host().Status().Members; got < count+2 || len(members) != 3 {
		t.Errorf("%d entries became %d, with %+v", count, got, members)
	}
}

func TestAFailureIsReportedThoughTheHostIsToldToStop(t *testing.T) {
	t.Parallel()
	failure := errors.New("the disk has failed")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for range 20 { // Run may notice either first
		host, err := Open(Config{Name: "c1", Address: "127.0.0.1:1", Dir: t.TempDir()}, new(ledger))
		must(t, err)
		host.node.check(failure)
		if err := host.Run(stopped); !errors.Is(err, failure) {
			t.Fatalf("Run returned %v", err)
		}
	}
}
