package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"regexp"
	"sync/atomic"
	"time"
)

// Names appear in certificates, paths, metrics and logs.
var validName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// CheckName reports whether a node may have the name.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("the name %.80q is not 1 to 63 lower-case letters, digits and dashes", name)
	}
	return nil
}

// An Identity is a node's key and its current certificate. The TLS
// configurations that it returns follow each renewal.
type Identity struct {
	authority *x509.Certificate
	chain     []*x509.Certificate
	key       *ecdsa.PrivateKey
	current   atomic.Pointer[tls.Certificate]
}

// Pin returns the pin of the node's pool.
func (id *Identity) Pin() Pin { return pinOf(rootOf(id.chain)) }

// Certificate returns the current certificate.
func (id *Identity) Certificate() *x509.Certificate { return id.current.Load().Leaf }

// Peer returns what others see of the node.
func (id *Identity) Peer() Peer { return peerOf(id.Certificate()) }

// NeedsRenewal reports whether the certificate is older than [RenewAfter], or is dated ahead.
func (id *Identity) NeedsRenewal(now time.Time) bool {
	return id.Certificate().NotAfter.Sub(now) < Lifetime-RenewAfter || id.isDatedAhead(now)
}

// isDatedAhead finds a certificate that a wrong clock has made. Browsers and curl may refuse it as too young.
func (id *Identity) isDatedAhead(now time.Time) bool {
	return id.Certificate().NotAfter.Sub(now) > Lifetime+RenewAfter
}

// GainsBy reports whether another certificate lasts longer, or is less far ahead.
func (id *Identity) GainsBy(leaf *x509.Certificate, now time.Time) bool {
	longer := leaf.NotAfter.Sub(id.Certificate().NotAfter)
	return longer > RenewAfter/2 || id.isDatedAhead(now) && longer < -RenewAfter/2
}

// Adopt makes leaf the current certificate, if it is the authority's and is for the node's key.
func (id *Identity) Adopt(leaf *x509.Certificate) error {
	if _, err := pinOf(id.authority).verify([]*x509.Certificate{leaf, id.authority}); err != nil {
		return err
	}
	if !id.key.PublicKey.Equal(leaf.PublicKey) {
		return fmt.Errorf("%w: that of %s is for another key", ErrUntrusted, leaf.Subject.CommonName)
	}
	shown := [][]byte{leaf.Raw}
	for _, certificate := range id.chain {
		shown = append(shown, certificate.Raw)
	}
	id.current.Store(&tls.Certificate{Certificate: shown, PrivateKey: id.key, Leaf: leaf})
	return nil
}

// PublicTLS returns the configuration with which a gateway serves agents and analysts.
func (id *Identity) PublicTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.current.Load(), nil },
		// A resumed session would show the certificate of its first handshake, which may have expired.
		SessionTicketsDisabled: true,
	}
}

// MutualTLS returns the configuration with which a coordinator serves other
// nodes. It admits every certificate of the pool, even an expired one, so that
// its holder can renew it. Each path must then be guarded by [Only].
func (id *Identity) MutualTLS() *tls.Config {
	config, pin := id.PublicTLS(), id.Pin()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := pin.verify(state.PeerCertificates)
		return err
	}
	return config
}

// DialTLS returns the configuration with which a node dials a coordinator.
func (id *Identity) DialTLS() *tls.Config { return id.dialTLS(Coordinator) }

// AskDateTLS is only for asking a node of the pool for its date. It takes an expired certificate, since that may be the very fault.
func (id *Identity) AskDateTLS() *tls.Config {
	config := id.DialTLS()
	config.VerifyConnection = id.MutualTLS().VerifyConnection
	return config
}

// DialKeeperTLS is [Identity.DialTLS] for a coordinator or an added keeper.
func (id *Identity) DialKeeperTLS() *tls.Config { return id.dialTLS(Coordinator, Keeper) }

func (id *Identity) dialTLS(roles ...Role) *tls.Config {
	config := Follow(id.Pin(), nil).dialTLS(roles...)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.current.Load(), nil }
	return config
}

// ExpiredFor returns an error if a node's response, which may be nil, is dated after the end of this one's certificate.
func (id *Identity) ExpiredFor(name string, response *http.Response) error {
	if response == nil {
		return nil
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && date.After(id.Peer().Expires) {
		return fmt.Errorf("%w: that of %s ends on %s, and the clock of %s says %s",
			ErrExpired, id.Peer().Name, id.Peer().Expires.Format(time.DateOnly), name, date.Format(time.DateOnly))
	}
	return nil
}

// PeerOf returns the node that sent a request under [Identity.MutualTLS]. For
// any other request it returns the zero Peer, which has no role.
func PeerOf(r *http.Request) Peer {
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
		return Peer{}
	}
	return peerOf(r.TLS.PeerCertificates[0])
}

// RefusedNodeHeader marks a refusal by [Only], which is of the node that asks, and not of a caller whose request it passes on.
const RefusedNodeHeader = "Tidepool-Refused-Node"

// Only passes on the requests of nodes that have a live certificate for the role.
func Only(role Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := PeerOf(r).Check(role, time.Now()); err != nil {
			w.Header().Set("Connection", "close") // a new one may show a renewed certificate
			w.Header().Set(RefusedNodeHeader, "yes")
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
