package pool

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Offices with caches are the first into a heavy job's crew. If theirs is a small class, it must not confirm itself there.
func TestAClassThatFillsACrewIsNotDominant(t *testing.T) {
	tier.Long(t)
	const agents, inOffices = 2000, 800
	r := newRig(t, ledger.DefaultRules())
	r.onApply = func(command *schema.Command) {
		if order := command.GetSubmit().GetOrder(); order != nil {
			c, _ := contract.Decode(order.Contract)
			c.Inputs = []contract.Input{{Name: "terrain", Size: 64 << 20, Hash: testKernel}}
			order.Contract = c.Encode()
		}
	}
	r.lead()
	for i := range agents {
		owner, presence := "", dispatch.Presence{Platform: "x86", Capacity: dispatch.Capacity{Slots: 1, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}}
		if i < inOffices {
			owner, presence.Platform, presence.Cached = fmt.Sprint("office", i%10), "arm", true
		}
		r.dispatcher.Attach(r.now, r.enrol(fmt.Sprint("worker", i), owner, true), presence, nil)
	}
	r.dispatcher.Start(r.now)
	if err := r.submit(10 * agents); err != nil {
		t.Fatal(err)
	}
	for range 12 {
		r.wait(time.Second)
		for _, w := range r.ledger.Workers()[:inOffices] {
			r.runAllBut(w.ID(), 0)
		}
	}
	if j := r.ledger.Job(1); j.Runs() == 0 || j.Accepted() > 0 {
		t.Errorf("the offices alone made %d runs, and had %d shards accepted", j.Runs(), j.Accepted())
	}
}
