// Package pki decides who is who in a pool.
//
// A pool has one [Authority], whose key only coordinators hold. It signs a
// short-lived certificate for each node's [Identity], which names the node and
// its [Role]. Nodes check each other with mutual TLS. Agents and analysts hold
// only a [Pin], which they get in an [Invite] or a client configuration.
//
// Trust rests in the authority's key, not in a certificate for it. So nothing
// that is installed on a volunteer's machine can expire, and a [Follower] moves on when that key is replaced.
package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Pin says which servers a client trusts. It is the SHA-256 of the
// authority's public key in hex, or [WebPKI]. The empty pin trusts nobody.
type Pin string

// WebPKI trusts what a browser would: a certificate for the host's name from
// one of the system's authorities. It is for pools whose gateways stand behind
// a reverse proxy that ends TLS.
const WebPKI Pin = "web-pki"

// maxChain bounds the signatures that a stranger can have checked. It allows for 49 replacements of the keys.
const maxChain = 100

var (
	// ErrUntrusted means that a peer is not who it should be.
	ErrUntrusted = errors.New("untrusted certificate")
	// ErrExpired means that a peer's certificate is the pool's own, but is too old by this machine's clock.
	ErrExpired = errors.New("expired certificate")
)

func pinOf(authority *x509.Certificate) Pin {
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return Pin(hex.EncodeToString(sum[:]))
}

// Validate reports whether p is well formed.
func (p Pin) Validate() error {
	raw, err := hex.DecodeString(string(p))
	if p == WebPKI || err == nil && len(raw) == sha256.Size && hex.EncodeToString(raw) == string(p) {
		return nil
	}
	return fmt.Errorf("the pin %.80q is neither 64 lower-case hex digits nor %q", p, WebPKI)
}

// ClientTLS is [Follower.GatewayTLS] for a client that stores no pin.
func ClientTLS(pin Pin) *tls.Config { return Follow(pin, nil).GatewayTLS() }

// verify checks that chain starts with a node's certificate and leads to the pinned authority,
// and returns it up to there. It leaves role and age to [Peer.Check].
func (p Pin) verify(chain []*x509.Certificate) (path []*x509.Certificate, err error) {
	if len(chain) == 0 {
		return nil, fmt.Errorf("%w: none was shown", ErrUntrusted)
	}
	// Only an authority's signature passes, so a node cannot extend the chain with its own key.
	for i := 1; i < min(len(chain), maxChain) && chain[i-1].CheckSignatureFrom(chain[i]) == nil; i++ {
		if pinOf(chain[i]) == p {
			return chain[:i+1], nil
		}
	}
	return nil, fmt.Errorf("%w: it is from %.80q, not from this pool's authority (is it another pool, a node with retired keys, or does a proxy intercept TLS?)",
		ErrUntrusted, chain[0].Issuer.CommonName)
}

// A Role is what a certificate lets a node do.
type Role string

// The roles of nodes. Agents and analysts have no certificates.
const (
	Coordinator Role = "coordinator"
	Gateway     Role = "gateway"
	// A Keeper is a server that an operator has added to check and add up values. Every coordinator does that too.
	Keeper Role = "keeper"
)

// A Peer is what a certificate from the pool's authority says.
type Peer struct {
	Name    string
	Role    Role
	Expires time.Time
}

func peerOf(leaf *x509.Certificate) Peer {
	peer := Peer{Name: leaf.Subject.CommonName, Expires: leaf.NotAfter}
	if units := leaf.Subject.OrganizationalUnit; len(units) == 1 {
		peer.Role = Role(units[0])
	}
	return peer
}

// checkAny is [Peer.Check] for whichever of some roles the peer has.
func (p Peer) checkAny(roles []Role, now time.Time) error {
	return p.Check(roles[max(0, slices.Index(roles, p.Role))], now)
}

// Check reports whether the peer may act in the role now. A certificate has no
// first day: it cannot be shown before it is made, so only a wrong clock could
// find it too young.
func (p Peer) Check(role Role, now time.Time) error {
	if p.Role != role {
		return fmt.Errorf("%w: %s is not a %s", ErrUntrusted, p.Name, role)
	}
	if now.After(p.Expires) {
		return fmt.Errorf("%w: that of %s %s ended on %s, and this machine's clock says %s (set the clock, or tell the pool's operator)",
			ErrExpired, p.Role, p.Name, p.Expires.Format(time.DateOnly), now.UTC().Format(time.DateOnly))
	}
	return nil
}
