package fleetsim

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/keeper"
)

// These are the proportions of the servers on which field-maps was measured, whose gateways passed on 1,600 maps a second.
const (
	mapsPerCoreSecond = 1600.0 / 24
	// budgetedBytesPerMap is what the leader allows the fleet to send, for each map that the gateways can pass on.
	budgetedBytesPerMap = 0.9e6
	// Two keepers together take readSeconds to check a map and add it, and putSeconds to store a sum.
	readSeconds, putSeconds = 5.5e-3, 10e-3
)

// mapServers says until when the gateways and the keepers are busy. Each takes its tasks in turn.
type mapServers struct{ gateways, keepers time.Duration }

// runChore returns how long the chore takes.
func (l *leader) runChore(chore *coordinator.Chore) time.Duration {
	var plans []keeper.Plan
	chore.Run(func(name string, task *keeper.Task) func() ([]keeper.Outcome, error) {
		plans = task.Plans
		return keeper.Keeper{Store: l.store, Objects: l.shelf}.Ask(name, task)
	})
	rate, now, ends := l.sim.config.MapsPerSecond, l.sim.now, l.sim.now
	if rate == 0 {
		return l.sim.config.Delays.Fold
	}
	occupy := func(busyUntil *time.Duration, seconds float64) {
		*busyUntil = max(*busyUntil, now) + scale(time.Second, seconds)
		ends = max(ends, *busyUntil)
	}
	for _, plan := range plans {
		if len(plan.Sent) > 0 {
			occupy(&l.servers.gateways, float64(len(plan.Sent))/rate)
		}
		occupy(&l.servers.keepers, (float64(len(plan.Pieces))*readSeconds+putSeconds)*mapsPerCoreSecond/rate)
	}
	return ends - now + l.sim.config.Delays.Fold
}
