package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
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
			g.eventually("the sound one has stored how far the log is committed", func() (has bool) {
				n := sound.host().node
				n.locked(func() { has = n.durable.Commit == n.lastIndex })
				return has
			})
			g.stop(sound, away)
			paths, err := filepath.Glob(filepath.Join(damaged.cfg.Dir, "log", "*.log"))
			must(t, err)
			data, err := os.ReadFile(slices.Max(paths))
			must(t, err)
			data[len(data)*3/4] ^= 0xff
			must(t, os.WriteFile(slices.Max(paths), data, 0o600))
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
