package launch

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// answering returns the operator of a pool that gives each request the next answer. A nil one is lost on its way.
func answering(t *testing.T, authority *pki.Authority, answers ...any) *client.Client {
	var asked atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer := answers[asked.Add(1)-1]
		if answer == nil {
			answer = client.Error{Status: http.StatusBadGateway}
		}
		if refusal, ok := answer.(client.Error); ok {
			w.WriteHeader(refusal.Status)
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	identity, err := authority.NewIdentity(pki.Gateway, "g1")
	if err != nil {
		t.Fatal(err)
	}
	server.Listener = tls.NewListener(server.Listener, identity.PublicTLS())
	server.Start()
	t.Cleanup(server.Close)
	operator, err := client.New(client.Config{Gateways: []string{server.Listener.Addr().String()}, CAPin: string(authority.Pin()), Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(operator.Close)
	return operator
}

func TestAStartOutlastsAnswersThatAreLost(t *testing.T) {
	p := &Pool{Dir: t.TempDir(), options: Options{Agents: 2}}
	plan, err := p.plan(true)
	if err != nil {
		t.Fatal(err)
	}
	authority, err := pki.LoadAuthority(p.path(ConfigDir))
	if err != nil {
		t.Fatal(err)
	}

	operator := answering(t, authority, client.Invitation{Word: "one"}, nil, client.Invitation{Word: "two"})
	if words, err := p.invitations(t.Context(), operator); !slices.Equal(words, []string{"one", "two"}) {
		t.Errorf("the invitations are %q: %v", words, err)
	}

	// The first account is made only while the second is being asked for.
	none, made := client.AccountList{}, client.AccountList{Accounts: []client.Account{{Name: analystName}}}
	operator = answering(t, authority, none, nil, none, client.Error{Status: http.StatusConflict}, made, client.Account{Token: "new"})
	if err := p.admitAnalyst(t.Context(), plan, operator); err != nil || p.Analyst.Token != "new" {
		t.Errorf("the analyst's token is %q: %v", p.Analyst.Token, err)
	}
}
