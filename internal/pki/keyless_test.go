package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// This is the trial of a design that was not taken: journal/bugs/stolen-gateway-key-poses-as-pool.md. The leader keeps
// the only key whose certificate names a host, and signs each handshake of a gateway that it has not revoked.

type keylessPool struct {
	gateway, leader *httptest.Server
	// script checks the host's name against the pool's authority, as curl, a browser or a reverse proxy does.
	script     *http.Client
	revoked    atomic.Bool
	signatures atomic.Int64
}

type leadersKey struct {
	public crypto.PublicKey
	client *http.Client
	url    string
}

func (k leadersKey) Public() crypto.PublicKey { return k.public }

func (k leadersKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	answer, err := k.client.Post(k.url, "", bytes.NewReader(digest))
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, errors.New(answer.Status)
	}
	return io.ReadAll(answer.Body)
}

func serveWith(t testing.TB, config *tls.Config, certificate *tls.Certificate, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.TLS, server.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	config.GetCertificate, config.Certificates = nil, []tls.Certificate{*certificate}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

// startKeyless starts a pool whose gateway always says that it has no leader. Unless keyless is set, that holds the key itself, as today.
func startKeyless(t testing.TB, keyless bool) *keylessPool {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(role Role, hosts ...string) *Identity {
		identity, err := authority.NewIdentity(role, "node", hosts...)
		if err != nil {
			t.Fatal(err)
		}
		return identity
	}
	p, named, gateway, leader := new(keylessPool), issue(Gateway, "127.0.0.1"), issue(Gateway), issue(Coordinator)
	p.leader = serveWith(t, leader.MutualTLS(), leader.current.Load(), func(w http.ResponseWriter, r *http.Request) {
		digest, _ := io.ReadAll(r.Body)
		if p.revoked.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		p.signatures.Add(1)
		signature, _ := named.key.Sign(rand.Reader, digest, crypto.SHA256)
		_, _ = w.Write(signature)
	})
	shown := *named.current.Load()
	if keyless {
		shown.PrivateKey = leadersKey{named.key.Public(), &http.Client{Transport: &http.Transport{TLSClientConfig: gateway.DialTLS()}}, p.leader.URL}
	}
	p.gateway = serveWith(t, gateway.PublicTLS(), &shown, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	roots := x509.NewCertPool()
	roots.AddCert(authority.Certificate())
	p.script = &http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	return p
}

func (p *keylessPool) answersScript() bool {
	answer, err := p.script.Get(p.gateway.URL)
	return err == nil && answer.Body.Close() == nil
}

func TestAScriptRefusesARevokedGatewayOnlyIfItRefusesOneWithoutALeader(t *testing.T) {
	for _, keyless := range []bool{false, true} {
		p := startKeyless(t, keyless)
		if !p.answersScript() || keyless && p.signatures.Load() != 1 {
			t.Fatalf("keyless %t: a sound gateway does not answer, or took %d signatures", keyless, p.signatures.Load())
		}
		p.revoked.Store(true)
		thief := p.answersScript()
		p.revoked.Store(false)
		p.leader.Close()
		if cutOff := p.answersScript(); thief == keyless || cutOff == keyless {
			t.Errorf("keyless %t: a revoked gateway answers: %t. A sound one without a leader answers: %t", keyless, thief, cutOff)
		}
	}
}

func BenchmarkAScriptsConnection(b *testing.B) {
	for name, keyless := range map[string]bool{"own key": false, "leader's key": true} {
		b.Run(name, func(b *testing.B) {
			for p := startKeyless(b, keyless); b.Loop(); {
				if !p.answersScript() {
					b.Fatal("no answer")
				}
			}
		})
	}
}
