package pool

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAPauseBeforeTheFirstVoteGivesNoRiskBudget(t *testing.T) {
	r := smallPool(t, true, 600)
	for _, w := range r.ledger.Workers() {
		r.dispatcher.SetCapacity(r.now, w.ID(), dispatch.Capacity{Slots: 600, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32})
	}
	r.wait(time.Second)
	first := r.holds[r.ids["ann"]][0]
	pause := &schema.Configure{Job: r.job, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: true}}
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: pause}})
	r.answer(r.ids["ann"], first.Span, "right", 1)
	if budget, set := r.ledger.Job(r.job).Budget(); budget > 0 || !set {
		t.Errorf("a job with three slots for each shard has a budget of %d, which is set: %v", budget, set)
	}
}
