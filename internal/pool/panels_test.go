package pool

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const panelMachines = 200

// panelRig has submitted a job to an idle pool, and none of its seats has answered.
func panelRig(t *testing.T, shards uint64) *rig {
	r := newRig(t, ledger.DefaultRules())
	r.tuning.PanelMachines = panelMachines
	r.lead()
	for i := range panelMachines {
		r.connection("attach", r.enrol(fmt.Sprint("w", i), "", true).ID())
	}
	r.dispatcher.Start(r.now)
	r.wait(time.Second)
	if err := r.submit(shards, "takes-a-minute"); err != nil {
		t.Fatal(err)
	}
	r.wait(time.Second)
	if len(r.seats()) == 0 {
		t.Fatal("the job has no panel")
	}
	return r
}

// seats returns the workers who hold one for the job's first shard.
func (r *rig) seats() []ledger.WorkerID {
	return slices.DeleteFunc(r.holdersOfFirstShard(), func(id ledger.WorkerID) bool {
		return !slices.ContainsFunc(r.holds[id], func(l dispatch.Lease) bool { return l.Job == r.job && r.isSeat(id, l) })
	})
}

func (r *rig) isSeat(id ledger.WorkerID, l dispatch.Lease) bool {
	purpose, _ := draw.NewTickets(r.ledger.Pool().Secret).Open(l.Ticket, uint32(id), l.Job, l.Span)
	return purpose.Panel() > 0
}

func (r *rig) holdersOfFirstShard() []ledger.WorkerID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.holds)), func(id ledger.WorkerID) bool {
		return !slices.ContainsFunc(r.holds[id], func(l dispatch.Lease) bool { return l.Job == r.job && l.Span == reduce.Block{} })
	})
}

func (r *rig) allAnswer(ids []ledger.WorkerID, value string) {
	for _, id := range ids {
		if slices.Contains(r.holdersOfFirstShard(), id) {
			r.answer(id, reduce.Block{}, value, 1)
		}
	}
	r.wait(time.Second)
}

func TestAFewSeatsCannotFailAJob(t *testing.T) {
	r := panelRig(t, 1)
	r.allAnswer(r.seats()[:5], "times-out")
	r.allAnswer(r.seats(), "x")
	if j := r.ledger.Job(r.job); j.Accepted() != 1 {
		t.Errorf("five seats gave up, and the job is %v with %d shards accepted", j.State(), j.Accepted())
	}
}

func TestAShardThatNobodyCanFinishFailsAfterItsPanel(t *testing.T) {
	r := panelRig(t, 1)
	for range 5 {
		r.allAnswer(r.holdersOfFirstShard(), "times-out")
	}
	if state := r.ledger.Job(r.job).State(); state != schema.State_STATE_FAILED {
		t.Errorf("the job is %v", state)
	}
}

func TestAStopGivesNoShardASecondPanel(t *testing.T) {
	r := panelRig(t, 2)
	r.job = r.must(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: r.job, NewId: r.job + 1, Shards: 1}}}).Job
	r.wait(time.Second)
	if seats, holders := len(r.seats()), len(r.holdersOfFirstShard()); seats > 0 || holders == 0 {
		t.Errorf("%d workers hold the shorter job's shard, and %d of them have seats", holders, seats)
	}
}

func TestAllJobsPanelsTogetherTakeAQuarterOfTheSlots(t *testing.T) {
	r := panelRig(t, 1)
	submit := func() {
		if err := r.submit(3, "takes-a-minute"); err != nil {
			t.Fatal(err)
		}
	}
	for range 4 {
		submit()
	}
	r.wait(time.Second)
	seats := 0
	for id, leases := range r.holds {
		for _, l := range leases {
			if r.isSeat(id, l) {
				seats++
			}
		}
	}
	if seats > panelMachines/4 {
		t.Errorf("%d of %d slots are seats", seats, panelMachines)
	}

	for id, leases := range maps.Clone(r.holds) {
		for _, l := range slices.Clone(leases) {
			r.answerLease(id, l, "x", 1)
		}
	}
	submit()
	if r.wait(time.Second); len(r.seats()) == 0 {
		t.Error("seats that have answered still take room")
	}
}
