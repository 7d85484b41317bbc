//go:build knownbugs

package node_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/client"
)

func TestKnownBug_restore_revives_old_tokens(t *testing.T) {
	p := newPool(t, 1, "c1", "g1", "g2")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	ended := must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "bob"})).Token
	backup := p.backUp()
	must(p.operator(0).RevokeToken(t.Context(), "bob"))
	p.stop("g1")
	p.loseAndRestore(backup)
	if p.start("g2"); p.accepts(ended, 1) {
		t.Error("the revoked token works")
	}
}
