package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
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

// openRevocations returns a list, and the period of the key that has signed it. That has no key if none of these has.
func openRevocations(signed string, keys pki.History) (list revocationList, signer pki.Period) {
	raw, err := base64.RawURLEncoding.DecodeString(signed)
	if err != nil || len(raw) < ed25519.SignatureSize || json.Unmarshal(raw[ed25519.SignatureSize:], &list) != nil {
		return revocationList{}, pki.Period{}
	}
	signature, message := raw[:ed25519.SignatureSize], append([]byte(revocationsContext), raw[ed25519.SignatureSize:]...)
	for _, period := range keys {
		if key, _ := hex.DecodeString(period.Key); len(key) == ed25519.PublicKeySize && ed25519.Verify(key, message, signature) {
			return list, period
		}
	}
	return list, pki.Period{}
}

// maySignRevocations takes no retired key's word, since its thief could shut anybody out.
func maySignRevocations(signer pki.Period) bool { return signer.Key != "" && signer.Until.IsZero() }

// signedList spares a busy leader from making the same list for each change.
type signedList struct {
	mu          sync.Mutex
	term, index uint64
	peer.Revocations
	// lifted has the keys of the machines whose bans a halted pool has, and a list from its lost writes lacks.
	lifted sync.Map
}

func (s *signedList) noteLifted(own, later ledger.Revocations) {
	for _, key := range slices.Concat(own.Machines, own.Keys) {
		s.lifted.Store(string(key), nil)
	}
	for _, key := range slices.Concat(later.Machines, later.Keys) {
		s.lifted.Delete(string(key))
	}
}

func (s *signedList) isLifted(key []byte) bool {
	_, lifted := s.lifted.Load(string(key))
	return lifted
}

// ownRevocations returns none while the pool may yet have the revoked gateways of other keys.
// Nor does a halted pool that has nothing to add, since the lost writes may have lifted some of its bans.
func (s *server) ownRevocations() (peer.Revocations, error) {
	cached := &s.signedList
	cached.mu.Lock()
	defer cached.mu.Unlock()
	term := s.node.Replica().Status().Term
	var withheld, current bool
	err := s.check(func(l *ledger.Ledger) error {
		withheld = l.Pool().Halted != "" && !l.RevokedInHalt() || cmp.Or(l.Pool().Keys, string(s.FirstPin)) != string(s.FirstPin)
		current = cached.term == term && cached.index == l.LastRevocation()
		return nil
	})
	if err != nil || withheld {
		return peer.Revocations{}, err
	} else if current {
		return cached.Revocations, nil
	}
	var list revocationList
	var index uint64
	err = s.check(func(l *ledger.Ledger) error {
		list, index = revocationList{l.Pool().Epoch, l.LastAudit(), l.Revocations()}, l.LastRevocation()
		if l.Pool().Halted == "" {
			cached.lifted.Clear()
		} else { // what is revoked now comes after all that the lost writes have granted
			list.Epoch = max(list.Epoch, l.Pool().ShownEpoch)
		}
		return nil
	})
	if err != nil {
		return peer.Revocations{}, err
	}
	if list.Change.Index == 0 {
		list.Change = s.lastStoredAudit()
	}
	list.Machines, list.Keys = slices.DeleteFunc(list.Machines, cached.isLifted), slices.DeleteFunc(list.Keys, cached.isLifted)
	list.Tokens = slices.DeleteFunc(list.Tokens, s.hasFirstToken)
	cached.term, cached.index, cached.Revocations = term, index, list.sign(s.SigningKey)
	return cached.Revocations, nil
}

// hasFirstToken picks the account that a list leaves out, since that hash would let a gateway found a pool.
func (s *server) hasFirstToken(a *schema.Account) bool {
	return bytes.Equal(a.TokenHash, s.FirstTokenHash[:])
}

// compareRevocations is for [peer.RevocationsPath].
func (s *server) compareRevocations(r *http.Request, theirs peer.Revocations) (peer.Revocations, error) {
	switch list, signer := openRevocations(theirs.Signed, s.signingKeys()); {
	case signer.Key == "" && list.Change.Index != 0:
		if err := s.checkHasChange(r.Context(), list.Change); err != nil {
			return peer.Revocations{}, err
		}
	case maySignRevocations(signer):
		if err := s.heedRevocations(r.Context(), list); err != nil {
			return peer.Revocations{}, err
		}
	}
	own, err := s.ownRevocations()
	if theirs.Digest != "" && theirs.Signed == "" {
		own.Signed = ""
	}
	return own, err
}

// checkHasChange is for a list under a newer key than this coordinator's. It cannot be believed, but may have what a restore
// has lost. The error keeps its holder from following this leader, so a forger shuts out nobody else.
func (s *server) checkHasChange(ctx context.Context, change ledger.AuditMark) error {
	if err := s.node.Read(ctx, func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil }); err != nil {
		return err
	}
	lacks, err := s.lacksAuditEntry(change)
	if lacks {
		return errors.New("the pool may have lost revocations, which are signed with a key that this coordinator lacks: give it the pool's newest keys, and restart it. " +
			"If those are gone, delete revoked.v1 in the gateway's settings and data, and restart that")
	}
	return err
}

// heedRevocations repeats what the pool's history lacks, whatever the list's epoch, and in a halt too.
// The pool's own list can then stand for this one.
func (s *server) heedRevocations(ctx context.Context, list revocationList) error {
	if err := s.node.Read(ctx, func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil }); err != nil {
		return err
	}
	lacks, err := s.lacksAuditEntry(list.Change)
	if err != nil {
		return err
	}
	end, err := s.beginEditOfAccounts(ctx)
	if err != nil {
		return err
	}
	defer end()
	commands, err := read(s, func(l *ledger.Ledger) ([]*schema.Command, error) {
		own := l.Revocations()
		if first := slices.IndexFunc(own.Tokens, s.hasFirstToken); first >= 0 { // unless the list has another
			list.Tokens = slices.Insert(list.Tokens, 0, own.Tokens[first])
		}
		if !lacks {
			list.Revocations = l.AsOfNow(list.Revocations)
		} else if l.Pool().Halted != "" && !l.RevokedInHalt() {
			s.signedList.noteLifted(own, list.Revocations)
		}
		return l.CommandsToRepeat(list.Revocations, list.Epoch), nil
	})
	if len(commands) > 0 {
		defer s.changes.ring()
		defer s.endRevoked(nil)
	}
	for i := 0; i < len(commands) && err == nil; i++ {
		commands[i].Actor = ledger.RepeatActor
		_, err = s.node.Do(ctx, commands[i])
	}
	return err
}
