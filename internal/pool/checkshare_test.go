package pool

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAGroupsChecksTakeOnlyTheirShareOfItsMachines(t *testing.T) {
	const outsiders, members, shardSeconds = 40, 4, 2
	r := pairRig(t, ledger.DefaultRules(), outsiders)
	for i := range members {
		r.enrolIn("insurer", fmt.Sprint("member", i))
	}
	for range 60 {
		r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 16, 16, r.ledger.Workers()[:outsiders])
	}
	r.rewriteJobs(func(j *schema.Job) { j.Order.Group, j.ShardSeconds = "insurer", shardSeconds })
	r.now = time.Hour
	busy := r.order("ana", 1_000_000, 1<<16, 0)
	r.rewriteJobs(func(j *schema.Job) { j.Order.MaxBlock, j.ShardSeconds, j.TimedShards = 1, shardSeconds, 1000 })
	r.leadWithAll()
	var forChecks, all uint64
	for range 100 {
		r.wait(shardSeconds * time.Second)
		for _, w := range r.ledger.Workers() {
			if len(r.holds[w.ID()]) == 0 {
				continue
			}
			lease := r.holds[w.ID()][0]
			if r.answerLease(w.ID(), lease, "right", 1); w.Group() == "" {
				continue
			}
			if all += lease.Span.Size(); lease.Job != busy {
				forChecks += lease.Span.Size()
			}
		}
	}
	if share := float64(forChecks) / float64(all); share < 0.2 || share > 0.4 {
		t.Errorf("checks took %d of the group's %d runs", forChecks, all)
	}
}
