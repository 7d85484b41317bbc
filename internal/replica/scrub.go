package replica

import (
	"cmp"
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// scrub reads the whole log and store now and then, so that damage to data which nobody
// reads is mended while the peers' copies are still good.
func (h *Host) scrub() {
	const (
		firstAfter = 10 * time.Second // after catching up, as a rule
		interval   = 24 * time.Hour
		// The log does not notice so much.
		bytesPerSecond, stepBytes = 20 << 20, 2 << 20
	)
	unpaced := 0
	slowly := func(bytes int) error {
		if unpaced += bytes; unpaced >= stepBytes {
			wait.For(h.ctx, time.Duration(unpaced)*time.Second/bytesPerSecond)
			unpaced = 0
		}
		return h.ctx.Err()
	}
	for pause := firstAfter; wait.For(h.ctx, pause); pause = interval {
		_ = h.checkDisk(slowly) // which deals with damage
	}
}

// CheckDisk reads the whole log and store at once, and returns any damage, which it also has mended.
func (h *Host) CheckDisk(ctx context.Context) error {
	return h.checkDisk(func(int) error { return ctx.Err() })
}

func (h *Host) checkDisk(pace func(bytes int) error) error {
	return cmp.Or(h.checkStore(pace), h.node.CheckLog(pace))
}

func (h *Host) checkStore(pace func(bytes int) error) error {
	store := h.node.served.Load()
	if !store.acquire() {
		return ErrNoStore
	}
	defer store.release()
	err := store.Store.(*kv.Pebble).CheckFiles(func(bytes int) error { // a host opens no other kind
		if h.node.served.Load() != store {
			return ErrNoStore // or its files could not be deleted
		}
		return pace(bytes)
	})
	if h.node.noteFlaw(store, err); err == nil {
		h.node.storePassed(store)
	}
	return err
}
