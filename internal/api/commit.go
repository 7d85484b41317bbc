package api

import (
	"context"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// commit logs a command in the caller's name. It waits for the outcome even if the caller has gone, so that the next edit starts from it.
func (s *server) commit(c *call, command *schema.Command) (ledger.Outcome, error) {
	if err := s.beginChange(c); err != nil {
		return ledger.Outcome{}, err
	}
	if !c.byOperator() {
		if err := s.lines.proposals.Acquire(c.Context(), 1); err != nil {
			return ledger.Outcome{}, err
		}
		defer s.lines.proposals.Release(1)
	}
	if err := c.revoked(); err != nil {
		return ledger.Outcome{}, err
	}
	command.Actor = c.account.Name
	defer s.changes.ring()
	return s.node.Do(context.WithoutCancel(c.Context()), command)
}

// beginEdit holds off other edits from reading a record to storing its changed copy, so that none undoes another.
// Only its own analyst changes a job, while any operator changes any account.
func (s *server) beginEdit(c *call) (end func(), err error) {
	if c.byOperator() {
		return s.beginEditOfAccounts(c.Context())
	}
	if err := s.beginChange(c); err != nil { // first, since those who have turns may be waiting to edit
		return nil, err
	}
	return s.lines.edits.take(c.Context(), c.account.Name, 1)
}

func (s *server) beginEditOfAccounts(ctx context.Context) (end func(), err error) {
	return s.lines.edits.take(ctx, "", 1) // which is no analyst's name
}
