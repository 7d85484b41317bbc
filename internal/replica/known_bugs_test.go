//go:build knownbugs

package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// A leader's state is compared only at later entries, so until then a read shows whatever its memory holds.
func TestKnownBug_differing_coordinator_answers(t *testing.T) {
	g, _ := startComparedGroup(t)
	odd := g.leader()
	odd.ledger.count.Add(1)
	if err := await(t.Context(), odd.host().Read); err == nil && !odd.host().Doubted() {
		t.Errorf("the leader may show a count of %d, where the others have %d", odd.ledger.count.Load(), g.others(odd)[0].ledger.count.Load())
	}
}

// A snapshot of a whole host takes the tally back too. So does rsync --inplace over both of its folders.
func TestKnownBug_rollback_undoes_revocation(t *testing.T) {
	g := newCrashableGroup(t)
	g.loseAWriteToASnapshot()
	if time.Sleep(5 * time.Second); g.leaderNow() != nil {
		t.Error("B and C go on without a confirmed write")
	}
}

// Damage to a header, or to the last batch, leaves the log's end and its vote in doubt.
func TestKnownBug_fresh_hole_costs_a_vote(t *testing.T) {
	g := startGroup(t, 3)
	g.write(20, 1000)
	g.converge()
	damaged, sound := g.members[0], g.members[1]
	g.stop(g.members...)
	paths, _ := filepath.Glob(filepath.Join(damaged.cfg.Dir, "log", "*.log"))
	data, err := os.ReadFile(slices.Max(paths))
	must(t, err)
	data[20] ^= 0xff
	must(t, os.WriteFile(slices.Max(paths), data, 0o600))
	g.start(damaged, sound)
	if time.Sleep(8 * time.Second); g.leaderNow() == nil {
		t.Errorf("two of three are up, and one has every entry, but they elect nobody: %s", damaged.host().Status().Why)
	}
}
