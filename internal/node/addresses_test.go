package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func (p *pool) coordinator(name string) client.Coordinator {
	pool, _ := p.operator(0).Pool(p.t.Context())
	for _, c := range pool.Coordinators {
		if c.Name == name {
			return c
		}
	}
	return client.Coordinator{}
}

// remove waits until a coordinator has left, and stops it.
func (p *pool) remove(name string) {
	operator := p.operator(0)
	p.eventually(name+" has left", func() bool {
		_, _ = operator.RemoveCoordinator(p.t.Context(), name) // its answer may be lost with its leadership
		pool, err := operator.Pool(p.t.Context())
		return err == nil && !slices.ContainsFunc(pool.Coordinators, func(c client.Coordinator) bool { return c.Name == name })
	})
	p.stop(name)
}

func TestAllLearnACoordinatorsNewAddressFromItsOwnSettings(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	p.stop("c2")
	moved, settings := must(launch.LoopbackHosts("c2"))[0].Address, filepath.Join(p.Folder("c2"), node.ConfigFile)
	p.check(os.WriteFile(settings, bytes.ReplaceAll(must(os.ReadFile(settings)), []byte(p.Coordinators[1].Address), []byte(moved)), 0o600))
	p.start("c2")
	p.eventually("its objects are reached there", func() bool { c := p.coordinator("c2"); return c.Address == moved && c.Disk != nil })
	p.remove("c1")
	p.remove("c3")
	p.eventually("it leads", func() bool { return p.coordinator("c2").Role == "leader" })
}

func TestAnAddressPassesOnlyFromACoordinatorThatIsDown(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	heir := client.NewCoordinator{Name: "c10", Address: p.Coordinators[2].Address}
	if _, err := p.operator(0).AddCoordinator(t.Context(), heir); err == nil || !strings.Contains(err.Error(), "address of c3") {
		t.Fatalf("a running coordinator's address: %v", err)
	}

	p.stop("c3")
	p.eventually("the leader has missed it", func() bool { c := p.coordinator("c3"); return c.Name == "c3" && !c.Reachable })
	hosts := must(launch.LoopbackHosts(heir.Name))
	hosts[0].Address = heir.Address
	p.check(p.Add(hosts, nil))
	must(p.operator(0).AddCoordinator(t.Context(), heir))
	p.start(heir.Name)
	p.awaitReady(heir.Name)
	p.eventually("its disk counts once", func() bool { return p.coordinator(heir.Name).Disk != nil && p.coordinator("c3").Disk == nil })
	asker := peer.NewClient(p.identity(pki.Coordinator, "c1", 0).DialTLS())
	defer asker.CloseIdleConnections()
	if err := asker.To("c3").Send(t.Context(), "GET", heir.Address+"/objects/1/report", nil, nil); err == nil {
		t.Error("c10 passed for c3")
	}
}

func TestARestartedKeeperFindsAPoolWhoseFoundersAreAllReplaced(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
	p.start("c1", "g1", "k1")
	p.awaitReady("c1", "g1", "k1")
	p.grow("c2")
	p.eventually("the keeper has heard of c2", func() bool {
		noted, _ := os.ReadFile(filepath.Join(p.Folder("k1"), "coordinators.v1"))
		return strings.Contains(string(noted), p.Coordinators[1].Address)
	})
	p.remove("c1")
	p.stop("k1")
	p.start("k1")
	p.awaitReady("k1")
}

func TestAnExpiredGatewayRenewsWithALeaderThatItDoesNotKnow(t *testing.T) {
	p := newPool(t, 1, "c1", "g1", "g2")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2")
	p.eventually("c2 leads", func() bool {
		_, _ = p.operator(0).Drain(t.Context(), "c1")
		return p.coordinator("c2").Role == "leader"
	})
	p.check(p.identity(pki.Gateway, "g2", 2*pki.Lifetime).Save(p.Folder("g2")))
	p.start("g2")
	p.awaitReady("g2")
}

func TestACopyOfAGatewaysFolderKeepsToItsOwnSettings(t *testing.T) {
	p := newPool(t, 1, "c1", "g1", "g2")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2")
	path := filepath.Join(p.Folder("g2"), node.ConfigFile)
	elsewhere := must(launch.LoopbackHosts("drill"))[0].Address
	p.check(os.WriteFile(path, []byte(strings.ReplaceAll(string(must(os.ReadFile(path))), p.Coordinators[0].Address, elsewhere)), 0o600))
	p.start("g2")
	if time.Sleep(time.Second); p.isReady("g2") {
		t.Error("it found the pool that its settings do not name")
	}
}
