package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// revocationPoll is how long a revoked keeper may go on with what it has under way.
const revocationPoll = 200 * time.Millisecond

// forKeepers lets in coordinators, and added keepers that the leader has not revoked.
func forKeepers(c *coordinator.Coordinator, next http.Handler) http.Handler {
	coordinators := pki.Only(pki.Coordinator, next)
	poll := func(ctx context.Context, _ string) bool { return wait.For(ctx, revocationPoll) }
	added := pki.Only(pki.Keeper, untilRefused(next, poll, func(r *http.Request, name string) (int, error) {
		if c.GatewayRevoked(name) {
			return http.StatusForbidden, errors.New("keeper " + name + " is revoked")
		}
		if err := servesKeeper(c.Replica().Status(), r.Method); err != nil {
			return http.StatusServiceUnavailable, err
		}
		return http.StatusServiceUnavailable, c.ConfirmKeeper(r.Context(), name)
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pki.PeerOf(r).Role == pki.Keeper {
			added.ServeHTTP(w, r)
		} else {
			coordinators.ServeHTTP(w, r)
		}
	})
}

// servesKeeper lets a learner take new objects. It gets its vote only at a moment when it lacks none, which on a busy pool would otherwise never come.
func servesKeeper(status replica.Status, method string) error {
	if status.Role == replica.Learner && method == http.MethodPut {
		return nil
	}
	return isReady(status)
}

// forGateways lets in those that are not revoked. Only a serving leader gives them anything, so its own ledger decides.
func forGateways(c *coordinator.Coordinator, next http.Handler) http.Handler {
	// Each waiting client is a request, so these do not poll.
	awaitNews := func(ctx context.Context, name string) bool {
		changed := c.RevocationsChanged()
		if !c.GatewayRevoked(name) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		return ctx.Err() == nil
	}
	return pki.Only(pki.Gateway, untilRefused(next, awaitNews, func(_ *http.Request, name string) (int, error) {
		if c.GatewayRevoked(name) {
			// To an analyst this is one more gateway that cannot help, and so a reason to try the next.
			return http.StatusServiceUnavailable, errors.New("gateway " + name + " is revoked")
		}
		return http.StatusOK, nil
	}))
}

// untilRefused checks a node before each request, and again after each pause while that is under way, as a link or a download is.
func untilRefused(next http.Handler, pause func(ctx context.Context, name string) (goOn bool), check func(r *http.Request, name string) (status int, refusal error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := pki.PeerOf(r).Name
		if status, err := check(r, name); err != nil {
			http.Error(w, err.Error(), status)
			return
		}
		ctx, end := context.WithCancel(r.Context())
		var checking sync.WaitGroup
		defer checking.Wait() // or it might end the connection's next request
		defer end()
		checking.Go(func() {
			defer end()
			for pause(ctx, name) {
				if _, err := check(r.WithContext(ctx), name); err != nil && ctx.Err() == nil {
					control := http.NewResponseController(w) // a read or a write heeds no context
					_, _ = control.SetReadDeadline(time.Now()), control.SetWriteDeadline(time.Now())
					return
				}
			}
		})
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
