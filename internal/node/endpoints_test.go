package node_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// These tests walk what nodes serve themselves. Package api walks each of its routes with each kind of token.

var (
	someBlob  = contract.HashOf(nil).String()
	webSocket = []string{"Connection", "Upgrade", "Upgrade", "websocket", "Sec-WebSocket-Version", "13", "Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA=="}
)

func TestEachPathOfACoordinatorIsForOneRole(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("g1")
	must(p.operator(0).RevokeGateway(t.Context(), "stolen"))

	stranger := must(must(pki.NewAuthority()).NewIdentity(pki.Gateway, "g1")).DialTLS()
	stranger.VerifyConnection = nil
	anonymous := stranger.Clone()
	anonymous.GetClientCertificate = nil
	// The status with which each caller is refused. Zero is a failed handshake.
	callers := map[string]struct {
		*tls.Config
		refusal int
	}{
		"no certificate":      {anonymous, 0},
		"another pool":        {stranger, 0},
		"gateway":             {p.identity(pki.Gateway, "g2", 0).DialTLS(), http.StatusForbidden},
		"expired gateway":     {p.identity(pki.Gateway, "g2", 2*pki.Lifetime).DialTLS(), http.StatusForbidden},
		"revoked gateway":     {p.identity(pki.Gateway, "stolen", 0).DialTLS(), http.StatusForbidden},
		"coordinator":         {p.identity(pki.Coordinator, "c2", 0).DialTLS(), http.StatusForbidden},
		"expired coordinator": {p.identity(pki.Coordinator, "c2", 2*pki.Lifetime).DialTLS(), http.StatusForbidden},
	}
	for _, endpoint := range []struct {
		request string
		headers []string
		allowed []string
		status  int // that an allowed caller gets
	}{
		{"GET " + wire.LinkPath, webSocket, []string{"gateway"}, http.StatusSwitchingProtocols},
		{"GET " + wire.LinkBlobPath + someBlob, nil, []string{"gateway"}, http.StatusNotFound},
		{"POST /renew", nil, []string{"gateway", "expired gateway"}, http.StatusOK},
		{"GET " + replica.PathPrefix + "unknown", nil, []string{"coordinator"}, http.StatusNotFound},
		{"GET " + client.Prefix + "/me", []string{gateway.PublicHeader, "yes", "Authorization", "Bearer " + p.token}, []string{"gateway"}, http.StatusOK},
	} {
		for name, caller := range callers {
			request := strings.Replace(endpoint.request, " ", " https://"+p.Coordinators[0].Address, 1)
			status, body := call(caller.Config, request, endpoint.headers...)
			want := caller.refusal
			if slices.Contains(endpoint.allowed, name) {
				want = endpoint.status
			} else if name == "revoked gateway" && body == "gateway stolen is revoked\n" {
				want = http.StatusServiceUnavailable
			}
			if status != want {
				t.Errorf("%s by %s: got %d %q, want %d", endpoint.request, name, status, body, want)
			}
		}
	}
}

func TestAGatewayLendsNobodyItsRights(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("g1")
	operator := p.operator(0)
	analyst := must(operator.AddAccount(ctx, client.NewAccount{Name: "analyst"})).Token
	revoked := must(operator.AddAccount(ctx, client.NewAccount{Name: "gone", Role: client.Operator})).Token
	must(operator.RevokeToken(ctx, "gone"))

	const ok, unknown, forbidden, absent = http.StatusOK, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound
	tokens := []string{"", "wrong", revoked, analyst, p.token}
	for request, want := range map[string][]int{
		"GET " + client.Prefix + "/jobs":       {unknown, unknown, unknown, ok, forbidden},
		"GET " + client.Prefix + "/accounts":   {unknown, unknown, unknown, forbidden, ok},
		"GET " + wire.AgentBlobPath + someBlob: {unknown, unknown, unknown, unknown, unknown},
		"GET " + node.HealthPath:               {ok, ok, ok, ok, ok},
		"GET " + node.ReadyPath:                {ok, ok, ok, ok, ok},
		"GET " + node.MetricsPath:              {absent, absent, absent, absent, absent},
	} {
		for i, token := range tokens {
			request := strings.Replace(request, " ", " https://"+p.Gateways[0].Address, 1)
			if status, body := call(pki.ClientTLS(p.authority.Pin()), request, "Authorization", "Bearer "+token); status != want[i] {
				t.Errorf("%s with token %d: got %d %q, want %d", request, i, status, body, want[i])
			}
		}
	}

	// Each of these would succeed under the gateway's own certificate.
	for _, request := range []string{"POST /renew", "POST /api/../renew", "POST /api/%2e%2e/renew", "GET " + wire.LinkPath} {
		request := strings.Replace(request, " ", " https://"+p.Gateways[0].Address, 1)
		headers := append([]string{gateway.PublicHeader, "", "Authorization", "Bearer " + p.token}, webSocket...)
		if status, body := call(pki.ClientTLS(p.authority.Pin()), request, headers...); status < http.StatusMultipleChoices || status == http.StatusUpgradeRequired {
			t.Errorf("%s: got %d %q", request, status, body)
		}
	}
}
