package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// The ladder's default ends. Most years lie above the first, and the second has
// room for scenarios with larger flows.
const (
	lowestPeriod  = 1.05
	highestPeriod = 100_000
	headroom      = 1.25
)

// Ladder is the flood sizes that a flows job solves, evenly spaced in logarithm unless they are Chosen.
type Ladder struct {
	Gauge           Gauge
	Rungs           int
	Lowest, Highest float64 // zero to take it from the gauge
	Chosen          []float64
}

// Flow returns the size of a rung, counted from 0.
func (l *Ladder) Flow(rung int) float64 {
	if len(l.Chosen) > 0 {
		return l.Chosen[rung]
	}
	lowest, highest := l.Lowest, l.Highest
	if lowest == 0 {
		lowest = l.Gauge.Unit * l.Gauge.Fitted().Flow(lowestPeriod)
	}
	if highest == 0 {
		highest = headroom * l.Gauge.Unit * l.Gauge.Fitted().Flow(highestPeriod)
	}
	return lowest * math.Pow(highest/lowest, float64(rung)/float64(l.Rungs-1))
}

// WetWords returns the length of a row of WetOutput.
func WetWords(cells int) int { return (cells + 63) / 64 }

// Solve floods the site, and returns a row of DepthsOutput and one of WetOutput.
func (s *Site) Solve(flow float64) (depths []float64, wet []int64) {
	flood := s.River.Flood(flow)
	depths = make([]float64, 1+len(s.Plots))
	depths[0] = flow
	for _, w := range s.measure(flood) {
		depths[1+w.Building] = w.Depth
	}

	cells := len(s.River.Terrain.Bed)
	wet = make([]int64, WetWords(cells))
	for cell := range cells {
		if flood.Depth(cell) > wetDepth {
			wet[cell/64] |= 1 << (cell % 64)
		}
	}
	return depths, wet
}

// measure lists the buildings with water above their ground.
func (s *Site) measure(flood hydro.Flood) (standing []Standing) {
	for i, plot := range s.Plots {
		depth := flood.Depth(plot.Cell)
		if above := s.River.Terrain.Bed[plot.Cell] + depth - plot.Ground; depth > wetDepth && above > 0 {
			standing = append(standing, Standing{i, above})
		}
	}
	return standing
}
