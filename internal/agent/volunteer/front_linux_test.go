package volunteer

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// inviteThroughProxy starts a reverse proxy before the pool, and writes its certificate to roots. All such have the same.
func inviteThroughProxy(t *testing.T, pool *launch.Pool, roots string) pki.Invite {
	invite := must(pki.ParseInvite(must(pooltest.Client(t, pool.Operator).Invite(t.Context(), client.NewInvitation{Owner: "library"})).Word))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: invite.Gateways[0]})
	proxy.Transport = &http.Transport{TLSClientConfig: pki.ClientTLS(invite.CAPin)}
	server := httptest.NewTLSServer(proxy)
	t.Cleanup(server.Close)
	must(0, pki.WriteCertificate(roots, server.Certificate()))
	invite.Gateways, invite.CAPin = []string{server.Listener.Addr().String()}, pki.WebPKI
	return invite
}

func TestAMemberTellsItsPoolFromAnotherWhenBothAreBehindProxies(t *testing.T) {
	tier.Long(t)
	v, other := newVillage(t, 0), pooltest.Start(t, launch.Options{Coordinators: 1})
	roots, home := filepath.Join(t.TempDir(), "roots.pem"), Home(t.TempDir())
	first, moved, foreign := inviteThroughProxy(t, v.pool, roots), inviteThroughProxy(t, v.pool, roots), inviteThroughProxy(t, other, roots)
	// runs reports whether the command gets in by the invitation's address, or else ends.
	runs := func(invite pki.Invite, args ...string) (in bool, output string) {
		var stderr bytes.Buffer
		command := exec.Command(pooltest.Program(t, "tidepool"), append(args, invite.String(), "--dir", string(home))...)
		command.Env, command.Stderr = []string{"SSL_CERT_FILE=" + roots}, &stderr
		must(0, command.Start())
		ended := make(chan bool, 1)
		go func() { _ = command.Wait(); ended <- true }()
		t.Cleanup(func() { _ = command.Process.Kill() })
		pooltest.Eventually(t, "the agent got in or ended", func() bool {
			m, _ := home.membership()
			in = m.Invitation == nil && slices.Equal(m.Gateways, invite.Gateways)
			return in || len(ended) > 0
		})
		_ = command.Process.Kill()
		<-ended
		return in, stderr.String()
	}
	if in, output := runs(first, "agent", "--invitation"); !in {
		t.Fatal(output)
	}
	before := must(home.membership())
	for _, args := range [][]string{{"join", "--foreground"}, {"agent", "--invitation"}} {
		in, output := runs(foreign, args...)
		if m := must(home.membership()); in || !strings.Contains(output, "belongs to another pool") || !slices.Equal(m.Gateways, before.Gateways) {
			t.Fatalf("%v with another pool's invitation left the gateways %v: %s", args, m.Gateways, output)
		}
	}
	if in, output := runs(moved, "agent", "--invitation"); !in || !bytes.Equal(must(home.membership()).KeySeed, before.KeySeed) {
		t.Errorf("it did not follow its own pool to a new address: %s", output)
	}
}
