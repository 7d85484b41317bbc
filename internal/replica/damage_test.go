package replica

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func (m *member) storeNumber() (number uint64) {
	n := m.host().node
	n.locked(func() { number = n.state.Store })
	return number
}

func (m *member) isSound(t *testing.T) bool {
	return m.host().CheckDisk(t.Context()) == nil && m.host().Status().Why == ""
}

// damageOldEntries flips a byte near the end of the oldest segment that the running member's log uses.
func damageOldEntries(t *testing.T, m *member) {
	// Behind the chore that deletes the segments which were compacted.
	n, tidied := m.host().node, make(chan struct{})
	n.do(func() { n.addChore(func() error { close(tidied); return nil }) })
	<-tidied
	paths, err := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*.log"))
	must(t, err)
	file, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	must(t, err)
	info, _ := file.Stat()
	_, err = file.WriteAt([]byte("a bad sector"), info.Size()-200)
	must(t, errors.Join(err, file.Close()))
}

// settleStores has every member flush all that it has applied.
func (g *group) settleStores() {
	g.converge()
	for _, m := range g.members {
		n, flushed := m.host().node, make(chan struct{})
		g.eventually("no flush is under way", func() (idle bool) { n.locked(func() { idle = !n.flushing }); return idle })
		n.do(func() {
			n.addTask(func() {
				n.runner.flush()
				n.do(func() { n.addChore(func() error { close(flushed); return nil }) })
			})
		})
		<-flushed
		g.eventually("the log is compacted", func() (idle bool) { n.locked(func() { idle = !n.diskBusy() }); return idle })
	}
}

// The one sound copy lacks the last writes, so one of the damaged has to lead first.
func TestTwoDamagedStoresAreMendedFromASoundOneThatLags(t *testing.T) {
	t.Parallel()
	for _, patterns := range [][]string{{"MANIFEST-*", "*.sst"}, {"*.blob", "*.blob"}} {
		t.Run(strings.Join(patterns, " "), func(t *testing.T) {
			g := startGroup(t, 3)
			g.fillStores()
			g.converge()
			damaged, sound := g.members[:2], g.members[2]
			g.stop(sound)
			g.write(3, 100)
			ids := []uint64{damaged[0].id(), damaged[1].id()}
			g.stop(damaged...)
			for i, m := range damaged {
				damage(t, m, "store-*/"+patterns[i])
			}
			g.start(g.members...)
			for _, m := range damaged {
				g.eventually(m.cfg.Name+" is mended", func() bool { return m.isSound(t) })
			}
			if g.converge(); !slices.Equal(ids, []uint64{damaged[0].id(), damaged[1].id()}) {
				t.Error("one has given up its vote")
			}
		})
	}
}

func TestAMemberWithABrokenStoreVotesButServesNobody(t *testing.T) {
	g := startGroup(t, 3)
	g.fillStores()
	broken, other := g.members[0], g.members[1]
	g.converge()
	g.stop(g.members[1:]...)
	g.stop(broken)
	damage(t, broken, "store-*/MANIFEST-*")
	g.start(broken)
	g.says(broken, "is damaged")
	if _, err := broken.host().Store().Get(countKey); !errors.Is(err, ErrNoStore) || !broken.host().Status().Behind {
		t.Errorf("a read gave %v, and its status is %+v", err, broken.host().Status())
	}
	g.start(other)
	g.write(1, 100)
	g.eventually("it is mended", func() bool { return broken.isSound(t) })
	g.converge()
}

func TestFlawsInEveryStoreStopNobodyAndRefuseARemoval(t *testing.T) {
	g := startGroup(t, 3)
	g.fillStores()
	g.settleStores()
	// A store that still has the damaged blocks in its cache sends a sound copy, and all are mended.
	g.stop(g.members...)
	g.start(g.members...)
	for _, m := range g.members {
		g.eventually(m.cfg.Name+" has started", func() bool { return m.isSound(t) })
	}
	for _, m := range g.members {
		damage(t, m, "store-*/*.blob")
	}
	for _, m := range g.members {
		if err := m.host().CheckDisk(t.Context()); !errors.Is(err, ErrDamaged) {
			t.Fatalf("the check gave %v", err)
		}
	}
	g.write(3, 100)
	g.eventually("the leader knows of each", func() bool {
		// The check or a snapshot may meet the damage first, and only the check knows the file.
		return slices.EqualFunc(g.leader().host().Status().Members, g.members, func(known Member, m *member) bool {
			return strings.HasPrefix(known.Damage, filepath.Join(m.cfg.Dir, "store-")) && strings.Contains(known.Damage, "checksum mismatch")
		})
	})
	err := g.onLeader(func(h *Host) error { return h.RemoveMember(t.Context(), "c3") })
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "sound stores") {
		t.Errorf("a removal gave %v", err)
	}
}

