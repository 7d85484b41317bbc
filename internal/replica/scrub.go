package replica

import (
	"context"
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// scrub reads the whole store now and then, so that damage to data which nobody
// reads is mended while the peers' copies are still good.
func (h *Host) scrub() {
	const (
		firstAfter = 10 * time.Second // after catching up, as a rule
		interval   = 24 * time.Hour
	)
	for pause := firstAfter; wait.For(h.ctx, pause); {
		pause = interval
		store := h.node.served.Load()
		pace := h.slowly(store)
		err := checkStore(store, pace)
		if !errors.Is(err, ErrDamaged) {
			continue
		}
		if h.node.canBeSpared() {
			h.node.noteDamage(store, err)
			continue
		}
		// The pool would stop, so it gives up the store only if a reader fails, which itself tells the node.
		h.cfg.Logger.Error("this coordinator may not start again: back up the pool now", "error", err)
		_ = h.Store().Scan(nil, func(key, value []byte) error { return pace(len(key) + len(value)) })
		for pause > 0 && !h.node.canBeSpared() && wait.For(h.ctx, firstAfter) {
			pause -= firstAfter
		}
		pause = firstAfter
	}
}

// slowly paces the reading of a store to about 20 MB/s, which the log does not notice.
func (h *Host) slowly(store *sharedStore) func(bytes int) error {
	const stepBytes, stepPause = 2 << 20, 100 * time.Millisecond
	unpaced := 0
	return func(bytes int) error {
		if h.node.served.Load() != store {
			return ErrNoStore // or its files could not be deleted
		}
		if unpaced += bytes; unpaced >= stepBytes {
			unpaced = 0
			wait.For(h.ctx, stepPause)
		}
		return h.ctx.Err()
	}
}

// canBeSpared reports that the others that vote now are enough for a majority.
func (n *Node) canBeSpared() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.newest.majority(func(s Seat) bool { return s.Name != n.cfg.Name && n.votesNow(s) })
}

func checkStore(store *sharedStore, pace func(bytes int) error) error {
	if !store.acquire() {
		return ErrNoStore
	}
	defer store.release()
	return store.Store.(*pebbleStore).checkFiles(pace) // a host opens no other kind
}

// CheckDisk reads the whole log and store at once, and returns any damage.
func (h *Host) CheckDisk(ctx context.Context) error {
	if err := h.node.log.Check(); err != nil {
		return err
	}
	return checkStore(h.node.served.Load(), func(int) error { return ctx.Err() })
}
