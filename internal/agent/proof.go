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

// signedAnswer needs the lock held. Without a key the answer goes bare, for the pool to judge.
func (a *Agent) signedAnswer(l *lease, withValue bool) *wire.Answer {
	frame := l.answerFrame(withValue)
	if a.voteKey == nil {
		return frame
	}
	return a.voteKey.Sign(contract.Hash(l.answer.ContractHash), frame)
}
