package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// RevokedPath is for [Coordinator.AnswerRevoked]. Let only coordinators in.
const RevokedPath = "/revoked/1"

// confirmPatience is longer than a leader lasts that does not answer.
const confirmPatience = 3 * time.Second

// revokedNames is a copy of the ledger's names of revoked gateways and keepers. outdated is closed when it is replaced.
type revokedNames struct {
	names    []string
	outdated chan struct{}
}

// GatewayRevoked reports whether an operator has shut a gateway or keeper out, as far as this coordinator knows.
// It takes no lock, since every request asks.
func (c *Coordinator) GatewayRevoked(name string) bool {
	return slices.Contains(c.revoked.Load().names, name)
}

// RevocationsChanged returns a channel that is closed when [Coordinator.GatewayRevoked] may next answer otherwise. Get it before asking that.
func (c *Coordinator) RevocationsChanged() <-chan struct{} { return c.revoked.Load().outdated }

// publishRevoked ends each step that may have changed the ledger.
func (c *Coordinator) publishRevoked() {
	if revoked := c.core.ledger.Pool().RevokedGateways; !slices.Equal(revoked, c.revoked.Load().names) {
		close(c.revoked.Swap(&revokedNames{slices.Clone(revoked), make(chan struct{})}).outdated)
	}
}

// ConfirmKeeper fails unless the keeper was unrevoked at some moment of the call. It asks the
// leader, since a follower cannot know that it has just been cut off, or was paused.
func (c *Coordinator) ConfirmKeeper(ctx context.Context, name string) (err error) {
	ctx, stop := context.WithTimeout(ctx, confirmPatience)
	defer stop()
	var revoked bool
	if status := c.host.Status(); status.Role == replica.Leader {
		revoked, err = c.readRevoked(ctx, name)
	} else {
		err = c.peers.To(status.Leader).Call(ctx, status.LeaderAddress+RevokedPath, name, &revoked)
	}
	switch refusal, _ := errors.AsType[peer.Refusal](err); {
	case refusal.Status == http.StatusNotFound:
		return nil // the leader has yet to be upgraded
	case err != nil:
		return fmt.Errorf("the leader has not confirmed keeper %s: %w", name, err)
	case revoked:
		return fmt.Errorf("keeper %s is revoked", name)
	}
	return nil
}

// AnswerRevoked is the leader's side of [Coordinator.ConfirmKeeper].
func (c *Coordinator) AnswerRevoked(r *http.Request, name string) (bool, error) {
	return c.readRevoked(r.Context(), name)
}

func (c *Coordinator) readRevoked(ctx context.Context, name string) (revoked bool, err error) {
	err = c.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		revoked = slices.Contains(l.Pool().RevokedGateways, name)
		return nil
	})
	return revoked, err
}
