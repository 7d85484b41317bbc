package pool

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// An answer that is sent again may have been counted already, so it is no proof that a later lease was run.
func TestOnlyALeasesOwnTicketShowsANewRun(t *testing.T) {
	for _, ownTicket := range []bool{true, false} {
		r := newRig(t, ledger.DefaultRules())
		if err := r.submit(1); err != nil {
			t.Fatal(err)
		}
		id := r.enrol("ann", "", true).ID()
		r.lead()
		r.connection("attach", id)
		r.dispatcher.Start(r.now)
		r.release(id, reduce.Block{})
		r.wait(time.Second)
		if len(r.issued[id]) != 2 {
			t.Fatalf("the only agent was leased its block %d times, want 2", len(r.issued[id]))
		}

		answer := answerOf("right")
		if answer.Lease = r.issued[id][0]; ownTicket {
			answer.Lease = r.issued[id][1]
		}
		if v := r.dispatcher.Answer(r.now, id, answer); v == nil || v.Awaited != ownTicket {
			t.Errorf("with its own ticket: %v, the vote is %v", ownTicket, v)
		}
	}
}

// A new leader has never sent the lease, so the ticket that its agent reports is the one to await.
func TestANewLeaderAwaitsTheTicketThatAnAgentHolds(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	id := r.enrol("ann", "", true).ID()
	for range 2 {
		r.lead()
		r.connection("attach", id)
		r.dispatcher.Start(r.now)
	}
	if len(r.issued[id]) != 1 {
		t.Fatalf("the only agent was leased its block %d times, want 1", len(r.issued[id]))
	}

	answer := answerOf("right")
	answer.Lease = r.issued[id][0]
	if v := r.dispatcher.Answer(r.now, id, answer); !v.GetAwaited() {
		t.Errorf("the vote is %v, want an awaited one", v)
	}
}
