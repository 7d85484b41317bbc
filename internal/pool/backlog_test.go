package pool

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestSealingALargeJobDrawsForFewBlocksAtOnce(t *testing.T) {
	const shards, agents = 20_000, 16
	const copies = shards / 20 // of leases that seem overdue
	for name, screened := range map[string]uint64{"screened": shards, "still running": shards / 2} {
		t.Run(name, func(t *testing.T) {
			m := newMill(t, agents, 1, shards, schema.Assurance_ASSURANCE_SCREENING)
			m.voteWhile(func(j *ledger.Job) bool { return j.Screened() < screened })
			m.commit(&schema.Command{Op: &schema.Command_Seal{Seal: 1}})
			m.voteWhile(func(j *ledger.Job) bool {
				if tasks := m.dispatcher.Effort().Tasks; tasks > shards/4 || m.now > time.Minute {
					t.Fatalf("%d tasks for %d agents at %v, with %d shards accepted", tasks, agents, m.now, j.Accepted())
				}
				return j.Accepted() < shards
			})
			if j := m.ledger.Job(1); j.Runs() > 2*shards+copies || j.Unsettled() > 0 {
				t.Errorf("%d runs, and %d shards unsettled", j.Runs(), j.Unsettled())
			}
		})
	}
}
