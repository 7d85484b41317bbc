package coordinator

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A gateway opens a job's contract and inputs to an agent that still holds one of its leases after a Welcome's frame.
func TestFalseClaimOfALeaseIsCancelledWithTheWelcome(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	r.inbox(1)

	// It leaves out its real lease, which is therefore sent again.
	claim := &wire.Lease{Block: &wire.Block{Job: testJob + 1}, Ticket: []byte("made up")}
	r.send(&wire.Event{Session: 2, Attach: hello(1, 1, claim)})
	r.inbox(1)
	first := r.heard[2][0]
	if first.Welcome == nil || !slices.ContainsFunc(first.Cancelled, func(b *wire.Block) bool { return b.Key() == claim.Block.Key() }) {
		t.Fatalf("the first frame is %v", first)
	}
}
