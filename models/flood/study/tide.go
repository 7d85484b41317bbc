package study

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// TideSeconds is the usual time from one high water to the next.
const TideSeconds = 12.42 * hour

// An ebb of under leastTide metres may be a gauge's ripple.
const leastTide = 0.1

// tideShape is the share of its range that a tide has risen, at each twelfth of that time from low water.
var tideShape = [...]float64{0, 0.067, 0.25, 0.5, 0.75, 0.933, 1, 0.933, 0.75, 0.5, 0.25, 0.067}

// ordinaryTide returns one that turns between a table's lowest level and a high tide, until some time. One that stood
// still would fill a lagoon, and keep a flap shut. It starts with the table's own rows if they peak at that high tide.
// A storm's rows are no use, even if cut off there, since its surge lifts low water too.
func ordinaryTide(levels hydro.Series, high, until float64) hydro.Series {
	low, tide := min(extremesOf(levels).least, high), slices.Clone(levels)
	if math.Abs(highestOf(levels)-high) > sameLevel {
		tide = hydro.Series{{Base: min(levels[0].Base, high)}}
	}
	if len(levels) == 1 || high-low <= sameLevel {
		return hydro.Series{{Base: high}}
	}
	last, half := tide[len(tide)-1], len(tideShape)/2
	phase := slices.IndexFunc(tideShape[:], func(share float64) bool { return share >= min((last.Base-low)/(high-low), 1) })
	if len(tide) > 1 && last.Base < tide[len(tide)-2].Base {
		phase = 2*half + 1 - phase
	}
	for step := TideSeconds / float64(len(tideShape)); last.Seconds < until; phase++ {
		last = hydro.Point{Seconds: last.Seconds + step, Base: low + float64((high-low)*tideShape[phase%len(tideShape)])}
		tide = append(tide, last)
	}
	return tide
}

// sameLevel, in metres, is only rounding.
const sameLevel = 1e-6

// highTideOf returns the high tide that a table of levels shows, or its first level if that is higher.
// A surge lifts low water as much as high water, so the deepest ebb between two high waters is the tide's own range.
func highTideOf(levels hydro.Series) float64 {
	return max(extremesOf(levels).least+deepestEbb(levels), levels[0].Base)
}

func deepestEbb(levels hydro.Series) float64 {
	later := make([]float64, len(levels)) // the highest from each row on
	highest := levels[len(levels)-1].Base
	for i, p := range slices.Backward(levels) {
		highest = max(highest, p.Base)
		later[i] = highest
	}
	earlier, ebb := levels[0].Base, 0.0
	for i, p := range levels {
		earlier = max(earlier, p.Base)
		ebb = max(ebb, min(earlier, later[i])-p.Base)
	}
	return ebb
}
