package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestABackupBeginsAgainIfItsLeaderStops(t *testing.T) {
	var leaders atomic.Int64
	pool := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != client.Prefix+"/backup" {
			return
		}
		leader := leaders.Add(1)
		fmt.Fprint(w, "the copy of leader ", leader)
		if w.(http.Flusher).Flush(); leader == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	authority, _ := pki.NewAuthority()
	identity, err := authority.NewIdentity(pki.Gateway, "g1")
	if err != nil {
		t.Fatal(err)
	}
	pool.Listener = tls.NewListener(pool.Listener, identity.PublicTLS())
	pool.Start()
	defer pool.Close()
	config := client.Config{Gateways: []string{pool.Listener.Addr().String()}, CAPin: string(authority.Pin()), Token: "token"}
	path := filepath.Join(t.TempDir(), "pool.backup")
	_, err = saveBackupAnewIfCut(t.Context(), pooltest.Client(t, config), path)
	if saved, _ := os.ReadFile(path); err != nil || string(saved) != "the copy of leader 2" {
		t.Errorf("it has saved %q: %v", saved, err)
	}
}
