package receipt

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// LostEpoch decides on a promise of another epoch than the pool's.
func LostEpoch(epoch uint64, l *ledger.Ledger) (lost string, decided bool) {
	switch own := l.Timeline(); {
	case epoch == own.Epoch:
		return "", false
	case own.Supersedes(epoch):
		return "", true // an operator has answered for what was lost
	case own.Epoch == own.First && timeline.Generation(epoch) == 0:
		return fmt.Sprintf("epoch %d of a pool with these keys, but this one was founded in epoch %d", epoch, own.Epoch), true
	default:
		return fmt.Sprintf("epoch %d, but the pool is in epoch %d", epoch, own.Epoch), true
	}
}

// LostBy says what the receipt promises that a current ledger lacks, if anything.
func (r Job) LostBy(l *ledger.Ledger) string {
	if lost, decided := LostEpoch(r.Epoch, l); decided {
		return lost
	}
	switch j, name := l.Job(r.Job), ledger.JobName(r.Job); {
	case j == nil:
		return fmt.Sprintf("job %s, which the pool does not have", name)
	case j.State() == schema.State_STATE_DELETED:
		return ""
	case r.Accepted > j.Accepted() || r.Screened > j.Screened():
		return fmt.Sprintf("%d accepted and %d screened shards of job %s, but the pool has %d and %d", r.Accepted, r.Screened, name, j.Accepted(), j.Screened())
	case r.Sealed && j.State() != schema.State_STATE_SEALED:
		return fmt.Sprintf("the seal of job %s, which the pool does not have", name)
	}
	return ""
}

// HaltCommand names the latest epoch that was shown. The next must pass it to void its receipts.
func HaltCommand(l *ledger.Ledger, reason string, shown []Shown) *schema.Command {
	halt := &schema.Command{Actor: "(receipt)", Op: &schema.Command_Halt{Halt: reason}}
	for _, p := range shown {
		if l.RulesVersion() >= 4 && p.epoch() > l.Pool().Epoch {
			halt.ShownEpoch = max(halt.ShownEpoch, p.epoch())
		}
	}
	return halt
}
