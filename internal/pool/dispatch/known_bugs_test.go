//go:build knownbugs

package dispatch

import "testing"

// The servers can count only some votes a second, for a reason that leaves the leader's lock a third idle.
func TestKnownBug_too_many_machines_slow_the_pool(t *testing.T) {
	const counted, tick = 10_000, 0.02
	p := newPace(DefaultTuning().VotesPerSecond)
	run := func(seconds float64, behind bool) (sent float64) {
		for range int(seconds / tick) {
			p.behind, p.answers, p.onAllElse = behind, p.answers+counted*tick, p.onAllElse+tick*2/3
			if p.pass(tick, 1); !p.isSpent() {
				sent, p.budget = sent+p.budget, 0
			}
		}
		return sent
	}
	run(5, true)
	if sent := run(1, false); sent > 2*counted {
		t.Errorf("in the second after its gate opens it sends %.0f leases, and can count %d", sent, counted)
	}
}
