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
			if r.core.Congested(ledger.FirstCell) {
				t.Fatalf("congested by %d proposals", len(r.proposals))
			}
			r.core.Propose(&schema.Command{Op: &schema.Command_Part{Part: &schema.Part{Job: testJob, Data: make([]byte, ledger.PartBytes)}}}, nil)
		}
		if !r.core.Congested(ledger.FirstCell) {
			t.Fatal("not congested past the limit")
		}
		if end(); r.core.Congested(ledger.FirstCell) {
			t.Fatal("still congested with nothing under way")
		}
	}
}

func TestOnlyAnOverloadedLeaderKeepsTheNextLeaseForTheAcknowledgement(t *testing.T) {
	for spent, wantAtOnce := range map[time.Duration]bool{TickInterval / 2: true, TickInterval: false} {
		r := newRig(t, 1000, 1)
		r.join(1)
		for range 20 {
			r.core.Spent(ledger.FirstCell, 0, spent)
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

func TestLeasesThatAllQueueBehindABusyLeaderAreNotRescued(t *testing.T) {
	const shards, agents, queuedTicks = 600, 40, 50
	r, leases := newRig(t, shards, 1), 0
	for session := range uint64(agents) {
		r.join(session + 1)
	}
	queued := map[int][]func(){}
	for tick := 0; r.job().Running() && tick < 20_000; tick++ {
		for session := uint64(1); session <= agents; session++ {
			for _, lease := range r.inbox(session).Leases {
				answer := r.answer(lease, 1)
				answer.RunSeconds, leases = 0.001, leases+1
				at := tick + queuedTicks + leases%10
				queued[at] = append(queued[at], func() { r.reply(session, answer) })
			}
		}
		for _, reply := range queued[tick] {
			reply()
		}
		r.core.Spent(ledger.FirstCell, 0, TickInterval)
		r.tick()
	}
	if !r.job().Sealed() || leases > 3.5*shards { // three votes each, and some while it learns the delay
		t.Errorf("the job is %v after %d leases for %d shards", r.job().State(), leases, shards)
	}
}
