package volunteer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Options adjust one run of the agent.
type Options struct {
	// Invite, if set, joins the pool first.
	Invite *pki.Invite
	// Slots, if set, overrides the setting for cores.
	Slots  int
	Logger *slog.Logger
	// Log is what Logger writes to, for a newer version that runs in this one's place.
	Log io.Writer
	// Service says that Windows's service manager has started the process.
	Service bool

	mayUpdate bool
	// haste is how many times as often as usual a test has the agent look at its folder and machine.
	haste int
}

func (o Options) paced(interval time.Duration) time.Duration {
	return interval / time.Duration(max(o.haste, 1))
}

// Run works until ctx ends or the machine leaves the pool. It fails if the
// machine cannot compute, or if the pool turns down its invitation.
func (h Home) Run(ctx context.Context, options Options) error {
	if _, err := h.membership(); err != nil && options.Invite == nil {
		return err
	}
	if err := h.checkOwn(); err != nil {
		return err
	}
	lock, err := h.lock(ctx)
	if err != nil {
		return err
	}
	defer lock.release()
	_ = os.Remove(h.path(stopFile)) // it was meant for an earlier agent
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	d := &daemon{home: h, lock: lock, options: options, stop: stop, links: make(chan agent.Link), network: h.network(), before: h.lastStatus()}
	d.updater.home, d.updater.network, d.updater.log = h, d.network, options.Logger
	d.before.CoreSeconds -= sandbox.ChildProcessorTime().Seconds() // which status adds
	if err := d.open(ctx); err != nil {
		return err
	}
	defer d.kernels.Close()
	var updating sync.WaitGroup
	defer updating.Wait()
	if options.mayUpdate {
		key := ed25519.NewKeyFromSeed(d.membership.KeySeed).Public().(ed25519.PublicKey)
		updating.Go(func() {
			if d.updater.run(ctx, d.agent, key) {
				stop(errUpdated)
			}
		})
	}
	d.run(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, errUpdated) {
		return cause
	}
	if refusal, ok := errors.AsType[*agent.Refusal](context.Cause(ctx)); ok {
		return explain(refusal)
	}
	return nil
}
