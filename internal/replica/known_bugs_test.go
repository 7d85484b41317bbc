//go:build knownbugs

package replica

import "testing"

// A leader's state is compared only at later entries, so until then a read shows whatever its memory holds.
func TestKnownBug_differing_coordinator_answers(t *testing.T) {
	g, _ := startComparedGroup(t)
	odd := g.leader()
	odd.ledger.count.Add(1)
	if err := await(t.Context(), odd.host().Read); err == nil && !odd.host().Doubted() {
		t.Errorf("the leader may show a count of %d, where the others have %d", odd.ledger.count.Load(), g.others(odd)[0].ledger.count.Load())
	}
}
