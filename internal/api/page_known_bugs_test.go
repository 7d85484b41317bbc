//go:build knownbugs

package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/launch"
)

// The pool has no list of its gateways. `doctor` and `tidepool web` check those in their config, which a browser lacks.
func TestKnownBug_page_at_a_gateway_hides_a_dead_one(t *testing.T) {
	p := startPool(t, launch.Options{Coordinators: 1, Gateways: 2})
	dead := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Role == "gateway" && n.Address != p.Operator.Gateways[0] })]
	kill(t, dead)
	if health := p.operator.send(http.MethodGet, "/diagnosis", "").body; !strings.Contains(health, dead.Address) && !strings.Contains(health, "gateway "+dead.Name) {
		t.Errorf("the page's health has nothing on %s: %s", dead.Name, health)
	}
}
