package dispatch

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const (
	// A census looks at about censusSample agents, which puts its totals within a few per cent.
	censusSample = 512
	// A census is taken again after censusLife seconds, or once censusDrift of the agents have come or gone.
	censusLife  = 1
	censusDrift = 0.05
)

// A census sums up those of a roster's agents that are answering.
type census struct {
	capacity     float64 // work a second
	slots        int
	platforms    map[string]int // about how many agents report each
	trustedShare float64
	medianSpeed  float64
	speeds       []float64 // sorted

	takenAt float64
	stale   int // agents that have changed since
}

func (d *Dispatcher) refreshCensus() {
	life := min(censusLife, 2*d.patrolPeriod())
	for _, w := range d.work {
		if r := w.roster; d.now-r.census.takenAt >= life || float64(r.census.stale) > censusDrift*float64(len(r.agents)) {
			d.takeCensus(r)
		}
	}
}

func (d *Dispatcher) takeCensus(r *roster) {
	c := census{takenAt: d.now, platforms: map[string]int{}}
	stride := 1 + len(r.agents)/censusSample
	var speeds []float64
	trusted := 0
	for i := 0; i < len(r.agents); i += stride {
		a := r.agents[i]
		if a.Capacity.Slots == 0 || !a.MayVote() || d.stalled(a) {
			continue
		}
		c.capacity += a.capacity() * float64(stride)
		c.slots += a.Capacity.Slots * stride
		c.platforms[a.Platform] += stride
		if d.ledger.Standing(a.Worker) == ledger.Trusted {
			trusted++
		}
		speeds = append(speeds, a.speed)
	}
	slices.Sort(speeds)
	c.trustedShare = float64(trusted) / float64(max(len(speeds), 1))
	c.speeds, c.medianSpeed = speeds, quantile(speeds, 0.5)
	r.census = c
}

// quantile returns 1 if there are no values.
func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 1
	}
	return sorted[int(math.Round(q*float64(len(sorted)-1)))]
}
