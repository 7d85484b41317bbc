package coordinator

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A gateway may give a session's number to another agent between the check of an answer and its count.
func TestACheckWithOneKeyProvesNothingForAnother(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	lease := r.inbox(1).Leases[0]
	r.join(2)
	forged := &wire.FromGateway{Term: r.term, Events: []*wire.Event{
		{Session: 1, Detach: true},
		{Session: 2, Detach: true},
		{Session: 2, Attach: hello(1, 1, lease)},
		{Session: 2, Answers: []*wire.Answer{r.keys[2].Sign(r.contract.Hash(), r.answer(lease, 1))}},
	}}
	r.core.Receive(r.link, forged)
	r.tick()
	r.wantRuns(0)
	if refusal := r.inbox(2).Refusal; refusal.GetReason() != wire.Refusal_REASON_UNPROVEN {
		t.Fatalf("the forger got the refusal %v", refusal)
	}
}

func TestAnAnswerCountsInTheFrameThatAttachesItsAgent(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	lease := r.inbox(1).Leases[0]
	r.send(&wire.Event{Session: 1, Detach: true})
	r.send(&wire.Event{Session: 2, Attach: hello(1, 1, lease), Answers: []*wire.Answer{r.keys[1].Sign(r.contract.Hash(), r.answer(lease, 1))}})
	r.tick()
	r.wantRuns(1)
}

// The thief of a backup has the old secret, and so every worker's old key.
func TestANewEpochEndsTheVoteKeysOfTheOldSecret(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	stolen := r.keys[1]
	r.do(&schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: bytes.Repeat([]byte{7}, ledger.SecretBytes)}})
	r.link = r.core.OpenLink(func() {})
	r.core.Receive(r.link, &wire.FromGateway{Term: r.term, Reported: true})
	r.join(1)
	r.tick()
	r.send(&wire.Event{Session: 1, Answers: []*wire.Answer{stolen.Sign(r.contract.Hash(), r.answer(r.inbox(1).Leases[0], 666))}})
	r.wantRefusal(1, wire.Refusal_REASON_UNPROVEN)
}
