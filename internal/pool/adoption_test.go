package pool

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func TestAnswersAreTakenBeforeLeasesAreAdopted(t *testing.T) {
	const agents = 3000
	r := newRig(t, ledger.DefaultRules())
	attachAll := func() {
		r.lead()
		for id := range ledger.WorkerID(agents) {
			r.connection("attach", id+1)
		}
	}
	for number := range agents {
		r.enrol(fmt.Sprint("machine", number), "", true)
	}
	if err := r.submit(100_000); err != nil {
		t.Fatal(err)
	}
	countLeases := func() (leases int) {
		for id := range ledger.WorkerID(agents) {
			_, count, _ := r.dispatcher.Presence(id + 1)
			leases += count
		}
		return leases
	}
	attachAll()
	r.dispatcher.Start(r.now)
	for ticks := 0; len(r.holds[agents]) == 0 || countLeases() < agents; ticks++ {
		if ticks > 1000 {
			t.Fatalf("only %d leases were given out", countLeases())
		}
		r.now += 10 * time.Millisecond
		r.dispatcher.Tick(r.now)
	}
	leases, last := countLeases(), r.holds[agents]

	attachAll()
	adoptedAtOnce := r.dispatcher.Effort().Tasks
	for _, lease := range last {
		if !r.dispatcher.Answer(r.now, agents, dispatch.Answer{Lease: lease}).GetAwaited() {
			t.Error("the last agent's answer was not taken as that of a lease")
		}
	}
	steps := 1
	for !r.dispatcher.AdoptSome(r.now) {
		steps++
	}
	if held := countLeases(); adoptedAtOnce > leases/2 || steps < 2 || held != leases-len(last) {
		t.Errorf("of %d leases, %d were adopted at once, and %d after %d steps", leases, adoptedAtOnce, held, steps)
	}
	r.checkBooks()
}
