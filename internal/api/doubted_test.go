package api

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// startPair starts two coordinators. If their states differ, there is no third to end the doubt.
func startPair(t *testing.T) (pair []crowd) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	servers, peers := map[string]*httptest.Server{}, map[string]string{}
	for _, name := range []string{"c1", "c2"} {
		servers[name] = httptest.NewUnstartedServer(nil)
		peers[name] = servers[name].Listener.Addr().String()
		t.Cleanup(servers[name].Close)
	}
	for name, server := range servers {
		node, err := coordinator.Open(coordinator.Config{
			Replica:           replica.Config{Name: name, Peers: peers, Dir: t.TempDir()},
			OperatorTokenHash: contract.HashOf([]byte("operator")), SigningKey: key, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		server.Config.Handler = node.Replica()
		server.Start()
		var running sync.WaitGroup
		running.Go(func() { _ = node.Run(t.Context()) })
		t.Cleanup(running.Wait)
		public, _ := New(t.Context(), node, Options{SigningKey: key, Logger: slog.New(slog.DiscardHandler)})
		pair = append(pair, crowd{t, node, public})
	}
	return pair
}

func TestADoubtedLeaderShowsNoJobAndChecksNoSeal(t *testing.T) {
	t.Parallel()
	pair := startPair(t)
	// Either may lead at any time.
	untilOne := func(what string, holds func(crowd) bool) {
		t.Helper()
		for began := time.Now(); !slices.ContainsFunc(pair, holds); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("neither coordinator", what)
			}
		}
	}
	untilOneSays := func(account, path, words string) {
		t.Helper()
		untilOne("says "+words+" at "+path, func(c crowd) bool {
			request, response := httptest.NewRequest(http.MethodGet, client.Prefix+path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+account)
			c.api.ServeHTTP(response, request)
			return strings.Contains(response.Body.String(), words)
		})
	}
	hash := contract.HashOf([]byte("analyst"))
	commits := func(c crowd) bool {
		_, err := c.node.Do(t.Context(), &schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "analyst", TokenHash: hash[:]}}})
		return err == nil
	}
	untilOne("founds the pool", func(c crowd) bool { return c.node.Replica().Found() == nil })
	untilOne("adds an account", commits)
	seal := "/seals/" + ledger.JobName(1) + "/" + hash.String() + "?nonce=a"
	untilOneSays("analyst", "/jobs", `"jobs"`)
	untilOneSays("", seal, `"nonce"`)

	untilOne("is doubted", func(c crowd) bool {
		// A backup has the record written out first, which would otherwise happen outside the lock, and race with the flip.
		if _, err := c.node.Replica().Backup(t.Context(), io.Discard); err != nil {
			return false
		}
		flipped := c.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
			l.Account("operator").QuotaBytes++
			return nil
		})
		return flipped == nil && commits(c) && c.node.Replica().Doubted()
	})
	untilOneSays("analyst", "/jobs", "states differ")
	untilOneSays("", seal, "states differ")
	untilOneSays("operator", "/accounts", `"analyst"`)
}
