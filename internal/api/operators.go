package api

import (
	"net/http"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A halted pool serves operators, so that they can end the halt. But the writes that it has lost may have revoked
// one. So the receipt for a change also says which operators' tokens there were.

var (
	errRevokedLater = refuse(http.StatusUnauthorized, "the pool was rolled back, and this token was revoked in the writes that it has lost, or was made since: "+
		"use another operator's, put back the newer disks, or restore the pool from a data folder")
	// A new token is in no such receipt, so it could not end the halt. Nor is it in the gateways' lists, which would end it.
	errNoHandOver = refuse(http.StatusConflict, "a halted pool gives nobody a token, and lets no operator revoke their own: run `tidepool pool new-epoch` first")
)

// A tokenSet is a Bloom filter. With 5 tokens in it, it takes another for one of them once in 30,000 times.
type tokenSet [32]byte

// setOf uses a hash's first bytes as the numbers of its bits.
func setOf(tokenHash []byte) (set tokenSet) {
	const bitsEach = 4
	for _, bit := range tokenHash[:min(len(tokenHash), bitsEach)] {
		set[bit/8] |= 1 << (bit % 8)
	}
	return set
}

func (s tokenSet) with(other tokenSet) tokenSet {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

func operatorsTokens(l *ledger.Ledger) (set tokenSet) {
	for _, account := range l.Accounts() {
		if account.Role == schema.Role_ROLE_OPERATOR {
			set = set.with(setOf(account.TokenHash))
		}
	}
	return set
}

// laterOperators is what witnesses have shown of the lost writes. They show it again to each new leader.
type laterOperators struct {
	mu    sync.Mutex
	epoch uint64 // the halted pool's
	sets  map[tokenSet]bool
}

func (o *laterOperators) note(epoch uint64, set tokenSet) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.epoch != epoch {
		o.epoch, o.sets = epoch, map[tokenSet]bool{}
	}
	o.sets[set] = true
}

func (o *laterOperators) exclude(epoch uint64, account *schema.Account) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for set := range o.sets {
		if o.epoch == epoch && account.Role == schema.Role_ROLE_OPERATOR && set.with(setOf(account.TokenHash)) != set {
			return true
		}
	}
	return false
}
