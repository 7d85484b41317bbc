package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

const (
	revocationsContext = "tidepool/1/revocations/"
	// maxRevocationsBytes holds a million bans.
	maxRevocationsBytes = 64 << 20
)

// A revocationList is what gateways and keepers keep against a restore. As text it is, in
// URL-safe base 64, the pool's signature of revocationsContext and its JSON, and then that JSON.
type revocationList struct {
	Epoch uint64 `json:"epoch"`
	// Change was the newest when the list was made. A history that has it lacks nothing of the list.
	Change ledger.AuditMark `json:"change"`
	ledger.Revocations
}

// sign gives a list the same digest on every leader with that key, whatever other changes there have been.
func (r revocationList) sign(key ed25519.PrivateKey) peer.Revocations {
	text, _ := json.Marshal(r) // a plain struct cannot fail
	signature := ed25519.Sign(key, append([]byte(revocationsContext), text...))
	r.Change = ledger.AuditMark{}
	undated, _ := json.Marshal([]any{key.Public(), r})
	return peer.Revocations{Digest: contract.HashOf(undated).String(), Signed: base64.RawURLEncoding.EncodeToString(append(signature, text...))}
}

// parseRevocations takes no retired key's word, since a list can give an account another token.
func parseRevocations(signed string, keys pki.History) (list revocationList, ok bool) {
	raw, err := base64.RawURLEncoding.DecodeString(signed)
	if err != nil || len(raw) < ed25519.SignatureSize {
		return list, false
	}
	signature, text := raw[:ed25519.SignatureSize], raw[ed25519.SignatureSize:]
	hasSigned := func(period pki.Period) bool {
		key, _ := hex.DecodeString(period.Key)
		return period.Until.IsZero() && len(key) == ed25519.PublicKeySize && ed25519.Verify(key, append([]byte(revocationsContext), text...), signature)
	}
	ok = slices.ContainsFunc(keys, hasSigned) && json.Unmarshal(text, &list) == nil
	return list, ok
}

// signedList spares a busy leader from making the same list for each change.
type signedList struct {
	mu          sync.Mutex
	term, index uint64
	peer.Revocations
}

// ownRevocations returns none while the pool is halted, or may yet have the revoked gateways of other keys.
func (s *server) ownRevocations() (peer.Revocations, error) {
	cached := &s.signedList
	cached.mu.Lock()
	defer cached.mu.Unlock()
	term := s.node.Replica().Status().Term
	var withheld bool
	list, err := read(s, func(l *ledger.Ledger) (list *revocationList, _ error) {
		withheld = l.Pool().Halted != "" || cmp.Or(l.Pool().Keys, string(s.FirstPin)) != string(s.FirstPin)
		if !withheld && (cached.term != term || cached.index != l.LastRevocation()) {
			cached.term, cached.index = term, l.LastRevocation()
			list = &revocationList{l.Pool().Epoch, l.LastAudit(), l.Revocations()}
		}
		return list, nil
	})
	if err != nil || withheld {
		return peer.Revocations{}, err
	}
	if list != nil {
		if list.Change.Index == 0 {
			list.Change = s.lastStoredAudit()
		}
		// That hash would let a gateway found a pool.
		list.Operators = slices.DeleteFunc(list.Operators, func(o ledger.AccountTokens) bool { return bytes.Equal(o.Current, s.FirstTokenHash[:]) })
		cached.Revocations = list.sign(s.SigningKey)
	}
	return cached.Revocations, nil
}

// compareRevocations is for [peer.RevocationsPath].
func (s *server) compareRevocations(r *http.Request, theirs peer.Revocations) (peer.Revocations, error) {
	if list, ok := parseRevocations(theirs.Signed, s.signingKeys()); ok {
		if covered, err := s.heedRevocations(r.Context(), list); err != nil || !covered {
			return peer.Revocations{}, err
		}
	}
	own, err := s.ownRevocations()
	if theirs.Digest != "" && theirs.Signed == "" {
		own.Signed = ""
	}
	return own, err
}

// heedRevocations repeats those that a restore or a new epoch has given up. It reports whether the pool's own list can now stand for this one.
func (s *server) heedRevocations(ctx context.Context, list revocationList) (covered bool, err error) {
	var line timeline.Timeline
	if err := s.node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error { line = l.Timeline(); return nil }); err != nil {
		return false, err
	}
	if lacks, err := s.lacksAuditEntry(list.Change); err != nil || !lacks || !line.Supersedes(list.Epoch) {
		return !lacks, err
	}
	end, err := s.beginEditOfAccounts(ctx)
	if err != nil {
		return false, err
	}
	defer end()
	defer s.changes.ring()
	defer s.endRevoked(nil)
	commands, err := read(s, func(l *ledger.Ledger) ([]*schema.Command, error) { return l.CommandsToRepeat(list.Revocations), nil })
	for i := 0; i < len(commands) && err == nil; i++ {
		commands[i].Actor = "(repeated)"
		_, err = s.node.Do(ctx, commands[i])
	}
	return true, err
}
