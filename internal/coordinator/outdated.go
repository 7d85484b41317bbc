package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// haltIfOutdated stops a pool whose leader has heard of writes that it lacks, or of a restore that has replaced it.
func (c *Core) haltIfOutdated(status replica.Status) {
	if c.reign == nil || c.ledger.Pool().Halted != "" {
		return
	}
	if later := status.Replaced; later != nil {
		reason := "it was replaced by a restore or a new epoch, and " + later.Leader + " leads the pool now. " +
			"An operator must stop these coordinators, and move their data folders away"
		c.Propose(&schema.Command{Actor: ledger.PoolActor, ShownEpoch: later.Epoch, Op: &schema.Command_Halt{Halt: reason}}, nil)
	} else if status.Lost != "" {
		c.Propose(&schema.Command{Actor: ledger.PoolActor, Op: &schema.Command_Halt{Halt: status.Lost}}, nil)
	}
}
