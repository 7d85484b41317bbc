package coordinator

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestGatewaysAreToldOfANewCoordinatorBeforeTheOperatorIs(t *testing.T) {
	c, err := Open(Config{
		Replica:    replica.Config{Name: "c1", Peers: map[string]string{"c1": "127.0.0.1:1"}, Dir: t.TempDir()},
		SigningKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	for c.Replica().Found() != nil || c.Peek(func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil }) != nil {
		time.Sleep(TickInterval)
	}
	var gateway *Link
	c.locked(func() { gateway = c.core.OpenLink(func() {}) })

	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	if err := c.AddMember(t.Context(), "c2", silent.Addr().String()); err != nil {
		t.Fatal(err)
	}
	var told []string
	c.locked(func() { told = gateway.Take().GetLeadership().GetCoordinators() })
	if !slices.Contains(told, silent.Addr().String()) {
		t.Errorf("the gateway was told only of %v", told)
	}
}
