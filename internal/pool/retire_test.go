package pool

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const retiredShards = 10_000

// newBusyMill has leased all of a job, and confirmed a little of it.
func newBusyMill(t *testing.T) *mill {
	m := newMill(t, 100, 100, retiredShards, schema.Assurance_ASSURANCE_STANDARD)
	m.voteWhile(func(j *ledger.Job) bool { return j.Runs() < retiredShards/4 })
	m.cancelled = 0
	return m
}

func (m *mill) setPaused(paused bool) {
	m.commit(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: 1, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: paused}}}})
}

func TestALargeJobsLeasesEndInStepsAndItGetsNoMore(t *testing.T) {
	m := newBusyMill(t)
	m.commit(&schema.Command{Op: &schema.Command_Cancel{Cancel: 1}})
	m.commit(&schema.Command{Op: &schema.Command_Delete{Delete: 1}})
	if m.cancelled > retiredShards/2 {
		t.Errorf("one command withdrew %d leases", m.cancelled)
	}

	// What its agents had on the way meets leases that have yet to be dropped.
	sent := m.queue
	m.queue = nil
	for i, s := range sent[:100] {
		switch i % 4 {
		case 0:
			m.dispatcher.Answer(m.now, s.worker, dispatch.Answer{Lease: s.lease})
		case 1:
			m.dispatcher.Release(m.now, s.worker, s.lease.Job, s.lease.Span)
		case 2:
			m.dispatcher.Attach(m.now, m.ledger.Worker(s.worker), dispatch.Presence{Capacity: dispatch.Capacity{Slots: 200, MemoryBytes: math.MaxUint32}}, nil)
		case 3:
			m.commit(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(s.worker), Banned: true}}})
		}
	}
	m.checkBooks()
	for range 10 {
		m.now += 10 * time.Millisecond
		m.tick()
	}
	if busy := m.dispatcher.Busy(); busy || len(m.queue) > 0 {
		t.Errorf("slots are still busy: %v, and %d more leases were sent", busy, len(m.queue))
	}
}

func TestALargeJobThatIsResumedAtOnceEnds(t *testing.T) {
	m := newBusyMill(t)
	m.setPaused(true)
	m.queue = nil
	m.setPaused(false)
	m.voteWhile(func(j *ledger.Job) bool { return j.Unsettled() > 0 && m.now < time.Minute })
	if m.checkBooks(); m.ledger.Job(1).Unsettled() > 0 {
		t.Errorf("%d shards are unsettled", m.ledger.Job(1).Unsettled())
	}
}
