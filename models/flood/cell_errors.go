package flood

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// cellErrors is how far smaller cells would move a scenario's figures. Each list has a value for each of the sim.SplitPeriods.
//
// A loss may move in two ways. The same flood may do other damage. Or it may hold the water of a rarer
// or a commoner one, which changes how often a levee is topped even where that changes no damage.
type cellErrors struct {
	// These move the average. They have signs, so that what two scenarios have in common cancels in their difference.
	byDamage, byWater []float64
	byBreaches        float64

	losses, metres []float64 // of the flood itself, the second in nine of ten wet cells
	wetChance      float64   // as a share of a cell's own
}

// onFarSmaller takes the factor by which halving the cells changes a figure, and returns the share by which far
// smaller ones do. The solver's error halves with the cells, so all further halvings together do as much again.
func onFarSmaller(factor float64) float64 { return float64(factor*factor) - 1 }

// ofOneFlood multiplies what halving does to a figure that rests on one flood. Twice would do for an average, but one flood's waves move less evenly.
const ofOneFlood = 3

// A splitFlood has a flood on the terrain's cells and on halved ones. Its depths go on from the buildings to the probes.
type splitFlood struct{ whole, split solved }

func readSplit(jobs []*Job) (floods []splitFlood) {
	read := func(job *Job, row int) solved {
		return solved{depths: job.Result.Outputs[sim.DepthsOutput].Floats(row), tiles: job.Result.Outputs[sim.TilesOutput].Floats(row)}
	}
	for row := range jobs[0].Result.Outputs[sim.DepthsOutput].Rows() {
		floods = append(floods, splitFlood{whole: read(jobs[1], row), split: read(jobs[0], row)})
	}
	return floods
}

func findCellErrors(floods []splitFlood, ladder pricedLadder, portfolio *damage.Portfolio, average float64) (e cellErrors) {
	holding, firstProbe := floods[:len(sim.SplitPeriods)], 1+len(portfolio.Buildings)
	e.wetChance = wetChanceError(holding, firstProbe)
	for row, near := range ladder.nearEach(sim.SplitPeriods) {
		flood, chance := holding[row], 1/sim.SplitPeriods[row]
		oftener := ladder.chanceOfWater(total(flood.whole.tiles)) / ladder.chanceOfWater(total(flood.split.tiles))
		e.byDamage = append(e.byDamage, average*near.share*onFarSmaller(1+near.moved(flood.whole.depths, flood.split.depths, portfolio)))
		e.byWater = append(e.byWater, average*near.share*onFarSmaller(ladder.withChancesTimes(oftener)))
		// A loss is no surer than the chance of its flood, by all of its water or by the map of chances.
		loss := ladder.lossOfChance(chance)
		byWater := max(math.Abs(ladder.lossOfChance(chance/oftener/oftener)-loss), ladder.lossOfChance(chance/(1+e.wetChance))-loss) / cents
		e.losses, e.metres = append(e.losses, max(flood.lossError(portfolio), byWater)), append(e.metres, flood.depthError(firstProbe))
		if row > 0 { // a polder that fills between two floods is as much deeper as it is topped sooner, which neither need show
			sooner := portable.Log(1+e.wetChance) / portable.Log(sim.SplitPeriods[row]/sim.SplitPeriods[row-1])
			e.metres[row] = max(e.metres[row], sooner*depthsApart(holding[row-1].whole, flood.whole, firstProbe))
		}
	}
	if breached := floods[len(holding):]; len(breached) > 0 {
		e.addBreaches(breached, portfolio, max(average-total(ladder.parts(1))/cents, 0))
	}
	return e
}

