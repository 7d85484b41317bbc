package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// AuditLog returns the last limit entries of the audit log, oldest first.
func (c *Coordinator) AuditLog(ctx context.Context, limit int) ([]*schema.AuditEntry, error) {
	if limit < 1 {
		return nil, errors.New("the limit must be at least 1")
	}
	if err := c.Read(ctx, func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil }); err != nil {
		return nil, err
	}
	var entries []*schema.AuditEntry
	err := c.host.Store().Scan(ledger.AuditPrefix(), func(_, value []byte) error {
		entry := new(schema.AuditEntry)
		entries = append(entries[max(0, len(entries)+1-limit):], entry)
		return entry.UnmarshalVT(value)
	})
	return slices.Clip(entries), err
}
