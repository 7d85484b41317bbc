package sim

import "math"

const (
	// The ladder's default ends. Most years lie above the first.
	lowestPeriod  = 1.05
	highestPeriod = 100_000
	// Headroom multiplies the second, to leave room for scenarios with larger floods.
	Headroom = 1.25
	// commonPeriod is the highest at which a ladder may start. Below it, two in three
	// years would be left to the few floods underneath.
	commonPeriod = 1.5
	// underPeriod is where those few floods start.
	underPeriod = 1.01
	// originScales is how far below their location sea levels are measured from, in
	// scales of their distribution. It spaces them much as a river's flows are.
	originScales = 4
)

// Ladder is the flood sizes that a flows job solves, evenly spaced in logarithm unless they are Chosen.
type Ladder struct {
	Gauge           Gauge
	Rungs           int
	Under           int     // how many of the rungs lie below Lowest, further apart
	Lowest, Highest float64 // zero to take it from the gauge
	Chosen          []float64
}

// Size returns the size of a rung, counted from 0.
func (l *Ladder) Size(rung int) float64 {
	if len(l.Chosen) > 0 {
		return l.Chosen[rung]
	}
	fitted, origin, lowest := l.Gauge.Fitted(), 0.0, l.Lowest
	if l.Gauge.Levels {
		origin = l.Gauge.Unit * (fitted.Location - originScales*fitted.Scale)
		lowest = max(lowest, origin+l.Gauge.Unit*fitted.Scale) // hardly a year is lower, and rungs near the origin would crowd there
	}
	// A GEV can put a river's common flows below zero.
	least := (l.Gauge.Unit*fitted.Flow(10) - origin) / 1000
	above := func(period float64) float64 { return max(l.Gauge.Unit*fitted.Flow(period)-origin, least) }
	low, high := above(lowestPeriod), Headroom*above(highestPeriod)
	if l.Lowest != 0 {
		low = min(lowest-origin, above(commonPeriod))
	}
	if l.Highest != 0 {
		high = l.Highest - origin
	}
	along := float64(rung-l.Under) / float64(l.Rungs-l.Under-1)
	if rung < l.Under {
		low, high, along = min(above(underPeriod), low/2), low, float64(rung)/float64(l.Under)
	}
	return origin + low*math.Pow(high/low, along)
}
