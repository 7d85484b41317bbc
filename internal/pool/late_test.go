package pool

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// When the leader's own commits are slow, no agent answers and every lease looks late.
func TestAFleetThatIsLateAsAWholeIsNotSearchedWithoutEnd(t *testing.T) {
	tier.Long(t)
	const agents, lateFor, mostPerSecond = 20_000, 10, 100_000
	r := newRig(t, ledger.DefaultRules())
	r.tuning.VotesPerSecond *= 100 // so that the whole job is leased at once
	if err := r.submit(2 * agents); err != nil {
		t.Fatal(err)
	}
	r.lead()
	for i := range agents {
		r.connection("attach", r.enrol(fmt.Sprint("worker", i), "", true).ID())
	}
	r.dispatcher.Start(r.now)
	r.wait(100 * time.Millisecond)
	for _, w := range r.ledger.Workers()[:agents/10] {
		r.runAllBut(w.ID(), 0)
	}

	before := r.dispatcher.Effort().Samples
	r.wait(lateFor * time.Second)
	if rate := (r.dispatcher.Effort().Samples - before) / lateFor; rate == 0 || rate > mostPerSecond {
		t.Errorf("draws took %d samples a second", rate)
	}
}
