package pool

import (
	"math"
	"slices"
)

const (
	// A census looks at about censusSample agents, which puts its totals within a few per cent.
	censusSample = 512
	// A census is taken again after censusLife seconds, or once censusDrift of the agents have come or gone.
	censusLife  = 1
	censusDrift = 0.05
	// Agents larger than outlierQuantile of the others count as no larger, so a few cannot skew the draws.
	outlierQuantile = 0.95
)

// A census sums up those of a roster's agents that are answering.
type census struct {
	capacity     float64 // work a second
	slots        int
	platforms    map[string]int // about how many agents report each
	trustedShare float64
	medianSpeed  float64
	speeds       []float64 // sorted
	// The capacity from which an agent has its full chance in a draw, at a quorum of two and at a full one.
	trustedCap, fullCap float64

	takenAt float64
	stale   int // agents that have changed since
}

func (c *census) fullChance(atTrustedQuorum bool) float64 {
	if atTrustedQuorum {
		return c.trustedCap
	}
	return c.fullCap
}

func (d *Dispatcher) refreshCensus() {
	life := min(censusLife, 2*d.sweepPeriod())
	for _, w := range d.work {
		if r := w.roster; d.now-r.census.takenAt >= life || float64(r.census.stale) > censusDrift*float64(len(r.agents)) {
			d.takeCensus(r)
		}
	}
}

func (d *Dispatcher) takeCensus(r *roster) {
	c := census{takenAt: d.now, platforms: map[string]int{}}
	stride := 1 + len(r.agents)/censusSample
	var speeds, capacities []float64
	trusted := 0
	for i := 0; i < len(r.agents); i += stride {
		a := r.agents[i]
		if a.Capacity.Slots == 0 || !a.mayVote() || d.stalled(a) {
			continue
		}
		c.capacity += a.capacity() * float64(stride)
		c.slots += a.Capacity.Slots * stride
		c.platforms[a.Platform] += stride
		if d.ledger.Standing(a.Worker) == Trusted {
			trusted++
		}
		speeds, capacities = append(speeds, a.speed), append(capacities, a.capacity())
	}
	slices.Sort(speeds)
	slices.Sort(capacities)
	c.trustedShare = float64(trusted) / float64(max(len(speeds), 1))
	c.speeds, c.medianSpeed = speeds, quantile(speeds, 0.5)
	c.trustedCap = drawCap(capacities, (1-1.0/TrustedQuorum)/d.tuning.DrawLoad)
	c.fullCap = drawCap(capacities, (1-1.0/FullQuorum)/d.tuning.DrawLoad)
	r.census = c
}

// drawCap returns the lowest cap under which the sorted capacities keep a share
// of their sum. The lower it is, the less a fast machine gains in a draw.
func drawCap(capacities []float64, share float64) float64 {
	largest, wanted := quantile(capacities, outlierQuantile), 0.0
	for _, capacity := range capacities {
		wanted += share * min(capacity, largest)
	}
	for i, capacity := range capacities {
		if even := wanted / float64(len(capacities)-i); even <= capacity {
			return min(even, largest)
		}
		wanted -= capacity
	}
	return largest
}

// quantile returns 1 if there are no values.
func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 1
	}
	return sorted[int(math.Round(q*float64(len(sorted)-1)))]
}
