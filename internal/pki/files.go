package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

// Credentials are PEM files, which curl, nginx and openssl read too.
const (
	// AuthorityFile is the authority's certificate. It is no secret.
	AuthorityFile = "ca.pem"

	authorityKeyFile = "ca.key"
	signingKeyFile   = "signing.key"
	certificateFile  = "node.pem"
	keyFile          = "node.key"
)

// Save writes the pool's secrets into dir.
func (a *Authority) Save(dir string) error {
	return errors.Join(
		WriteCertificate(filepath.Join(dir, AuthorityFile), a.certificate),
		writeKey(filepath.Join(dir, authorityKeyFile), a.key),
		writeKey(filepath.Join(dir, signingKeyFile), a.SigningKey))
}

// LoadAuthority reads what [Authority.Save] wrote.
func LoadAuthority(dir string) (a *Authority, err error) {
	a = new(Authority)
	if a.certificate, err = ReadCertificate(filepath.Join(dir, AuthorityFile)); err != nil {
		return nil, err
	}
	if a.key, err = readKey[*ecdsa.PrivateKey](filepath.Join(dir, authorityKeyFile)); err != nil {
		return nil, err
	}
	if !a.key.PublicKey.Equal(a.certificate.PublicKey) {
		return nil, fmt.Errorf("%s and %s in %s are from different pools", AuthorityFile, authorityKeyFile, dir)
	}
	if a.SigningKey, err = readKey[ed25519.PrivateKey](filepath.Join(dir, signingKeyFile)); err != nil {
		return nil, err
	}
	return a, nil
}

// Save writes the node's credentials into dir.
func (id *Identity) Save(dir string) error {
	return errors.Join(
		WriteCertificate(filepath.Join(dir, AuthorityFile), id.authority),
		WriteCertificate(filepath.Join(dir, certificateFile), id.Certificate()),
		writeKey(filepath.Join(dir, keyFile), id.key))
}

// LoadIdentity reads what [Identity.Save] wrote. The certificate may have expired.
func LoadIdentity(dir string) (id *Identity, err error) {
	id = new(Identity)
	if id.authority, err = ReadCertificate(filepath.Join(dir, AuthorityFile)); err != nil {
		return nil, err
	}
	if id.key, err = readKey[*ecdsa.PrivateKey](filepath.Join(dir, keyFile)); err != nil {
		return nil, err
	}
	leaf, err := ReadCertificate(filepath.Join(dir, certificateFile))
	if err != nil {
		return nil, err
	}
	if err := id.Adopt(leaf); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, certificateFile), err)
	}
	return id, nil
}

// WriteCertificate writes a PEM file.
func WriteCertificate(path string, certificate *x509.Certificate) error {
	return writePEM(path, "CERTIFICATE", certificate.Raw, 0o644)
}

// ReadCertificate reads the first certificate of a PEM file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	return readPEM(path, x509.ParseCertificate)
}

func writeKey(path string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, "PRIVATE KEY", der, 0o600)
}

func readKey[Key any](path string) (Key, error) {
	parsed, err := readPEM(path, x509.ParsePKCS8PrivateKey)
	key, ok := parsed.(Key)
	if err == nil && !ok {
		err = fmt.Errorf("%s holds the wrong kind of key", path)
	}
	return key, err
}

func writePEM(path, kind string, der []byte, mode os.FileMode) error {
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}

func readPEM[T any](path string, parse func([]byte) (T, error)) (parsed T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return parsed, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return parsed, fmt.Errorf("%s is not a PEM file", path)
	}
	if parsed, err = parse(block.Bytes); err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}
