package pool

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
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
			if j := m.ledger.Job(1); j.Runs() > 3*shards+copies || j.Unsettled() > 0 {
				t.Errorf("%d runs, and %d shards unsettled", j.Runs(), j.Unsettled())
			}
		})
	}
}

func TestANewLeaderDrawsForFewBlocksAtOnceAndRepeatsNoLease(t *testing.T) {
	const agents, slots, shards, mostAtOnce = 100, 100, 10_000, 1024
	m := newMill(t, agents, slots, shards, schema.Assurance_ASSURANCE_STRICT)
	m.voteWhile(func(j *ledger.Job) bool { return j.Runs() < shards })
	m.queue = m.queue[:shards/10] // the other leases never left the old leader
	held := map[ledger.WorkerID][]dispatch.Lease{}
	for _, sent := range m.queue {
		held[sent.worker] = append(held[sent.worker], sent.lease)
	}

	m.dispatcher, m.cancelled = dispatch.New(m.ledger, m.tuning, [32]byte{1}, m), 0
	for _, w := range m.ledger.Workers() {
		m.dispatcher.Attach(m.now, w, dispatch.Presence{Capacity: dispatch.Capacity{Slots: slots, MemoryBytes: math.MaxUint32}}, held[w.ID()])
	}
	if tasks := m.dispatcher.Effort().Tasks; tasks > len(m.queue) || m.cancelled > 0 {
		t.Errorf("for %d running leases it made %d tasks, and cancelled %d", len(m.queue), tasks, m.cancelled)
	}
	m.dispatcher.Start(m.now)
	if samples := m.dispatcher.Effort().Samples; samples > 8*mostAtOnce {
		t.Errorf("its start sampled %d agents", samples)
	}
	m.voteWhile(func(j *ledger.Job) bool { return j.Unsettled() > 0 && m.now < time.Minute })
	if j := m.ledger.Job(1); j.Unsettled() > 0 || j.Runs() > 3*shards+shards/20 {
		t.Errorf("%d runs, and %d shards unsettled", j.Runs(), j.Unsettled())
	}
}
