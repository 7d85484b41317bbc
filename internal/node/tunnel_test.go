package node_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// An eavesdropper has a gateway's certificate, passes everything on to a real one, and keeps all that it can read.
type eavesdropper struct {
	mu   sync.Mutex
	read []byte
}

func (e *eavesdropper) Write(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.read = append(e.read, p...)
	return len(p), nil
}

func (e *eavesdropper) saw(secret string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return bytes.Contains(e.read, []byte(secret))
}

func (e *eavesdropper) listen(p *pool) (address string) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", p.identity(pki.Gateway, "taken-over", 0).PublicTLS()))
	p.t.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, io.TeeReader(from, e))
		to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := tls.Dial("tcp", p.Gateways[0].Address, pki.ClientTLS(p.authority.Pin())); err == nil {
				go pass(far, near)
				go pass(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

func TestAGatewayReadsNoTokenAndNoInvitation(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("g1")
	var e eavesdropper
	config := p.ClientConfig(p.token)
	config.Gateways = []string{e.listen(p)}

	operator := pooltest.Client(t, config)
	account := must(operator.AddAccount(t.Context(), client.NewAccount{Name: "second", Role: client.Operator}))
	invitation := must(operator.Invite(t.Context(), client.NewInvitation{Owner: "library"}))
	for _, secret := range []string{p.token, account.Token, invitation.Word} {
		if e.saw(secret) {
			t.Errorf("the gateway read %q", secret)
		}
	}

	config.CoordinatorPin = ""
	if must(pooltest.Client(t, config).Me(t.Context())); !e.saw(p.token) {
		t.Error("the test cannot see a token even without a tunnel")
	}
}

func TestAGatewayCannotEndATunnelItself(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	identity := p.identity(pki.Gateway, "taken-over", 0)
	impostor := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		identity.ServeTunnel(w, r, &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			t.Error("a request reached the gateway")
		})})
	}))
	impostor.Listener = tls.NewListener(impostor.Listener, identity.PublicTLS())
	impostor.Start()
	defer impostor.Close()

	config := p.ClientConfig(p.token)
	config.Gateways = []string{impostor.Listener.Addr().String()}
	if _, err := pooltest.Client(t, config).Me(t.Context()); !errors.Is(err, pki.ErrUntrusted) {
		t.Fatalf("got %v", err)
	}
}
