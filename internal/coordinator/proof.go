package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const unprovenMessage = "what arrived is not what this agent sent: a gateway may be faulty, or the pool's secret was replaced"

// proves reports whether an answer is its worker's, whatever the gateway did to it.
// If not, it sends the agent to look for another gateway, and holds nothing against it.
// It replaces a finding that was not made with the session's key and the job's contract.
func (r *reign) proves(s *session, answer *wire.Answer, found *finding) bool {
	j := r.ledger.Job(answer.GetLease().GetBlock().GetJob())
	if j == nil || j.Contract() == nil {
		s.acknowledge(answer.GetLease().GetBlock(), wire.Ack_OUTCOME_DONE)
		return false
	}
	if found.key != s.voteKey || found.contract != j.Contract() {
		*found = checkAnswer(answer, s.voteKey.Copy(), termsOf(j)) // the link's reader may be using the key
	}
	if !found.signed {
		r.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		return false
	}
	return true
}

// invitationOf returns the invitation that an agent has proved that it holds, or nil.
func (r *reign) invitationOf(hello *wire.Hello) *schema.Invitation {
	proof := hello.InvitationProof
	if invitation := r.ledger.InvitationByID(proof.GetId()); invitation != nil && proof.Admits(invitation.Hash, hello.PublicKey) {
		return invitation
	}
	return nil
}
