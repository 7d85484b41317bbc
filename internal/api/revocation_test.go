package api_test

import (
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// begin sends a request through a tunnel, and returns once the answer's head has come.
// A body is read only once the request has passed the gate.
func (u user) begin(method, path string, body io.Reader, headers ...string) reply {
	config := u.Config()
	request := must(http.NewRequestWithContext(u.t.Context(), method, "https://"+config.Gateways[0]+client.Prefix+path, body))
	request.Header.Set("Authorization", "Bearer "+config.Token)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	transport := pki.NewTunnelTransport(pki.NewTransport(pki.ClientTLS(pki.Pin(config.CAPin)), nil), pki.Follow(pki.Pin(config.CAPin), nil), pki.TagOf(config.Token))
	if transport.ExpectContinueTimeout = 1 << 40; body != nil {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		u.t.Fatal(err)
	}
	u.t.Cleanup(func() { response.Body.Close(); transport.CloseIdleConnections() })
	return reply{Response: response}
}

// A prelude is an empty reader that does something when it is read.
type prelude func()

func (p prelude) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func TestARequestThatIsUnderWayChangesNothingOnceItsTokenIsVoid(t *testing.T) {
	p := startPool(t, smallPool(0))
	olga, bob := p.addAccount("olga", "--role", "operator"), p.addAccount("bob")
	revoke := prelude(func() { must(p.operator.RevokeToken(t.Context(), "olga")) })
	replace := prelude(func() { must(p.operator.NewToken(t.Context(), "bob")) })
	for _, got := range []reply{
		olga.begin(http.MethodPost, "/accounts", io.MultiReader(revoke, strings.NewReader(`{"name": "olga2", "role": "operator"}`))),
		bob.begin(http.MethodPut, "/blobs/"+contract.HashOf([]byte("x")).String(), io.MultiReader(replace, strings.NewReader("x"))),
	} {
		if got.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s got %s", got.Request.URL.Path, got.Status)
		}
	}
	for _, account := range must(p.operator.Accounts(t.Context())).Accounts {
		if account.Name == "olga2" || account.StoredBytes > 0 {
			t.Errorf("the pool has %+v", account)
		}
	}
}

func TestADownloadEndsWithTheRightToIt(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Shards: 4}).ID
	page := make([]byte, 64<<20) // more than the sockets on the way hold
	rand.Read(page)
	must(p.analyst.AttachReport(t.Context(), job, page))
	for name, end := range map[string]func(){
		"bob":   func() { p.operator.run("account", "revoke", "bob") },
		"carol": func() { p.analyst.run("job", "unshare", job, "carol") },
	} {
		reader := p.addAccount(name)
		p.analyst.run("job", "share", job, name)
		got := reader.begin(http.MethodGet, "/jobs/"+job+"/report?raw=true", nil)
		end()
		if n, err := io.Copy(io.Discard, got.Body); err == nil || got.StatusCode != http.StatusOK {
			t.Errorf("%s got %s and %d bytes", name, got.Status, n)
		}
	}
	got := p.analyst.begin(http.MethodGet, "/jobs/"+job+"/report?raw=true", nil, "Authorization", "", "Cookie", p.analyst.cookie())
	p.analyst.send(http.MethodDelete, "/session", "")
	if n, err := io.Copy(io.Discard, got.Body); err == nil || got.StatusCode != http.StatusOK {
		t.Errorf("a session that has ended got %s and %d bytes", got.Status, n)
	}
}

func TestAnUploadWithNoLengthCountsAgainstTheQuota(t *testing.T) {
	p := startPool(t, smallPool(0))
	bob := p.addAccount("bob")
	must(p.operator.SetQuota(t.Context(), "bob", 1000))
	for size, want := range map[int]int{100: http.StatusOK, 10_000: http.StatusInsufficientStorage} {
		file := strings.Repeat("x", size)
		got := bob.begin(http.MethodPut, "/blobs/"+contract.HashOf([]byte(file)).String(), io.MultiReader(strings.NewReader(file)))
		if got.StatusCode != want {
			t.Errorf("%d bytes got %s", size, got.Status)
		}
	}
}
