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
	"slices"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// Credentials are PEM files, which curl, nginx and openssl read too.
const (
	// AuthorityFile is the authority's certificate. It is no secret.
	AuthorityFile = "ca.pem"

	chainFile        = "chain.pem"
	authorityKeyFile = "ca.key"
	signingKeyFile   = "signing.key"
	certificateFile  = "node.pem"
	keyFile          = "node.key"
)

// Save writes the pool's secrets into dir.
func (a *Authority) Save(dir string) error {
	if len(a.History) > 1 {
		if err := tomltext.WriteFile(filepath.Join(dir, HistoryFile), historyFile{a.History}, 0o644); err != nil {
			return err
		}
	}
	return errors.Join(
		saveChain(dir, a.certificate, a.chain),
		writeKey(filepath.Join(dir, authorityKeyFile), a.key),
		writeKey(filepath.Join(dir, signingKeyFile), a.SigningKey))
}

// LoadAuthority reads what [Authority.Save] wrote.
func LoadAuthority(dir string) (a *Authority, err error) {
	a = new(Authority)
	if a.certificate, a.chain, err = loadChain(dir); err != nil {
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
	if a.History, err = ReadHistory(filepath.Join(dir, HistoryFile)); errors.Is(err, os.ErrNotExist) && len(a.chain) == 1 {
		a.History, err = firstHistory(a.SigningKey), nil
	}
	return a, err
}

// saveChain lists in [AuthorityFile] each authority that counts, for programs that cannot follow the chain.
func saveChain(dir string, current *x509.Certificate, chain []*x509.Certificate) error {
	roots := slices.CompactFunc([]*x509.Certificate{current, rootOf(chain)}, (*x509.Certificate).Equal)
	if err := WriteCertificate(filepath.Join(dir, AuthorityFile), roots...); err != nil || len(chain) == 1 {
		return err
	}
	return WriteCertificate(filepath.Join(dir, chainFile), chain...)
}

// loadChain needs no chain's file from a pool that has never replaced its keys.
func loadChain(dir string) (current *x509.Certificate, chain []*x509.Certificate, err error) {
	if current, err = ReadCertificate(filepath.Join(dir, AuthorityFile)); err != nil {
		return nil, nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, chainFile))
	if errors.Is(err, os.ErrNotExist) {
		return current, []*x509.Certificate{current}, nil
	} else if err != nil {
		return nil, nil, err
	}
	var der []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		der = append(der, block.Bytes...)
	}
	if chain, err = x509.ParseCertificates(der); err != nil || len(chain) < 2 || rootOf(chain[len(chain)-1:]) == nil || pinOf(chain[0]) != pinOf(current) {
		return nil, nil, fmt.Errorf("%s in %s does not go with %s: copy the whole folder again", chainFile, dir, AuthorityFile)
	}
	return current, chain, nil
}

// Save writes the node's credentials into dir.
func (id *Identity) Save(dir string) error {
	return errors.Join(
		saveChain(dir, id.authority, id.chain),
		WriteCertificate(filepath.Join(dir, certificateFile), id.Certificate()),
		writeKey(filepath.Join(dir, keyFile), id.key))
}

// LoadIdentity reads what [Identity.Save] wrote. The certificate may have expired.
func LoadIdentity(dir string) (id *Identity, err error) {
	id = new(Identity)
	if id.authority, id.chain, err = loadChain(dir); err != nil {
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
func WriteCertificate(path string, certificates ...*x509.Certificate) error {
	var text []byte
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return atomicfile.Write(path, text, 0o644)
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
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

func readKey[Key any](path string) (Key, error) {
	parsed, err := readPEM(path, x509.ParsePKCS8PrivateKey)
	key, ok := parsed.(Key)
	if err == nil && !ok {
		err = fmt.Errorf("%s holds the wrong kind of key", path)
	}
	return key, err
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
