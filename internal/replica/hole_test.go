package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestAFreshHoleCostsNoVoteThatTheOthersNeed(t *testing.T) {
	t.Parallel()
	for name, writesWhileAway := range map[string]int{"as far as its fellow": 0, "behind its fellow": 5} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3)
			g.write(20, 1000)
			g.converge()
			damaged, sound, away := g.members[0], g.members[1], g.members[2]
			id := damaged.id()
			g.stop(damaged)
			g.write(writesWhileAway, 1000)
			g.eventually("the sound one has stored how far the log is committed", sound.hasStoredItsCommit)
			g.stop(sound, away)
			path, data := damaged.newestLog(t)
			data[len(data)*3/4] ^= 0xff
			must(t, os.WriteFile(path, data, 0o600))
			if g.start(damaged); damaged.host().Holding().Standing != Unfit {
				t.Fatal("the damage has missed the entries that its store lacks")
			}
			g.start(sound)
			g.converge()
			g.stop(damaged)
			g.start(damaged, away)
			if g.converge(); damaged.id() != id {
				t.Error("it has lost its id")
			}
		})
	}
}

// A log of release 0.7.0 does not show that it was cut between two writes. Only a store that is ahead of it does.
func TestAHoleExcusesNoLogThatEndsBeforeItsStore(t *testing.T) {
	g := startGroup(t, 3)
	g.write(20, 1000)
	g.converge()
	damaged, lagging, away := g.members[0], g.members[1], g.members[2]
	g.eventually("the lagging one has stored how far the log is committed", lagging.hasStoredItsCommit)
	g.stop(lagging)
	path, before := damaged.newestLog(t)
	g.write(5, 1000)
	g.converge()
	store := damaged.host().node.served.Load()
	damaged.host().node.do(func() { damaged.host().node.addTask(damaged.host().node.runner.checkpoint) })
	damaged.host().node.runnerIndex()
	must(t, store.Flush())
	g.stop(damaged, away)
	before[len(before)*3/4] ^= 0xff
	must(t, os.WriteFile(path, before, 0o600))
	must(t, os.Remove(filepath.Join(filepath.Dir(path), "END")))
	g.start(damaged, lagging)
	if time.Sleep(2 * time.Duration(absentTicks) * TickInterval); damaged.host().Holding().Standing != Unfit {
		t.Fatal("it votes, though it has forgotten confirmed writes")
	}
	g.start(away)
	g.converge()
}

func (m *member) hasStoredItsCommit() (has bool) {
	n := m.host().node
	n.locked(func() { has = n.durable.Commit == n.lastIndex })
	return has
}

func (m *member) newestLog(t *testing.T) (path string, data []byte) {
	paths, err := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*.log"))
	must(t, err)
	data, err = os.ReadFile(slices.Max(paths))
	must(t, err)
	return slices.Max(paths), data
}
