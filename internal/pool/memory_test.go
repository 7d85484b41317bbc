package pool

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestWorkThatFillsAnAgentsMemoryLeavesItsOtherSlotsToSmallWork(t *testing.T) {
	const large, small, slots, largeBytes = 1, 2, 8, 1 << 30
	r := newRig(t, ledger.DefaultRules())
	r.onApply = func(command *schema.Command) {
		if order := command.GetSubmit().GetOrder(); order.GetId() == large {
			c, _ := contract.Decode(order.Contract)
			c.MemoryBytes = largeBytes
			order.Contract = c.Encode()
		}
	}
	for range 2 { // of one analyst, so the first goes first
		if err := r.submit(1000); err != nil {
			t.Fatal(err)
		}
	}
	w := r.enrol("ann", "", true)
	r.lead()
	capacity := dispatch.Capacity{Slots: slots, MemoryBytes: largeBytes + largeBytes/2, DiskBytes: math.MaxUint32}
	r.dispatcher.Attach(r.now, w, dispatch.Presence{Capacity: capacity}, nil)
	r.dispatcher.Start(r.now)

	held := map[uint64]int{}
	for _, lease := range r.holds[w.ID()] {
		held[lease.Job]++
	}
	if held[large] != 2 || held[small] < slots-1 {
		t.Errorf("it holds %d large leases, of which one can run, and %d small ones", held[large], held[small])
	}
}
