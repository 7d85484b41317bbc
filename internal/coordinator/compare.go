package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A comparison is what a leader knows of the last time that it had the coordinators digest their ledgers.
type comparison struct {
	round uint64
	// index is that of the command, once it is applied.
	index    uint64
	underWay bool
	// suspect is a job whose record must be in the next digest, or zero.
	suspect uint64
}

// compareStates has every coordinator digest its ledger at one entry of the log, unless
// nothing has happened since the last time. The replicas then compare the digests.
func (r *reign) compareStates() {
	last, applied := &r.comparison, r.ledger.Pool().Applied
	if len(r.members) < 2 || last.underWay || last.index == applied && last.suspect == 0 {
		return
	}
	last.round++
	if last.index == 0 {
		last.round = applied // so that leaders who last a short time do not all sample the same records
	}
	round := last.round
	if j := r.ledger.Job(last.suspect); j != nil {
		round = r.ledger.RoundWith(j)
	}
	last.suspect = 0
	last.underWay = true
	r.log.Propose(encodeCommand(&schema.Command{Op: &schema.Command_Compare{Compare: round}}, r.Date()), func(any, error) {
		last.index, last.underWay = r.ledger.Pool().Applied, false
	})
}

// CompareJob has the coordinators compare their records of a job within a second, even in an idle pool.
func (c *Coordinator) CompareJob(job uint64) {
	c.locked(func() {
		if c.core.reign != nil {
			c.core.reign.comparison.suspect = job
		}
	})
}
