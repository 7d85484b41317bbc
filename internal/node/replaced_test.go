package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAnEmptiedGatewayFindsAPoolWhoseFoundersAreAllReplaced(t *testing.T) {
	tier.Long(t)
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	added := must(launch.LoopbackHosts("c2"))
	if err := p.Add(added, nil); err != nil {
		t.Fatal(err)
	}
	p.start("c2")
	operator := p.operator(0)
	must(operator.AddCoordinator(ctx, client.NewCoordinator{Name: "c2", Address: added[0].Address}))
	p.awaitReady("c2")
	p.eventually("the founder has left", func() bool {
		_, _ = operator.RemoveCoordinator(ctx, "c1") // its answer may be lost with its leadership
		pool, err := operator.Pool(ctx)
		return err == nil && len(pool.Coordinators) == 1
	})

	p.stop("c1", "g1")
	if err := os.RemoveAll(p.config("g1").Data); err != nil {
		t.Fatal(err)
	}
	p.start("g1")
	p.awaitReady("g1")

	p.stop("c2")
	p.eventually("the gateway says that it is the one that may be lost", func() bool {
		return strings.Contains(must(operator.Diagnose(ctx)).Findings[0].Message, "reaches none of the coordinators")
	})
}

func TestARestoredPoolHaltsTheOneThatItReplaced(t *testing.T) { replaceAndHalt(t) }

// The gateway has never met the restored pool, and no node of the old one knows its address.
func replaceAndHalt(t *testing.T) *pool {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup, added := p.backUp(), must(launch.LoopbackHosts("c4"))
	p.stop("c1", "c2", "c3", "g1")
	p.check(p.Add(added, nil))
	for _, name := range []string{"c2", "c3"} {
		p.check(os.Remove(filepath.Join(p.Folder(name), "added.toml")))
	}
	p.list("c4", added...)
	p.check(p.replaceWith("c4", backup))
	p.start("c4")
	p.check(p.recover("c4"))
	p.awaitReady("c4")
	// A second restore must remember what the first has given up.
	p.stop("c4")
	folder := filepath.Join(t.TempDir(), "data")
	p.check(os.Rename(p.config("c4").Data, folder))
	p.check(p.replaceWith("c4", folder))
	p.start("c4")
	p.check(p.recover("c4"))
	p.awaitReady("c4")
	p.stop("c4")
	p.start("c4", "c2", "c3", "g1")
	p.awaitHalt("replaced by a restore")
	p.eventually("the old coordinators no longer say that they are at work", func() bool { return !p.isReady("c2") && !p.isReady("c3") })
	p.awaitReadyOrHalted("c2")
	if _, err := p.operator(0).NewEpoch(t.Context()); err == nil || !strings.Contains(err.Error(), "would halt") {
		t.Errorf("a new epoch of the old pool: %v", err)
	}
	if !p.isReady("c4") {
		t.Error("the old pool has stopped the restored one")
	}

	p.stop("c2", "c3", "c4")
	began := time.Now()
	p.start("c2", "c3")
	p.awaitHalt("replaced by a restore")
	if _, err := p.operator(0).NewEpoch(t.Context()); err == nil && time.Since(began) < 9*time.Second {
		t.Error("after a restart it has not listened for the restored pool")
	}
	return p
}