// addBreaches takes the part of the average that the ladder lacks, since its levees hold. No ladder says which floods bring that part, so it moves with the one that moves most.
func (e *cellErrors) addBreaches(floods []splitFlood, portfolio *damage.Portfolio, part float64) {
	var near nearFloods
	for _, flood := range floods {
		near.meanLoss += roughLoss(flood.whole.depths[1:], portfolio) / float64(len(floods))
	}
	for row, flood := range floods {
		if moved := part * onFarSmaller(1+near.moved(flood.whole.depths, flood.split.depths, portfolio)); math.Abs(moved) > math.Abs(e.byBreaches) {
			e.byBreaches = moved
		}
		e.losses[row], e.metres[row] = max(e.losses[row], flood.lossError(portfolio)), max(e.metres[row], flood.depthError(1+len(portfolio.Buildings)))
	}
}

func (f splitFlood) lossError(portfolio *damage.Portfolio) float64 {
	return ofOneFlood * math.Abs(roughLoss(f.split.depths[1:], portfolio)-roughLoss(f.whole.depths[1:], portfolio)) / cents
}

func (f splitFlood) depthError(firstProbe int) float64 {
	return ofOneFlood * depthsApart(f.whole, f.split, firstProbe)
}

// depthsApart returns the metres within which two floods agree, at nine in ten of the probes that either wets.
func depthsApart(a, b solved, firstProbe int) float64 {
	var metres []float64
	for probe := firstProbe; probe < len(a.depths); probe++ {
		if max(a.depths[probe], b.depths[probe]) > 0 {
			metres = append(metres, math.Abs(a.depths[probe]-b.depths[probe]))
		}
	}
	return mapErrorOf("", metres).High
}

// wetChanceError sets each probe's change in depth, in the first flood that wets it, against how fast its depth grows with the logarithm of the period.
func wetChanceError(floods []splitFlood, firstProbe int) float64 {
	var shares []float64
	for probe := firstProbe; probe < len(floods[0].whole.depths); probe++ {
		first := slices.IndexFunc(floods, func(f splitFlood) bool { return f.whole.depths[probe] > 0 })
		if first < 0 {
			continue
		}
		lower := min(first, len(floods)-2)
		moved := float64(2 * math.Abs(floods[first].split.depths[probe]-floods[first].whole.depths[probe]))
		growth := max(floods[lower+1].whole.depths[probe]-floods[lower].whole.depths[probe], moved, negligibleRise)
		shares = append(shares, portable.Pow(sim.SplitPeriods[lower+1]/sim.SplitPeriods[lower], moved/growth)-1)
	}
	return mapErrorOf(ChanceMap, shares).High
}

// less returns the error of the average less another's. Floods that move opposite ways are
// not set against each other: so few cannot show where between them the sign changes.
func (e *cellErrors) less(other *cellErrors) float64 {
	return max(distance(e.byDamage, other.byDamage), distance(e.byWater, other.byWater)) + math.Abs(e.byBreaches-other.byBreaches)
}

// distance adds up how far each value is from another's, or from zero if there are none.
func distance(values, others []float64) (sum float64) {
	for i, value := range values {
		if others != nil {
			value -= others[i]
		}
		sum += math.Abs(value)
	}
	return sum
}

// aroundPeriod takes a value for each of the sim.SplitPeriods, or none, and returns the largest of those at and beside a return period.
func aroundPeriod(values []float64, period int) float64 {
	if values == nil {
		return 0
	}
	next, isOne := slices.BinarySearch(sim.SplitPeriods, float64(period))
	end := next + 1
	if isOne {
		end++
	}
	return slices.Max(values[max(next-1, 0):min(end, len(values))])
}

// growing follows a figure through ever longer return periods. Beyond the rarest flood on smaller cells, its error is the same share of it, up to the whole.
type growing struct{ lastMeasured float64 }

func (g *growing) errorAt(measured []float64, period int, figure float64) float64 {
	near := aroundPeriod(measured, period)
	if float64(period) <= slices.Max(sim.SplitPeriods) || near == 0 {
		g.lastMeasured = figure
		return near
	}
	return max(near, figure*near/max(g.lastMeasured, near))
}
