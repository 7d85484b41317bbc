package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"time"
)

// A pool's keys are replaced in two steps, so that its nodes can restart one at a time.
//
// After its own certificate, a node shows a chain in which each is signed by the next:
//
//	at first           A
//	after Replace      B by A, A
//	after Retire       B, B by A, A
//
// Anyone who pins A or B can follow the last of these, so no invitation goes stale.
// The first self-signed certificate is the chain's root. A node trusts whoever leads to
// its own root, so between the steps old and new nodes work together, and afterwards A
// opens nothing. A client moves its pin to the root of any chain that it has verified.
// It cannot do so sooner, as it may still meet a node that has only A.

// rootOf returns the first self-signed certificate of a chain, or nil.
func rootOf(chain []*x509.Certificate) *x509.Certificate {
	for _, certificate := range chain {
		if bytes.Equal(certificate.RawSubject, certificate.RawIssuer) {
			return certificate
		}
	}
	return nil
}

// Root returns the authority that the server of a verified connection holds to.
func Root(state *tls.ConnectionState) *x509.Certificate {
	if root := rootOf(state.PeerCertificates); root != nil {
		return root
	}
	return state.PeerCertificates[len(state.PeerCertificates)-1] // a public server leaves its root out
}

// ShowsNextAuthority reports whether the server of a verified connection is between the two steps.
func ShowsNextAuthority(state *tls.ConnectionState) bool {
	chain := state.PeerCertificates
	return slices.Index(chain, rootOf(chain)) > 1 && slices.Contains([]Role{Coordinator, Gateway}, peerOf(chain[0]).Role)
}

// FirstPin is the pin that the node's pool began with, which no replacement of its keys changes.
func (id *Identity) FirstPin() Pin { return pinOf(id.chain[len(id.chain)-1]) }

// FirstPin is as [Identity.FirstPin].
func (a *Authority) FirstPin() Pin { return pinOf(a.chain[len(a.chain)-1]) }

// KeysID names the keys, and the step of their replacement.
func (a *Authority) KeysID() string { return idOf(a.chain) }

// KeysIDOf is [Authority.KeysID] for the node at the other end of a verified connection.
func KeysIDOf(state *tls.ConnectionState) string { return idOf(state.PeerCertificates[1:]) }

// idOf needs only the first certificate, which each step changes.
func idOf(chain []*x509.Certificate) string {
	if len(chain) == 0 {
		return ""
	}
	hash := sha256.Sum256(chain[0].Raw)
	return hex.EncodeToString(hash[:8])
}

// Replacing reports whether the keys before these still count.
func (a *Authority) Replacing() bool { return a.Pin() != pinOf(a.certificate) }

// Replace returns new keys, which these vouch for. Both count until [Authority.Retire].
func (a *Authority) Replace(now time.Time) (*Authority, error) {
	if a.Replacing() {
		return nil, errors.New("the keys are being replaced already: finish that first")
	}
	next, err := NewAuthority()
	if err != nil {
		return nil, err
	}
	link, err := sign(authorityTemplate(next.certificate.Subject), a.certificate, &next.key.PublicKey, a.key)
	if err != nil {
		return nil, err
	}
	next.chain = slices.Concat([]*x509.Certificate{link}, a.chain)
	next.History[0].From = now.UTC().Truncate(time.Second)
	next.History = slices.Concat(a.History, next.History)
	return next, nil
}

// Retire returns the same keys, beside which those before no longer count.
func (a *Authority) Retire(now time.Time) (*Authority, error) {
	if !a.Replacing() {
		return nil, errors.New("the keys are not being replaced")
	}
	next := *a
	next.chain, next.History = slices.Concat([]*x509.Certificate{a.certificate}, a.chain), slices.Clone(a.History)
	next.History[len(next.History)-2].Until = now.UTC().Truncate(time.Second)
	return &next, nil
}

// A Follower is a pin that moves on when the pool's keys have been replaced. It is safe for concurrent use.
type Follower struct {
	mu     sync.Mutex
	pin    Pin
	onMove func(from, to Pin)
}

// Follow starts from a pin. onMove, which may be nil, should store the new one:
// until it has, a thief of the old key can pose as the pool after a restart.
func Follow(pin Pin, onMove func(from, to Pin)) *Follower { return &Follower{pin: pin, onMove: onMove} }

// Pin returns the newest pin.
func (f *Follower) Pin() Pin {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pin
}

func (f *Follower) move(from, to Pin) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if from == f.pin && from != to {
		if f.pin = to; f.onMove != nil {
			f.onMove(from, to)
		}
	}
}

// GatewayTLS returns the configuration with which agents and analysts dial a
// gateway. A pinned gateway may be reached under any name or address.
func (f *Follower) GatewayTLS() *tls.Config {
	if f.Pin() == WebPKI {
		return &tls.Config{MinVersion: tls.VersionTLS12}
	}
	return f.dialTLS(Gateway)
}

func (f *Follower) dialTLS(want ...Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The usual check, of a host name against the system's authorities, is replaced by a stricter one.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			pin := f.Pin()
			path, err := pin.verify(state.PeerCertificates)
			if err != nil {
				return err
			}
			if root := rootOf(path[1:]); root != nil {
				f.move(pin, pinOf(root))
			}
			return peerOf(path[0]).checkAny(want, time.Now())
		},
	}
}
