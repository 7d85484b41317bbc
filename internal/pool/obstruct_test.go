package pool

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An obstruction is how an agent comes to have free slots, and yet start nothing.
type obstruction struct {
	slots int
	// pages is the most memory that it may offer. Each shard needs one page.
	pages   int
	onLease func(r *rig, id ledger.WorkerID, lease dispatch.Lease)
}

// reply gives the dispatcher the right answer to a lease, and returns the vote.
func (r *rig) reply(id ledger.WorkerID, lease dispatch.Lease, seconds float64) *schema.Vote {
	answer := answerOf("right")
	answer.Lease, answer.Seconds = lease, seconds
	r.letGo(id, lease.Job, lease.Span)
	v := r.dispatcher.Answer(r.now, id, answer)
	v.Value = &schema.Tail{}
	return v
}

// Each of the two may be drawn to take over the other's late leases.
func TestTwoAgentsThatSeemIdleAndStartNothingHoldUpNoJob(t *testing.T) {
	ignore := func(*rig, ledger.WorkerID, dispatch.Lease) {}
	for name, o := range map[string]obstruction{
		"memory for all slots": {slots: 256, pages: 1 << 20, onLease: ignore},
		"memory for some":      {slots: 256, pages: 128, onLease: ignore},
		"memory for few":       {slots: 8, pages: 4, onLease: ignore},
		"values never come": {slots: 2, pages: 1 << 20, onLease: func(r *rig, id ledger.WorkerID, lease dispatch.Lease) {
			r.reply(id, lease, 0.005)
		}},
		"for ever loading": {slots: 256, pages: 512, onLease: func(r *rig, id ledger.WorkerID, lease dispatch.Lease) {
			r.dispatcher.Progress(r.now, id, lease.Job, lease.Span, 0, true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				obstruct(t, o, seed)
			}
		})
	}
}

// obstruct has sixteen agents of one slot run a job of short shards, beside two that obstruct it.
func obstruct(t *testing.T, o obstruction, seed uint64) {
	random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, ledger.DefaultRules())
	r.dispatcher = dispatch.New(r.ledger, r.tuning, [32]byte{byte(seed)}, r)
	var honest, obstructors []ledger.WorkerID
	trusted, spread, compiling := random.IntN(2) == 0, 2*random.Float64(), time.Duration(1+random.IntN(4))*time.Second
	for i := range 16 {
		honest = append(honest, r.enrol(fmt.Sprint("honest", i), "", trusted).ID())
		r.connection("attach", honest[i])
	}
	for _, name := range []string{"hog", "pig"} {
		w, memory := r.enrol(name, "", false), uint64(1+random.IntN(o.pages))*contract.PageBytes
		obstructors = append(obstructors, w.ID())
		r.dispatcher.Attach(r.now, w, dispatch.Presence{Capacity: dispatch.Capacity{Slots: o.slots, MemoryBytes: memory, DiskBytes: math.MaxUint32}}, nil)
	}
	r.dispatcher.Start(r.now)
	r.wait(time.Second)
	if err := r.submit(200); err != nil {
		t.Fatal(err)
	}
	for j := r.ledger.Job(r.job); j.Unsettled() > 0; {
		if r.wait(50 * time.Millisecond); r.now > time.Minute {
			t.Fatalf("seed %d: after %v, %d shards are unsettled", seed, r.now, j.Unsettled())
		}
		for _, id := range obstructors {
			for _, lease := range slices.Clone(r.holds[id]) {
				o.onLease(r, id, lease)
			}
		}
		for _, id := range honest {
			if len(r.holds[id]) > 0 && r.now > compiling {
				r.count(r.reply(id, r.holds[id][0], 0.005*math.Exp(spread*random.Float64())))
			}
		}
	}
}
