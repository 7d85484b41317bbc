package coordinator

import (
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const replacedReason = "it was replaced by a restore or a new epoch, and "

// WasReplaced reports that the pool has halted because a later one has called it.
func WasReplaced(l *ledger.Ledger) bool { return strings.HasPrefix(l.Pool().Halted, replacedReason) }

// haltIfOutdated stops a pool whose leader has heard of writes that it lacks, or of a restore that has replaced it.
// One that has halted already still notes the restore, which a new epoch would give up.
func (c *Core) haltIfOutdated(status replica.Status) {
	if c.reign == nil {
		return
	}
	if later := status.Replaced; later != nil && (!WasReplaced(c.ledger) || c.ledger.IsNewRival(later.Epoch)) {
		reason := replacedReason + later.Leader + " leads the pool now. " +
			"An operator must stop these coordinators, and move their data folders away. To keep this pool instead, stop those, and run `tidepool pool new-epoch`"
		if later.Mutual {
			reason = replacedReason + "so may be the pool that " + later.Leader + " leads. Both halt, since no operator has chosen between the two. " +
				"An operator must stop the coordinators of one, and run `tidepool pool new-epoch` on the other"
		}
		c.Propose(&schema.Command{Actor: ledger.PoolActor, ShownEpoch: later.Epoch, Op: &schema.Command_Halt{Halt: reason}}, nil)
	} else if status.Lost != "" && c.ledger.Pool().Halted == "" {
		c.Propose(&schema.Command{Actor: ledger.PoolActor, Op: &schema.Command_Halt{Halt: status.Lost}}, nil)
	}
}
