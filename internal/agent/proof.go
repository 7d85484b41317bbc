package agent

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// takeVoteKey keeps the key in a Welcome, if it has one. It lasts through changes of gateway and leader.
func (a *Agent) takeVoteKey(encrypted []byte) error {
	if encrypted == nil {
		return nil
	}
	key, err := wire.DecryptVoteKey(a.config.Key, encrypted)
	if err != nil {
		return fmt.Errorf("the gateway passed on a vote key that is not this agent's: %w", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.voteKey = key
	return nil
}

// distrustGateway drops all that came through a gateway. Its key or its contracts
// were false, and answers that rest on them would be refused through any other.
func (a *Agent) distrustGateway() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.voteKey = nil
	for _, l := range a.leases {
		a.forget(l)
	}
}

// knowsContractOf completes an answer from a spool of version 1, which names no contract.
// It drops one whose job is no longer running. It needs the lock held.
func (a *Agent) knowsContractOf(l *lease, job *Job) bool {
	switch {
	case len(l.answer.ContractHash) == len(contract.Hash{}):
	case job != nil:
		l.answer.ContractHash = job.ContractHash[:]
	default:
		a.release(l)
		return false
	}
	return true
}

// signed needs the lock held. Without a key the answer goes bare, for the pool to judge.
func (a *Agent) signed(l *lease, frame *wire.Answer) *wire.Answer {
	if a.voteKey == nil {
		return frame
	}
	var hash contract.Hash
	copy(hash[:], l.answer.ContractHash)
	return a.voteKey.Sign(hash, frame)
}
