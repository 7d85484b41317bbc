package files

import (
	"context"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A PoolRescuer is the [Rescuer] of a pool at work.
type PoolRescuer struct {
	store   Store
	rescuer *Rescuer
}

// NewRescuer returns one that is not safe for concurrent use.
func NewRescuer(s Store) PoolRescuer { return PoolRescuer{s, RescuerAt(runningPool{s})} }

// Rescue asks to be called again soon if the pool is not ready, or if it has moved something.
func (r PoolRescuer) Rescue(ctx context.Context) (soonAgain bool, _ error) {
	var ready bool
	_ = r.store.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		ready = l.Pool().Halted == ""
		return nil
	})
	if !ready {
		return true, nil
	}
	successors, err := r.store.Node.Objects().Successors(ctx)
	if err != nil {
		return false, err
	}
	return r.rescuer.RescueFrom(ctx, successors)
}

// A runningPool is a [RescueSite].
type runningPool struct{ Store }

func (p runningPool) UsesOf(name objects.Name) (uses []ledger.PackUse) {
	_ = p.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		uses = l.UseOfObject(ledger.ObjectName(name))
		return nil
	})
	return uses
}

func (p runningPool) Get(ctx context.Context, name objects.Name) ([]byte, error) {
	return p.Node.Objects().Get(ctx, name)
}

func (p runningPool) ReadBlob(ctx context.Context, hash contract.Hash) ([]byte, error) {
	blob, err := p.OpenBlob(ctx, hash)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(blob)
}

func (p runningPool) Put(ctx context.Context, data []byte, naming func(*schema.Object) *schema.Command) error {
	_, err := p.Node.PutObject(ctx, data, naming)
	return err
}
