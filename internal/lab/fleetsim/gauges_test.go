package fleetsim

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

var gaugedAgents = flag.Int("gauged-agents", 4000, "the size of the fleet whose gauges are tested")

func TestTheGaugesOfALargeFleetComeFromASample(t *testing.T) {
	t.Parallel()
	s := New(warmConfig(fleet.Field(), *gaugedAgents, 1, func(*fleet.Profile) {}))
	s.Submit(Order{Shards: 1 << 24, Analyst: "ann"})
	s.Submit(Order{Shards: 1 << 24, Analyst: "ben"})
	s.Run(5 * time.Second)

	d, exact := s.Dispatcher(), dispatch.NewFleet()
	began := time.Now()
	for id := range s.Ledger().WorkerCount() {
		d.AddToFleet(&exact, ledger.WorkerID(id+1))
	}
	t.Logf("a walk of %d agents took %v", exact.Agents, time.Since(began))
	var g dispatch.Gauges
	for range 5 {
		began = time.Now()
		g = d.Gauges()
		t.Log("the gauges took", time.Since(began))
	}
	if g.Agents != exact.Agents || g.Sample.Agents != 1024 || exact.BusySlots == 0 {
		t.Fatalf("it looked at %d of %d agents, and the fleet is %+v", g.Sample.Agents, g.Agents, exact)
	}
	for name, pair := range map[string][2]int{
		"slots": {g.Sample.Slots, exact.Slots}, "busy slots": {g.Sample.BusySlots, exact.BusySlots},
		"analysts' slots": {g.Analysts["ann"].Slots + g.Analysts["ben"].Slots, exact.BusySlots},
	} {
		if got := float64(pair[0]) * g.Scale; math.Abs(got/float64(pair[1])-1) > 0.1 {
			t.Errorf("it gives %.0f %s, and there are %d", got, name, pair[1])
		}
	}
}
