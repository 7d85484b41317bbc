package replica

import (
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// scrub reads the whole store now and then, so that damage to data which nobody
// reads is mended while the peers' copies are still good.
func (h *Host) scrub() {
	const (
		firstAfter = 10 * time.Second // after catching up, as a rule
		interval   = 24 * time.Hour
		// About 20 MB/s, which the log does not notice.
		stepBytes, stepPause = 2 << 20, 100 * time.Millisecond
	)
	for pause := firstAfter; wait.For(h.ctx, pause); pause = interval {
		bytes, store := 0, h.node.served.Load()
		// The reader itself reports damage to the node.
		_ = h.Store().Scan(nil, func(key, value []byte) error {
			if bytes += len(key) + len(value); bytes < stepBytes {
				return nil
			}
			if h.node.served.Load() != store {
				return ErrNoStore // or its files could not be deleted
			}
			bytes = 0
			wait.For(h.ctx, stepPause)
			return h.ctx.Err()
		})
	}
}

// CheckDisk reads the whole log and store at once, and returns any damage.
func (h *Host) CheckDisk(ctx context.Context) error {
	if err := h.node.log.Check(); err != nil {
		return err
	}
	return h.Store().Scan(nil, func(_, _ []byte) error { return ctx.Err() })
}
