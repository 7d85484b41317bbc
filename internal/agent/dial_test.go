package agent

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// front is a reverse proxy, as an agent sees one.
type front struct {
	*Network
	address string
}

func newFront(t *testing.T, handler http.HandlerFunc) front {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return front{NewNetwork(server.Client().Transport.(*http.Transport).Clone()), server.Listener.Addr().String()}
}

func (f front) FetchBlob(ctx context.Context, hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	return f.Fetch(ctx, f.address, Pass{Token: "token"}, hash, offset)
}

func TestARefusedConnectionNamesItsCause(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a redirect was followed out of TLS") }))
	defer plain.Close()
	for want, handler := range map[string]http.HandlerFunc{
		`503 Service Unavailable: "full"`: func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "full", http.StatusServiceUnavailable) },
		"does not pass WebSockets":        func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUpgradeRequired) },
		"302 Found":                       func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, plain.URL, http.StatusFound) },
	} {
		f := newFront(t, handler)
		if _, err := f.Dial(t.Context(), f.address); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		if _, _, err := f.FetchBlob(t.Context(), contract.Hash{}, 0); err == nil {
			t.Errorf("%s: a blob came", want)
		}
	}
}

func TestAGatewayThatHangsUpIsALostConnection(t *testing.T) {
	f := newFront(t, func(w http.ResponseWriter, r *http.Request) {
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			_ = socket.CloseNow()
		}
	})
	conn, err := f.Dial(t.Context(), f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Receive(func() {}); !errors.Is(err, errLost) {
		t.Errorf("got %v", err)
	}
}

func TestADownloadStartsAgainIfAProxyIgnoresRanges(t *testing.T) {
	job, source := jobWithInput(1)
	f := newFront(t, func(w http.ResponseWriter, r *http.Request) {
		hash, _ := contract.ParseHash(strings.TrimPrefix(r.URL.Path, wire.AgentBlobPath))
		w.Header().Set("Content-Length", strconv.Itoa(len(source.blobs[hash])))
		_, _ = w.Write(source.blobs[hash])
	})
	k := openKernels(t, t.TempDir(), 1<<20)
	if err := os.WriteFile(k.cache.path(contract.HashOf(job.Input))+partSuffix, job.Input[:100], 0o600); err != nil {
		t.Fatal(err)
	}
	wantRightResult(t, k, job, f)
}
