package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestCongestionLastsUntilProposalsEndEitherWay(t *testing.T) {
	r := newRig(t, 1, 1)
	lose := func() {
		r.depose()
		r.core.Lead()
	}
	for _, end := range []func(){r.commit, lose} {
		for range maxUncommittedBytes / ledger.PartBytes {
			if r.core.Congested() {
				t.Fatalf("congested by %d proposals", len(r.proposals))
			}
			r.core.Propose(&schema.Command{Op: &schema.Command_Part{Part: &schema.Part{Job: testJob, Data: make([]byte, ledger.PartBytes)}}}, nil)
		}
		if !r.core.Congested() {
			t.Fatal("not congested past the limit")
		}
		if end(); r.core.Congested() {
			t.Fatal("still congested with nothing under way")
		}
	}
}

func TestOnlyAnOverloadedLeaderKeepsTheNextLeaseForTheAcknowledgement(t *testing.T) {
	for spent, wantAtOnce := range map[time.Duration]bool{TickInterval / 2: true, TickInterval: false} {
		r := newRig(t, 1000, 1)
		r.join(1)
		for range 20 {
			r.core.Spent(0, spent)
			r.tick()
		}
		r.reply(1, r.answer(r.inbox(1).Leases[0], 1))
		atOnce := r.inbox(1)
		r.tick()
		later := r.inbox(1)
		if len(later.Acks) != 1 || len(atOnce.Leases)+len(later.Leases) == 0 || len(atOnce.Leases) > 0 != wantAtOnce {
			t.Errorf("with %v of each tick spent, the agent got %v at once, and then %v", spent, atOnce, later)
		}
	}
}
