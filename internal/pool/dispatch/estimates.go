package dispatch

import (
	"errors"
	"fmt"
	"math"
)

// Estimates are learnt from what agents claim, so each needs a bound that holds whatever they claim.

const (
	// No shard is believed to take under minShardSeconds.
	minShardSeconds = 1e-6
	// No estimate of seconds, speed or work comes near mostEstimate while those bounds hold.
	mostEstimate = 1e18
)

// believedSeconds returns how long a lease's shards took, or zero if that is not known. Its agent times
// them, since it alone knows of pauses and downloads, but they cannot have taken longer than the lease was out.
// An earlier leader's lease was out for longer than this one knows, so there the job's cost must bear the claim out.
func (d *Dispatcher) believedSeconds(l *lease, claimed float64) float64 {
	width := float64(l.width())
	out := (d.now - l.sentAt) * width
	switch {
	case !(claimed > 0):
		return max(d.ran(l), 0) * width
	case !l.adopted:
		claimed = min(claimed, out)
	case claimed > max(out, maxCostSurprise*l.task.seconds()/l.agent.SpeedNow()):
		return 0
	}
	return max(claimed, minShardSeconds*float64(l.span.Size()))
}

// whole turns an estimate into a count from 0 to most. Go leaves the conversion of a NaN or a huge number to the processor.
func whole(estimate float64, most int) int {
	if !(estimate > 0) {
		return 0
	}
	return int(min(estimate, float64(most)))
}

// CheckEstimates names a learnt figure that has run away, here or in the ledger. Simulators call it at every step.
func (d *Dispatcher) CheckEstimates() (err error) {
	within := func(name string, least, estimate float64) {
		if !(least <= estimate && estimate <= mostEstimate) {
			err = errors.Join(err, fmt.Errorf("%s is %g", name, estimate))
		}
	}
	within("the number of agents to feed", 0, d.toFeed)
	within("the last cost", 1/mostEstimate, d.lastCost)
	within("the fault searches' funds", -mostEstimate, d.searchFunds)
	within("the fleet's capacity", 0, d.everyone.census.capacity)
	within("the median speed", 1/mostEstimate, d.everyone.census.medianSpeed)
	for a := range d.agentsOf(d.everyone) {
		within("an agent's speed", 1/mostEstimate, a.SpeedNow())
		within("the work that an agent has", 0, math.Abs(a.owedWork+a.waitingWork))
	}
	for _, w := range d.work {
		within("a shard's cost", 0, w.costs.all.value)
		within("a value's size", 0, w.costs.valueBytes.value)
		within("a job's horizon", 0, min(w.outlook.horizon, mostEstimate))
		within("a job's deadline", 0, w.outlook.deadline)
		within("what an analyst was served", -mostEstimate, w.analyst.Served())
	}
	return errors.Join(err, d.ledger.CheckEstimates())
}
