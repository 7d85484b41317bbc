package pool

import (
	"math"
	"slices"
)

const (
	// censusSample is how many agents' speeds give the fleet's quantiles.
	censusSample = 256
	// A census is taken again after censusLife seconds, or once censusDrift of the fleet has come or gone.
	censusLife  = 1
	censusDrift = 0.05
)

// A census sums up the agents that are answering.
type census struct {
	capacity       map[string]float64 // work a second, by group; "" is all
	slots          int
	platforms      map[string]int // about how many agents report each
	trustedShare   float64
	medianSpeed    float64
	fastSpeed      float64
	medianCapacity float64

	takenAt float64
	stale   int // agents that have changed since
}

func (d *Dispatcher) refreshCensus() {
	if d.now-d.census.takenAt >= min(censusLife, 2*d.sweepPeriod()) || float64(d.census.stale) > censusDrift*float64(len(d.roster("").agents)) {
		d.takeCensus()
	}
}

func (d *Dispatcher) takeCensus() {
	c := census{capacity: map[string]float64{}, takenAt: d.now, platforms: map[string]int{}}
	agents := d.roster("").agents
	stride := 1 + len(agents)/censusSample
	var speeds, capacities []float64
	var counted, trusted int
	var total float64
	for _, a := range agents {
		if a.Capacity.Slots == 0 || !a.mayVote() || d.stalled(a) {
			continue
		}
		total += a.capacity()
		c.slots += a.Capacity.Slots
		if a.Group != "" {
			c.capacity[a.Group] += a.capacity()
		}
		if d.ledger.Standing(a.Worker) == Trusted {
			trusted++
		}
		if counted%stride == 0 {
			speeds, capacities = append(speeds, a.speed), append(capacities, a.capacity())
			c.platforms[a.Platform] += stride
		}
		counted++
	}
	c.capacity[""] = total
	c.trustedShare = float64(trusted) / float64(max(counted, 1))
	c.medianSpeed, c.medianCapacity = quantile(speeds, 0.5), quantile(capacities, 0.5)
	c.fastSpeed = quantile(speeds, d.tuning.FastQuantile)
	d.census = c
}

// quantile sorts values, and returns 1 if there are none.
func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 1
	}
	slices.Sort(values)
	return values[int(math.Floor(q*float64(len(values)-1)))]
}
