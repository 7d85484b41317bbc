package api

import (
	"context"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A command cannot be called back once it is proposed, and waits in one line with all others. So only a few of
// the analysts' are proposed at once. The rest wait here, where they leave when their callers do, and where operators pass them.
const (
	// pendingEach bounds the commands of one analyst that await their commit, and pendingInAll those of all analysts.
	pendingEach  = 32
	pendingInAll = 512
)

// commit logs a command in the caller's name.
func (s *server) commit(c *call, command *schema.Command) (ledger.Outcome, error) {
	if c.account.Role == schema.Role_ROLE_OPERATOR {
		return s.propose(c, command)
	}
	if request := command.Origin.GetRequest(); len(request) > 0 {
		// A retry waits for the try that is pending, and takes no turn of its analyst meanwhile.
		release, err := s.pending.ofRequest.take(c.Context(), string(request), 1, 1)
		if err != nil {
			return ledger.Outcome{}, err
		}
		defer release()
	}
	release, err := s.pending.ofAnalyst.take(c.Context(), c.account.Name, 1, pendingEach)
	if err != nil {
		return ledger.Outcome{}, err
	}
	defer release()
	if err := s.pending.inAll.Acquire(c.Context(), 1); err != nil {
		return ledger.Outcome{}, err
	}
	defer s.pending.inAll.Release(1)
	return s.propose(c, command)
}

// propose waits for the outcome even if the caller has gone, so that the next edit starts from it.
func (s *server) propose(c *call, command *schema.Command) (ledger.Outcome, error) {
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
	if c.account.Role == schema.Role_ROLE_OPERATOR {
		return s.beginEditOfAccounts(c.Context())
	}
	return s.editing.take(c.Context(), c.account.Name, 1, 1)
}

func (s *server) beginEditOfAccounts(ctx context.Context) (end func(), err error) {
	return s.editing.take(ctx, "", 1, 1) // which is no analyst's name
}
