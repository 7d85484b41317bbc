package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"time"
)

const (
	// Lifetime bounds the use of a stolen gateway key. Nodes renew daily, so a
	// client's clock may be nearly this far ahead.
	Lifetime = 90 * 24 * time.Hour
	// RenewAfter is the age at which a node replaces its certificate.
	RenewAfter = 24 * time.Hour
	// WarnBefore is how long before its end a certificate becomes the operator's concern.
	WarnBefore = 75 * 24 * time.Hour
)

// Other programs check these dates, such as curl and browsers.
var (
	longAgo = time.Unix(0, 0)
	never   = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) // RFC 5280, 4.1.2.5
)

// An Authority holds the secrets that all coordinators of a pool share.
type Authority struct {
	// SigningKey signs seals and receipts.
	SigningKey ed25519.PrivateKey
	History    History

	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	// chain leads from key back to the pool's first.
	chain []*x509.Certificate
}

// NewAuthority makes the secrets of a new pool.
func NewAuthority() (*Authority, error) {
	_, signingKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	template := authorityTemplate(pkix.Name{CommonName: "Tidepool " + rand.Text()[:8]})
	certificate, err := sign(template, template, &key.PublicKey, key)
	if err != nil {
		return nil, err
	}
	return &Authority{
		SigningKey: signingKey, History: firstHistory(signingKey), certificate: certificate, key: key, chain: []*x509.Certificate{certificate},
	}, nil
}

func firstHistory(key ed25519.PrivateKey) History {
	return History{{Key: fmt.Sprintf("%x", key.Public())}}
}

func authorityTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:   subject,
		NotBefore: longAgo, NotAfter: never,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
}

// newKey uses P-256, since browsers take no Ed25519 certificates.
func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func sign(template, parent *x509.Certificate, subject any, key *ecdsa.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, subject, key)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate for %s: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}

// Pin returns what clients need to recognise the pool.
func (a *Authority) Pin() Pin { return pinOf(rootOf(a.chain)) }

// Certificate returns the self-signed certificate of the current key.
func (a *Authority) Certificate() *x509.Certificate { return a.certificate }

// Issued reports whether a certificate is signed by the current key, and not by one that it replaces.
func (a *Authority) Issued(leaf *x509.Certificate) bool {
	return leaf.CheckSignatureFrom(a.certificate) == nil
}

// NewIdentity makes a key and a certificate for a node. Hosts are its names and
// addresses, which matter only to clients that have no pin.
func (a *Authority) NewIdentity(role Role, name string, hosts ...string) (*Identity, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	subject := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		PublicKey: &key.PublicKey,
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			subject.IPAddresses = append(subject.IPAddresses, ip)
		} else {
			subject.DNSNames = append(subject.DNSNames, host)
		}
	}
	leaf, err := a.Renew(subject, time.Now())
	if err != nil {
		return nil, err
	}
	identity := &Identity{authority: a.certificate, chain: a.chain, key: key}
	return identity, identity.Adopt(leaf)
}

// Renew returns a certificate for the same key and names as old, which the
// caller has verified, that lasts for [Lifetime] from now.
func (a *Authority) Renew(old *x509.Certificate, now time.Time) (*x509.Certificate, error) {
	return sign(&x509.Certificate{
		Subject:  pkix.Name{CommonName: old.Subject.CommonName, OrganizationalUnit: old.Subject.OrganizationalUnit},
		DNSNames: old.DNSNames, IPAddresses: old.IPAddresses,
		NotBefore: now.Add(-Lifetime), NotAfter: now.Add(Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.certificate, old.PublicKey, a.key)
}
