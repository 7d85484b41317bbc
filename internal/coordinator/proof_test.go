package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// These tests play a gateway that has been taken over.

func (r *rig) wantRefusal(session uint64, want wire.Refusal_Reason) {
	r.Helper()
	if got := r.inbox(session).Refusal; got == nil || got.Reason != want || len(r.proposals) > 0 {
		r.Fatalf("the refusal is %v, want %v; %d entries were proposed", got, want, len(r.proposals))
	}
}

func TestAGatewayCannotVoteForAWorkerThatItAttaches(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	r.send(&wire.Event{Session: 1, Answers: []*wire.Answer{r.answer(r.inbox(1).Leases[0], 666)}})
	r.wantRefusal(1, wire.Refusal_REASON_UNPROVEN)
}

func TestAGatewayCannotSwapAValue(t *testing.T) {
	for _, columns := range []uint32{1, 1000} {
		r := newRig(t, 1, columns)
		r.join(1)
		answer := r.answer(r.inbox(1).Leases[0], 1)
		answer.Value = r.answer(answer.Lease, 666).Value
		r.reply(1, answer)
		r.wantRefusal(1, wire.Refusal_REASON_UNPROVEN)
	}
}

func TestAGatewayCannotEnrolWithAnInvitationThatItSaw(t *testing.T) {
	r := newRig(t, 1, 1)
	own := hello(2, 1)
	own.InvitationProof = hello(1, 1).InvitationProof
	r.send(&wire.Event{Session: 2, Attach: own})
	r.wantRefusal(2, wire.Refusal_REASON_NOT_INVITED)
}

func TestAGatewayCannotAskForAVoteKey(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	posing := hello(1, 1)
	posing.KeyRequest = wire.RequestVoteKey(r.core.config.SigningKey) // any key but the worker's
	r.send(&wire.Event{Session: 2, Attach: posing})
	r.wantRefusal(2, wire.Refusal_REASON_UNPROVEN)
}
