package gate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/receipt"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// findLost says what the promises have that the pool lacks, if anything. It must follow a linearizable read.
// Those of a retired key count only from the holder of an account.
func (g *Gate) findLost(shown []receipt.Shown, hasAccount bool) (lost string, err error) {
	for _, p := range shown {
		if p.Retired && !hasAccount {
			continue
		}
		switch r := p.Promise.(type) {
		case receipt.Job:
			lost, err = Read(g, func(l *ledger.Ledger) (string, error) { return r.LostBy(l), nil })
		case receipt.Change:
			lost, err = g.lostChange(r)
		}
		if lost != "" || err != nil {
			break
		}
	}
	return lost, err
}

func (g *Gate) lostChange(r receipt.Change) (lost string, err error) {
	var decided bool
	err = g.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		lost, decided = receipt.LostEpoch(r.Epoch, l)
		return nil
	})
	if decided || err != nil {
		return lost, err
	}
	var entry schema.AuditEntry
	stored, err := g.node.Replica().Store().Get(r.Key())
	if err == nil {
		err = entry.UnmarshalVT(stored)
	}
	if errors.Is(err, replica.ErrNotFound) || err == nil && entry.Time != r.Time {
		return fmt.Sprintf("a change at %s, which the audit log lacks", time.Unix(r.Time, 0).UTC().Format(time.RFC3339)), nil
	}
	return "", err
}

// giveChangeReceipt is for the answer to a request that has changed something.
func (g *Gate) giveChangeReceipt(c *Call) {
	r, err := Read(g, func(l *ledger.Ledger) (receipt.Change, error) {
		return receipt.ForChange(l), nil
	})
	if err == nil && r.Index != 0 {
		c.Reply.Header().Set(client.ReceiptHeader, g.Sign(r))
	}
}

// haltForRollback stops the pool, and returns the reason.
func (g *Gate) haltForRollback(ctx context.Context, holder, lost string, shown []receipt.Shown) (string, error) {
	reason := "it was rolled back to an earlier state. " + holder + " holds its receipt for " + lost +
		". An operator must restore the newer disks, or accept the loss with `tidepool pool new-epoch`"
	g.logger.Error("halting the pool", "reason", reason)
	halt, err := Read(g, func(l *ledger.Ledger) (*schema.Command, error) { return receipt.HaltCommand(l, reason, shown), nil })
	if err == nil {
		_, err = g.node.Do(ctx, halt)
	}
	return reason, err
}
