package volunteer

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAnotherPoolAtTheSameProxyTakesOverNoMember(t *testing.T) {
	tier.Long(t)
	offerTwoPools(t, func(*membership) {})
}

// The machine joined with an invitation of an earlier release.
func TestAnotherPoolTakesOverNoMemberThatLacksItsPoolsMark(t *testing.T) {
	tier.Long(t)
	offerTwoPools(t, func(m *membership) { m.Pool = nil })
}

// offerTwoPools has each behind one address in turn. meanwhile may change what the machine has kept of the first.
func offerTwoPools(t *testing.T, meanwhile func(*membership)) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux takes its roots from SSL_CERT_FILE")
	}
	var behind atomic.Pointer[httputil.ReverseProxy]
	front := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { behind.Load().ServeHTTP(w, r) }))
	defer front.Close()
	roots, home := filepath.Join(t.TempDir(), "roots.pem"), t.TempDir()
	must(0, pki.WriteCertificate(roots, front.Certificate()))
	joinsANewPool := func() (joined bool) {
		operator := pooltest.Client(t, pooltest.Start(t, launch.Options{Coordinators: 1}).Operator)
		invite := must(pki.ParseInvite(must(operator.Invite(t.Context(), client.NewInvitation{Owner: "library"})).Word))
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: invite.Gateways[0]})
		proxy.Transport = &http.Transport{TLSClientConfig: pki.ClientTLS(invite.CAPin)}
		behind.Store(proxy)
		invite.Gateways, invite.CAPin = []string{front.Listener.Addr().String()}, pki.WebPKI
		agent := exec.Command(pooltest.Program(t, "tidepool"), "agent", "--invitation", invite.String(), "--dir", home)
		agent.Env = []string{"SSL_CERT_FILE=" + roots}
		must(0, agent.Start())
		ended := make(chan bool, 1)
		go func() { _ = agent.Wait(); ended <- true }()
		defer func() { _ = agent.Process.Kill(); <-ended }()
		pooltest.Eventually(t, "the agent got in or ended", func() bool {
			joined = must(operator.Fleet(t.Context())).Enrolled > 0
			return joined && must(Home(home).membership()).Invitation == nil || len(ended) > 0
		})
		return joined
	}
	if !joinsANewPool() {
		t.Fatal("the machine did not join its first pool")
	}
	must(0, Home(home).editMembership(meanwhile))
	if joinsANewPool() {
		t.Error("the machine has joined another pool without leaving its own")
	}
}
