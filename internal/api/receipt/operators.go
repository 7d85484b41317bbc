package receipt

import (
	"sync"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A halted pool serves operators, so that they can end the halt. But the writes that it has lost may have revoked
// one. So the receipt for a change also says which operators' tokens there were.

// A TokenSet is a Bloom filter. With 5 tokens in it, it takes another for one of them once in 30,000 times.
type TokenSet [32]byte

// setOf uses a hash's first bytes as the numbers of its bits.
func setOf(tokenHash []byte) (set TokenSet) {
	const bitsEach = 4
	for _, bit := range tokenHash[:min(len(tokenHash), bitsEach)] {
		set[bit/8] |= 1 << (bit % 8)
	}
	return set
}

func (s TokenSet) with(other TokenSet) TokenSet {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

func operatorsTokens(l *ledger.Ledger) (set TokenSet) {
	for _, account := range l.Accounts() {
		if account.Role == schema.Role_ROLE_OPERATOR {
			set = set.with(setOf(account.TokenHash))
		}
	}
	return set
}

// LaterOperators is what witnesses have shown of the lost writes. They show it again to each new leader.
type LaterOperators struct {
	mu    sync.Mutex
	epoch uint64 // the halted pool's
	sets  map[TokenSet]bool
}

// Note takes the operators' tokens from the receipt of a change that the pool has lost.
func (o *LaterOperators) Note(epoch uint64, set TokenSet) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.epoch != epoch {
		o.epoch, o.sets = epoch, map[TokenSet]bool{}
	}
	o.sets[set] = true
}

// Exclude reports an operator whose token some lost change did not know.
func (o *LaterOperators) Exclude(epoch uint64, account *schema.Account) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for set := range o.sets {
		if o.epoch == epoch && account.Role == schema.Role_ROLE_OPERATOR && set.with(setOf(account.TokenHash)) != set {
			return true
		}
	}
	return false
}
