package api_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// `doctor` and `tidepool web` check the gateways in their config, which a browser lacks.
func TestAPageAtAGatewayShowsThatAnotherIsDown(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{Coordinators: 1, Gateways: 2})
	await := func(text string) {
		pooltest.Eventually(t, "the page said "+text, func() bool { return strings.Contains(p.operator.send(http.MethodGet, "/diagnosis", "").body, text) })
	}
	await("that the pool knows, 2 in all")
	dead := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Role == "gateway" && n.Address != p.Operator.Gateways[0] })]
	coordinator := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Role == "coordinator" })]
	kill(t, dead)
	await("does not hear from gateway " + dead.Name + ":")
	kill(t, coordinator)
	pooltest.Eventually(t, "it had ended", func() bool { return must(os.FindProcess(coordinator.PID)).Signal(syscall.Signal(0)) != nil })
	pooltest.Restart(t, coordinator)
	await("does not hear from gateway " + dead.Name + ":")
	must(p.operator.RevokeGateway(t.Context(), dead.Name))
	await("that the pool knows, 1 in all")
}
