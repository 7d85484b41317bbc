package coordinator

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestOnlyAWorkersOwnFreshFarewellCounts(t *testing.T) {
	r := newRig(t, 4, 1)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	_, gatewaysKey, _ := ed25519.GenerateKey(nil)
	session := uint64(0)
	greet := func(farewell *wire.Farewell) *wire.ToAgent {
		session++
		h := hello(0, session)
		h.PublicKey, h.Farewell = key.Public().(ed25519.PublicKey), farewell
		h.InvitationProof = wire.ProveInvitation(testInvitation, h.PublicKey)
		r.send(&wire.Event{Session: session, Attach: h})
		r.commit()
		return r.inbox(session)
	}
	wantLeft := func(after string, answer *wire.ToAgent, want bool) {
		t.Helper()
		left, told := r.core.Ledger().Worker(1).Left(), answer.GetRefusal().GetReason() == wire.Refusal_REASON_LEFT
		if left != want || told != want {
			t.Fatalf("after %s, left is %v, and the answer %v", after, left, answer)
		}
	}
	wantLeft("joining", greet(nil), false)
	wantLeft("a forged farewell", greet(wire.SignFarewell(gatewaysKey, time.Unix(5, 0))), false)

	farewell := wire.SignFarewell(key, time.Unix(1, 0))
	wantLeft("a farewell", greet(farewell), true)
	wantLeft("its repeat", greet(farewell), true)
	if first := r.inbox(1).GetRefusal(); first == nil || first.Reason != wire.Refusal_REASON_BUSY {
		t.Errorf("a machine whose copy has left must connect again, but was told %v", first)
	}
	back := greet(nil)
	if wantLeft("coming back", back, false); back.Welcome == nil {
		t.Fatalf("it was told %v", back)
	}

	wantLeft("a replay", greet(farewell), false)
	wantLeft("a replay with a new date", greet(&wire.Farewell{UnixNanos: 9e9, Signature: farewell.Signature}), false)
	wantLeft("a new farewell", greet(wire.SignFarewell(key, time.Unix(2, 0))), true)
}
