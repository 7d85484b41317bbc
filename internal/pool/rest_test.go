package pool

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

var sixteenSlots = dispatch.Capacity{Slots: 16, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}

// givingAllBack returns a pool whose only agent has given back all that it held, some times in a row.
func givingAllBack(t *testing.T, times int) (*rig, ledger.WorkerID) {
	r := newRig(t, ledger.DefaultRules())
	ann := r.enrol("ann", "", true)
	r.lead()
	r.dispatcher.Attach(r.now, ann, dispatch.Presence{Capacity: sixteenSlots}, nil)
	r.dispatcher.Start(r.now)
	if err := r.submit(16); err != nil {
		t.Fatal(err)
	}
	for range times {
		for r.wait(time.Second); len(r.holds[ann.ID()]) == 0; {
			r.wait(time.Second)
		}
		for _, lease := range slices.Clone(r.holds[ann.ID()]) {
			r.release(ann.ID(), lease.Span)
		}
	}
	return r, ann.ID()
}

func TestLeasesThatAreGivenBackTogetherCostOneRest(t *testing.T) {
	r, ann := givingAllBack(t, 1)
	if r.wait(time.Second); len(r.holds[ann]) == 0 {
		t.Error("after a second, the agent has no work")
	}
}

func TestANewOfferOrConnectionEndsALongRest(t *testing.T) {
	for name, mend := range map[string]func(*rig, ledger.WorkerID){
		"offer":      func(r *rig, id ledger.WorkerID) { r.dispatcher.SetCapacity(r.now, id, sixteenSlots) },
		"connection": func(r *rig, id ledger.WorkerID) { r.connection("attach", id) },
	} {
		r, ann := givingAllBack(t, 8)
		if r.wait(10 * time.Second); len(r.holds[ann]) > 0 {
			t.Fatal("an agent that keeps giving work back does not rest")
		}
		mend(r, ann)
		if r.wait(time.Second); len(r.holds[ann]) == 0 {
			t.Errorf("a second after a new %s, the agent has no work", name)
		}
	}
}
