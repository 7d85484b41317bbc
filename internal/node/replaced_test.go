package node_test

import (
	"os"
	"strings"
	"testing"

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