func TestDamagedEntriesThatWereAppliedStopNoRestart(t *testing.T) {
	t.Parallel()
	for _, checked := range []bool{false, true} {
		g := newGroup(t, 3, nil)
		g.start(g.members...)
		g.fillStores()
		g.write(3, 100)
		g.settleStores()
		for _, m := range g.members {
			if damageOldEntries(t, m); checked {
				if err := m.host().CheckDisk(t.Context()); !errors.Is(err, ErrDamaged) {
					t.Fatalf("the check gave %v", err)
				}
				g.eventually("the log is sound again", func() bool { return m.isSound(t) })
			}
		}
		g.stop(g.members...)
		g.start(g.members...)
		g.converge()
	}
}

// The checkpoint in its log is from when it was alone.
func TestTheFirstOfAGroupThatHasGrownIsMendedToo(t *testing.T) {
	g := startGroup(t, 1)
	first := g.members[0]
	for range 2 {
		added := g.newMember()
		g.start(added)
		must(t, g.onLeader(func(h *Host) error { return h.AddMember(t.Context(), added.cfg.Name, added.cfg.Address) }))
		g.converge()
	}
	g.stop(first)
	damage(t, first, "store-*/MANIFEST-*")
	g.start(first)
	g.eventually("it is mended", func() bool { return first.isSound(t) })
	g.converge()
}

// It starts with no peer up, so that none can have made good what it has forgotten.
func TestAMemberWithADamagedLogKeepsItsIDOnlyWithAllItsPromises(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		at          func(size int) int
		mustGiveWay bool
	}{
		"the header":    {func(int) int { return 20 }, true},
		"an early byte": {func(size int) int { return size / 8 }, false},
		"a late byte":   {func(size int) int { return size * 7 / 8 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3)
			g.write(20, 100)
			g.converge()
			m := g.members[0]
			before := m.host().node
			g.stop(g.members...)
			paths, err := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*.log"))
			must(t, err)
			data, err := os.ReadFile(slices.Max(paths))
			must(t, err)
			data[test.at(len(data))] ^= 0xff
			must(t, os.WriteFile(slices.Max(paths), data, 0o600))

			g.start(m)
			n, fit := m.host().node, false
			n.locked(func() {
				last, _ := n.log.LastIndex()
				promised, _ := before.log.LastIndex()
				fit = n.standing() == Fit
				if fit && (test.mustGiveWay || last < promised || n.state.Term != before.durable.Term || n.state.Vote != before.durable.Vote) {
					t.Errorf("it would vote with %d of %d entries, and %+v in place of %+v", last, promised, n.state, before.durable)
				}
			})
			g.start(g.others(m)...)
			if g.converge(); !fit && m.id() == before.durable.ID {
				t.Error("it votes under the id whose promises it has lost")
			}
		})
	}
}

func TestACoordinatorIsNotSparedWhileAnotherIsDown(t *testing.T) {
	g := startGroup(t, 3)
	n := g.members[0].host().node
	canBeSpared := func() (can bool) {
		n.locked(func() { can = n.canBeSpared() })
		return can
	}
	g.eventually("it can be spared", canBeSpared)
	g.stop(g.members[2])
	g.eventually("it is needed", func() bool { return !canBeSpared() })
	g.start(g.members[2])
	g.eventually("it can be spared again", canBeSpared)
}

// A leader with a broken store has no snapshot to send, so the one sound member would stay behind for good.
func TestAnAnswerToAnEarlierTermCostsNoSnapshot(t *testing.T) {
	g := startGroup(t, 3)
	g.fillStores()
	g.converge()
	away := g.members[2]
	id, store := away.id(), away.storeNumber()
	g.stop(g.members...)
	g.start(g.others(away)...)
	g.write(1, 100)
	leader := g.leader().host().node
	var answer Message
	leader.locked(func() {
		// So Raft answers a message from this leader's last term, if it comes late.
		answer = Message{From: away.cfg.Name, Group: leader.state.Group}
		answer.Raft = &pb.Message{Type: pb.MsgAppResp.Enum(), From: &id, To: new(leader.state.ID), Term: new(leader.state.Term)}
	})
	leader.Step(answer)
	g.start(away)
	if g.converge(); away.storeNumber() != store {
		t.Error("it was sent a whole store in place of a few entries")
	}
}
