package gate

import (
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A request may last for hours, and its rights may end meanwhile. They end only by a command of this
// leader, which cuts off every call that has lost them before it answers. A deposed leader's calls are ended by their gateways.

func mayEndRights(command *schema.Command) bool {
	switch command.Op.(type) {
	case *schema.Command_PutAccount, *schema.Command_SignOut, *schema.Command_NewEpoch, *schema.Command_Configure, *schema.Command_Delete:
		return true
	}
	return false
}

// endRevoked ends the calls, other than the one that asks, whose token or session is void, or whose job is now hidden from them.
func (g *Gate) endRevoked(asker *Call) {
	_ = g.Check(func(l *ledger.Ledger) error { // it fails only on a deposed leader
		for key := range g.calls.Range {
			c := key.(*Call)
			switch account, job := c.credentials.account(l), c.sharedJob.Load(); {
			case c == asker:
			case account == nil:
				c.end(refuse.ErrBadToken)
			case job != 0 && !MayReadID(l, account.Name, job):
				c.end(NoSuchJob(ledger.JobName(job)))
			}
		}
		return nil
	})
}

// ReadsShared has the call cut off if another analyst's job or set is no longer shared with its caller.
func (c *Call) ReadsShared(job uint64) { c.sharedJob.Store(job) }
