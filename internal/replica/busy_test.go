package replica

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Entries that are committed together are applied as one batch, which a busy machine may take long over.
func TestALeaderThatAppliesItsLogSlowlyIsNotTakenToHang(t *testing.T) {
	tier.Long(t)
	const entries, eachTakes = 100, 200 * time.Millisecond
	leader := startGroup(t, 3).leader()
	term, all := leader.host().Status().Term, leader.ledger.count.Load()+entries
	leader.ledger.applyTakes.Store(int64(eachTakes))
	defer leader.ledger.applyTakes.Store(0)
	for number := range uint64(entries) {
		leader.host().Propose(numbered(number, 8), nil)
	}
	for leader.ledger.count.Load() < all {
		time.Sleep(eachTakes)
		if leader.host().Status().Term != term {
			t.Fatalf("the leader gave way with %d entries left", all-leader.ledger.count.Load())
		}
	}
}
