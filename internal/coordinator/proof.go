package coordinator

import (
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const unprovenMessage = "what arrived is not what this agent sent: a gateway may be faulty, or the pool's secret was replaced"

// proves reports whether an answer is its worker's, whatever the gateway did to it.
// If not, it sends the agent to look for another gateway, and holds nothing against it.
func (r *reign) proves(s *session, answer *wire.Answer) bool {
	j := r.ledger.Job(answer.GetLease().GetBlock().GetJob())
	if j == nil || j.Contract() == nil {
		s.acknowledge(answer.GetLease().GetBlock(), wire.Ack_OUTCOME_DONE)
		return false
	}
	if !s.voteKey.Signed(j.ContractHash(), answer) {
		r.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		return false
	}
	return true
}

// provesValue is [reign.proves] for the value of an answer that has passed it.
// Most values are never stored, so only those that will be are hashed.
func (r *reign) provesValue(s *session, answer *wire.Answer) bool {
	if contract.HashOf(answer.Value) != contract.Hash(answer.Hash) {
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
