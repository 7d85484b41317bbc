package node

import (
	"context"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// revocationPoll is how long a revoked gateway or keeper may go on with what it has under way.
const revocationPoll = 200 * time.Millisecond

// forKeepers lets in coordinators, and added keepers that are not revoked. A coordinator
// that is loading, rejoining, behind or cut off may not have heard of a revocation, so it lets no keeper in.
func forKeepers(c *coordinator.Coordinator, next http.Handler) http.Handler {
	coordinators, added := pki.Only(pki.Coordinator, next), pki.Only(pki.Keeper, untilRevoked(c, next))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer := pki.PeerOf(r)
		if peer.Role != pki.Keeper {
			coordinators.ServeHTTP(w, r)
			return
		}
		switch notReady := isReady(c.Replica().Status()); {
		case c.GatewayRevoked(peer.Name):
			http.Error(w, "keeper "+peer.Name+" is revoked", http.StatusForbidden)
		case notReady != nil:
			http.Error(w, notReady.Error(), http.StatusServiceUnavailable)
		default:
			added.ServeHTTP(w, r)
		}
	})
}

// untilRevoked refuses a revoked gateway or keeper, and ends what it has under way, such as a link or a download.
func untilRevoked(c *coordinator.Coordinator, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := pki.PeerOf(r).Name
		if c.GatewayRevoked(name) {
			// To an analyst this is one more gateway that cannot help, and so a reason to try the next.
			http.Error(w, "gateway "+name+" is revoked", http.StatusServiceUnavailable)
			return
		}
		ctx, end := context.WithCancel(r.Context())
		defer end()
		go func() {
			defer end()
			for wait.For(ctx, revocationPoll) {
				if c.GatewayRevoked(name) {
					control := http.NewResponseController(w) // a read or a write heeds no context
					_, _ = control.SetReadDeadline(time.Now()), control.SetWriteDeadline(time.Now())
					return
				}
			}
		}()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
