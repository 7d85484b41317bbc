package agent

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// longestHomeWait keeps a gateway that is gone for good from being asked often.
const longestHomeWait = 10 * time.Minute

var errGoingHome = errors.New("the agent's home gateway is ready again")

// A home is the gateway that an agent goes back to. Otherwise restarts would
// gather a fleet on one gateway, whose silence would then stop it all.
type home struct {
	gateway string
	leftAt  time.Time // when it last worked
}

// visit is [Agent.converse], but away from home it ends with errGoingHome once the home is ready.
func (a *Agent) visit(ctx context.Context, gateway string, h *home) (worked time.Duration, err error) {
	if gateway == h.gateway {
		if worked, err = a.converse(ctx, gateway); worked > 0 {
			h.leftAt = time.Now()
		}
		return worked, err
	}
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	go h.await(ctx, a.config.Dialer, leave)
	worked, err = a.converse(ctx, gateway)
	return worked, cmp.Or(context.Cause(ctx), err)
}

// await calls leave once the home is ready. The longer the agent has been away, the less often it asks.
func (h home) await(ctx context.Context, dialer Dialer, leave context.CancelCauseFunc) {
	for wait.For(ctx, rand.N(min(max(time.Since(h.leftAt), longestRetry), longestHomeWait))) {
		asking, cancel := context.WithTimeout(ctx, patience)
		if dialer.Ready(asking, h.gateway) {
			leave(errGoingHome)
		}
		cancel()
	}
}
