package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// succeed begins a new reign, to which the rig's gateway has yet to report.
func (r *rig) succeed() {
	r.depose()
	r.term++
	r.core.Lead()
	clear(r.heard)
}

// reportFor has the gateway report one agent in each quarter of a second. It returns when the first got work, or zero.
func (r *rig) reportFor(duration time.Duration) time.Duration {
	for began, session := r.now, uint64(1); r.now < began+duration; session++ {
		r.join(session)
		for range 250 * time.Millisecond / TickInterval {
			if r.tick(); len(r.inbox(1).Leases) > 0 {
				return r.now - began
			}
		}
	}
	return 0
}

func TestANewLeaderGivesOutNoWorkWhileAReportIsStillComing(t *testing.T) {
	r := newRig(t, 100, 1)
	r.succeed()
	if after := r.reportFor(3 * time.Second); after != 0 {
		t.Fatalf("it gave out work after %v", after)
	}
	r.core.Receive(r.link, &wire.FromGateway{Term: r.term, Reported: true})
	if len(r.inbox(1).Leases) == 0 {
		t.Error("it gave out no work at the report's end")
	}
}

func TestANewLeaderDoesNotWaitLongForAGatewayThatHasFrozen(t *testing.T) {
	r := newRig(t, 100, 1)
	r.succeed()
	r.join(1)
	for range reportPatience / TickInterval {
		r.tick()
	}
	if len(r.inbox(1).Leases) == 0 {
		t.Error("it gave out no work")
	}
}

func TestAReportWithoutEndDoesNotStopThePool(t *testing.T) {
	r := newRig(t, 100, 1)
	r.succeed()
	if r.reportFor(15*time.Second) == 0 {
		t.Error("it gave out no work")
	}
}

func TestUnusedFilesAgeThoughNoLeaderLastsForASweep(t *testing.T) {
	r, unused := newRig(t, 1, 1), contract.HashOf([]byte("unused"))
	r.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: unused[:]}}})
	for range 5 {
		for range sweepInterval / 2 / TickInterval {
			r.tick()
		}
		r.succeed()
	}
	if sweeps := r.core.Ledger().Blob(unused).IdleSweeps; sweeps != 2 {
		t.Errorf("it has had %d sweeps in 25 minutes", sweeps)
	}
}
