package flood

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// ladderErrors finds what fast mode's floods leave open: the depths between two of them, and those after their ends. It prices both roughly.
type ladderErrors struct {
	wetRungs
	portfolio *damage.Portfolio
}

// negligibleRise, in metres, is only rounding.
const negligibleRise = 1e-6

// With under fewestToBend floods, the bands are too wide for one to say anything of the next.
const fewestToBend = 8

// ofAverage returns how far the first may move each building's average loss, and what the second adds to the whole.
func (l ladderErrors) ofAverage() (between []float64, later float64) {
	between = make([]float64, len(l.portfolio.Buildings))
	const perCent = 1.0 / cents
	for rung, share := range l.shares {
		later += float64(share * perCent * l.laterLoss(rung))
	}
	for band, high := range l.floods[1:] {
		for building := range between {
			between[building] += float64((l.floods[band].chance - high.chance) * perCent * l.offLine(band, building))
		}
	}
	return between, later
}

// ofPeriod returns both for a return period's loss. That is of one flood, which may lie twice as far from the line as those of its band do on average.
func (l ladderErrors) ofPeriod(period int) (e Errors) {
	band := slices.IndexFunc(l.floods, func(flood solved) bool { return flood.chance*float64(period) < 1 }) - 1
	if band < 0 {
		return e
	}
	for building := range l.portfolio.Buildings {
		e.Ladder += 2 * l.offLine(band, building) / cents
	}
	e.Cut = max(math.Abs(l.laterLoss(band)), math.Abs(l.laterLoss(band+1))) / cents
	return e
}

func (l ladderErrors) laterLoss(rung int) (cents float64) {
	return roughLoss(l.floods[rung].later, l.portfolio) - roughLoss(l.floods[rung].depths[1:], l.portfolio)
}

// offLine returns how far a building's mean loss between a flood and the next may be from that of the line between their depths.
//
// The lines of the bands on each side, drawn on, say where else its water could be. If both miss the band's own on one side, the
// water bends one way, and lies in the triangle of the three. If not, it leaps somewhere in the band, as at a dike.
func (l ladderErrors) offLine(band, building int) (cents float64) {
	low, high := l.floods[band].depths[1+building], l.floods[band+1].depths[1+building]
	if math.Abs(high-low) < negligibleRise {
		return 0
	}
	width, middle := l.floods[band+1].flow()-l.floods[band].flow(), float64((low+high)/2)
	halfRise := func(other int) float64 {
		if other < 0 || other+1 >= len(l.floods) {
			other = band
		}
		from, to := l.floods[other], l.floods[other+1]
		if to.flow() == from.flow() {
			return 0
		}
		return (to.depths[1+building] - from.depths[1+building]) * width / (2 * (to.flow() - from.flow()))
	}
	half := math.Abs(high - middle)
	before, after := min(max(low+halfRise(band-1)-middle, -half), half), min(max(high-halfRise(band+1)-middle, -half), half)
	metres := math.Abs(before-after) / 2
	if len(l.floods) < fewestToBend {
		metres = half
	} else if before*after > 0 {
		metres = math.Abs(before * after / (before + after))
	}
	return metres / (2 * half) * math.Abs(roughBuildingLoss(high, building, l.portfolio)-roughBuildingLoss(low, building, l.portfolio))
}
