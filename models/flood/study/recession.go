package study

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// stormHasPassed reports whether a river's series all end near their lowest. They then show how they would go on,
// so water that is still spreading behind a bank may do so until it has settled. See journal/bugs/large-basin-is-refused.md.
func (l *loader) stormHasPassed(river *hydro.River) bool {
	const (
		mostLeft, midTide = 0.1, 0.5 // of a series' range
		// These are shares of the peak. A series may hold only the top of its flood, and so end at its own lowest.
		mostBaseFlow, mostIfStillFalling = 0.25, 0.1
	)
	for i, inflow := range l.file.inflows() {
		flow := extremesOf(river.Inflows[i].Flow)
		cutOff := flow.last > mostBaseFlow*flow.most || flow.least > mostIfStillFalling*flow.most && !flow.levelsOff()
		if !inflow.ramps() && flow.least < flow.most && (!flow.endsLow(mostLeft) || cutOff) {
			return false
		}
	}
	sea := extremesOf(river.Sea.Level) // without a Surge, it may hold a storm
	isCalm := len(river.Sea.Surge) > 0 || sea.endsLow(mostLeft) || sea.endsLow(midTide) && sea.last <= sea.first
	return isCalm && extremesOf(river.Sea.Surge).endsLow(mostLeft) && extremesOf(river.Rain).endsLow(mostLeft)
}

// extendSeries continues a river's series beyond their last row. Held for days, what is left of a flood there would fill a low polder.
func extendSeries(river *hydro.River) {
	for i := range river.Inflows {
		river.Inflows[i].Flow = receding(river.Inflows[i].Flow)
	}
	if sea := extremesOf(river.Sea.Level); len(river.Sea.Surge) == 0 && sea.last > sea.first { // or it may be only at mid-tide
		river.Sea.Level = receding(river.Sea.Level)
	}
	river.Sea.Surge = receding(river.Sea.Surge)
	if len(river.Sea.Surge) > 0 {
		river.Sea.Level = ebbing(river.Sea.Level)
	}
}

// receding returns a series that falls on to its lowest as a river does: at first as fast as it was, and then ever more slowly.
func receding(series hydro.Series) hydro.Series {
	e := extremesOf(series)
	if !(e.last > e.least && e.lastFall > 0) {
		return series
	}
	last, lowest := series[len(series)-1], series[slices.IndexFunc(series, func(p hydro.Point) bool { return p.Base+p.PerSize == e.least })]
	halfLife := math.Ln2 * (e.last - e.least) / e.lastFall * lastPart * last.Seconds
	for i, left := range [...]float64{0.5, 0.25, 0.125, 0.0625, 0} {
		series = append(series, hydro.Point{
			Seconds: last.Seconds + float64(halfLife*float64(i+1)),
			Base:    lowest.Base + float64(left*(last.Base-lowest.Base)), PerSize: lowest.PerSize + float64(left*(last.PerSize-lowest.PerSize)),
		})
	}
	return series
}

// ebbing returns a tide that falls to its middle if it ends high. Held for days, it would fill land that no real tide has the time to.
func ebbing(levels hydro.Series) hydro.Series {
	const quarterTide = 3.1 * hour
	if tide := extremesOf(levels); !tide.endsLow(0.5) {
		middle, end := float64((tide.least+tide.most)/2), levels[len(levels)-1].Seconds
		for i, cosine := range [...]float64{0.866, 0.5, 0} {
			levels = append(slices.Clip(levels), hydro.Point{Seconds: end + quarterTide*float64(i+1)/3, Base: middle + float64(cosine*(tide.last-middle))})
		}
	}
	return levels
}

// lastPart is the share of a series' time that shows how it ends. Its last two rows might differ only by their rounding.
const lastPart = 0.1

// extremes are a series' values at its ends, its lowest and highest, and how far it fell in its lastPart.
type extremes struct{ first, last, least, most, lastFall float64 }

func extremesOf(series hydro.Series) extremes {
	if len(series) == 0 {
		return extremes{}
	}
	values := make([]float64, len(series))
	for i, p := range series {
		values[i] = p.Base + p.PerSize
	}
	last, before := values[len(values)-1], series.At(float64((1-lastPart)*series[len(series)-1].Seconds), 1)
	return extremes{values[0], last, slices.Min(values), slices.Max(values), before - last}
}

// endsLow reports whether the series ends within a share of its range from its least.
func (e extremes) endsLow(share float64) bool { return e.last-e.least <= share*(e.most-e.least) }

// levelsOff reports whether the series ends by losing no more than a fifth of what it has left.
func (e extremes) levelsOff() bool { return 5*e.lastFall <= e.last }
