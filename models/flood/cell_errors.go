package flood

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// cellErrors is how far smaller cells would move a scenario's figures. Each list has a value for each of the sim.SplitPeriods.
//
// A loss may move in two ways. The same flood may do other damage. Or it may hold the water of a rarer
// or a commoner one, which changes how often a levee is topped even where that changes no damage.
type cellErrors struct {
	// These move the average. They have signs, so that what two scenarios have in common cancels in their difference.
	byDamage, byOnset, byWater []float64
	byBreaches                 float64

	losses, metres []float64 // of the flood itself, the second in nine of ten wet cells
	wetChance      MapError  // as a share of a cell's own
	oftener        []float64 // the factor by which the chance of the flood's water falls

	ladder pricedLadder
	// failing is nil unless levees can fail. holding is the losses' errors if none does.
	failing *failingLevees
	holding []float64
	// beyond multiplies what the finer cells do to one flood, to allow for those that were not compared.
	beyond float64
}

// onFarSmaller takes the factor by which halving the cells changes a figure, and returns the share by which far
// smaller ones do. The solver's error halves with the cells, so all further halvings together do as much again.
// A large fall slows less than the factor's square would have it, so it counts as the rise that would undo it, up to the whole.
func onFarSmaller(factor float64) float64 {
	twice := float64(factor * factor)
	if twice < 1 {
		return 1 - 1/max(twice, 0.5)
	}
	return twice - 1
}

// ofOneFlood multiplies what halving does to a figure that rests on one flood. Twice would do for an average, but one flood's waves move less evenly.
const ofOneFlood = 3

// A splitFlood has a flood on the terrain's cells and on halved ones. Its depths go on from the buildings to the probes.
type splitFlood struct{ whole, split solved }

func readSplit(jobs []*Job) (floods []splitFlood) {
	split := jobs[0].pilots()
	for row, whole := range jobs[1].pilots() {
		floods = append(floods, splitFlood{whole, split[row]})
	}
	return floods
}

func findCellErrors(jobs *ScenarioJobs, ladder pricedLadder, average float64) cellErrors {
	e, holding := measureFloods(jobs, ladder, average, ofOneFlood)
	for row, near := range ladder.nearEach(sim.SplitPeriods) {
		flood := holding[row]
		oftener := ladder.chanceOfWater(total(flood.whole.tiles)) / ladder.chanceOfWater(total(flood.split.tiles))
		e.byDamage = append(e.byDamage, average*near.share*onFarSmaller(1+near.moved(flood.whole.depths, flood.split.depths, ladder.portfolio)))
		e.byWater, e.oftener = append(e.byWater, average*near.share*onFarSmaller(ladder.withChancesTimes(oftener))), append(e.oftener, oftener)
	}
	return e
}

// findSubgridErrors does the same for a sub-grid. The average moves by at least the share that its pilots found.
func findSubgridErrors(jobs *ScenarioJobs, ladder pricedLadder, average, byPilots float64) cellErrors {
	const unseen = 2 // the floods near each may differ by more
	e, holding := measureFloods(jobs, ladder, average, unseen)
	for row, near := range ladder.nearEach(sim.SplitPeriods) {
		e.byDamage = append(e.byDamage, average*unseen*near.share*near.moved(holding[row].whole.depths, holding[row].split.depths, ladder.portfolio))
	}
	e.byDamage = append(e.byDamage, max(float64(average*byPilots)-e.less(new(cellErrors)), 0))
	return e
}

// measureFloods finds what those two have in common, and returns the floods whose levees hold.
func measureFloods(jobs *ScenarioJobs, ladder pricedLadder, average, beyond float64) (cellErrors, []splitFlood) {
	floods, count, firstProbe := readSplit(jobs.compared), len(sim.SplitPeriods), 1+len(ladder.portfolio.Buildings)
	holding := floods[:count]
	e := cellErrors{ladder: ladder, beyond: beyond, losses: make([]float64, count), metres: make([]float64, count), wetChance: wetChanceError(holding, firstProbe)}
	e.addFloods(holding)
	e.holding = slices.Clone(e.losses)
	for row, near := range ladder.nearEach(sim.SplitPeriods) {
		if row+1 < count {
			e.byOnset = append(e.byOnset, ladder.onsetError(near.rungs, holding[row], holding[row+1], beyond))
		}
		if row > 0 { // a polder that fills between two floods is as much deeper as it is topped sooner, which neither need show
			sooner := portable.Log(1+e.wetChance.High) / portable.Log(sim.SplitPeriods[row]/sim.SplitPeriods[row-1])
			e.metres[row] = max(e.metres[row], sooner*depthsApart(holding[row-1].whole, holding[row].whole, firstProbe))
		}
	}
	// The ladder's levees hold, so it lacks the part of the average that comes through breaches.
	e.byBreaches = max(average-total(ladder.parts(1))/cents, 0) * e.addBreaches(floods[count:], jobs.alone)
	return e, holding
}

// onsetError is for the buildings that some rungs damage, though the flood that stands for those leaves them dry. In those
// years they move as in the next flood, but none by more than it loses. Gains and losses are so uneven there that they do not cancel.
func (l pricedLadder) onsetError(rungs []int, own, next splitFlood, beyond float64) float64 {
	var up, down float64
	years := sharesOfYears(l.floods, func(flood solved) float64 { return flood.chance })
	for building := range l.portfolio.Buildings {
		loss := func(flood solved) float64 { return roughBuildingLoss(flood.depths[1+building], building, l.portfolio) }
		if loss(own.whole) > 0 {
			continue
		}
		change := beyond * (loss(next.split) - loss(next.whole))
		for _, rung := range rungs {
			if lost := loss(l.floods[rung]); lost > 0 {
				up, down = up+float64(years[rung]*max(change, 0)), down+float64(years[rung]*min(max(-change, 0), lost))
			}
		}
	}
	return math.Copysign(max(up, down), up-down) / cents
}

// addBreaches returns the share by which the loss through breaches moves: with every reach open, or with each alone by its part of that loss.
func (e *cellErrors) addBreaches(allOpen []splitFlood, alone []comparedReach) float64 {
	together := e.addBreached(allOpen)
	var net, apart, whole float64
	for _, reach := range alone {
		if reach.cents == 0 {
			continue
		}
		moved := float64(reach.cents * e.addBreached(readSplit(reach.jobs)))
		net, apart, whole = net+moved, apart+math.Abs(moved), whole+reach.cents
	}
	if apart > math.Abs(together)*whole {
		return math.Copysign(apart/whole, net)
	}
	return together
}

// addBreached returns that share for one comparison. No ladder says which floods bring the loss, so it moves with the one that moves most.
func (e *cellErrors) addBreached(floods []splitFlood) (most float64) {
	if e.addFloods(floods); len(floods) > 0 { // a levee need not fail, so a period's loss may be that of a commoner flood
		e.addFloods(append(floods[:1:1], floods[:len(floods)-1]...))
	}
	var near nearFloods
	for _, flood := range floods {
		near.meanLoss += roughLoss(flood.whole.depths[1:], e.ladder.portfolio) / float64(len(floods))
	}
	for _, flood := range floods {
		if moved := onFarSmaller(1 + near.moved(flood.whole.depths, flood.split.depths, e.ladder.portfolio)); math.Abs(moved) > math.Abs(most) {
			most = moved
		}
	}
	return most
}

// addFloods takes one for each of the sim.SplitPeriods, or none.
func (e *cellErrors) addFloods(floods []splitFlood) {
	portfolio := e.ladder.portfolio
	for row, f := range floods {
		e.losses[row] = max(e.losses[row], e.beyond*math.Abs(roughLoss(f.split.depths[1:], portfolio)-roughLoss(f.whole.depths[1:], portfolio))/cents)
		e.metres[row] = max(e.metres[row], e.beyond*depthsApart(f.whole, f.split, 1+len(portfolio.Buildings)))
	}
}

// ofLosses returns the error of each return period's.
func (e *cellErrors) ofLosses(losses []PeriodLoss) (errors []float64) {
	if e.losses == nil {
		return make([]float64, len(losses))
	}
	var followed growing
	for _, loss := range losses {
		period, ofFloods := loss.ReturnPeriod, e.losses
		if e.failing != nil && !e.failing.mayDecide(period, e.widestFactor(period)) {
			ofFloods = e.holding
		}
		errors = append(errors, max(followed.errorAt(atPeriod(ofFloods, period), period, loss.Loss), e.byChance(period), e.byFailures(period)))
	}
	return errors
}

// The cells that move most are often a dike's crest, which says little of the buildings. They count only as far as waves are uneven.
const unevenWaves = 0.125

// chanceFactors returns by what far smaller cells may divide the chance of a period's flood: by the map of chances, and by all of its water.
func (e *cellErrors) chanceFactors(period int) []float64 {
	factors := []float64{1 + max(e.wetChance.Typical, min(e.wetChance.High, unevenWaves))}
	if e.oftener != nil {
		for _, oftener := range besidePeriod(e.oftener, period) {
			factors = append(factors, oftener*oftener)
		}
	}
	return factors
}

// byChance says that a loss is no surer than the chance of its flood.
func (e *cellErrors) byChance(period int) (most float64) {
	if e.oftener == nil {
		return 0
	}
	chance := 1 / float64(period)
	for _, factor := range e.chanceFactors(period) {
		most = max(most, math.Abs(e.ladder.lossOfChance(chance/factor)-e.ladder.lossOfChance(chance))/cents)
	}
	return most
}

// ofMaps returns the error of the map of chances, and then of each of depth.
func (e *cellErrors) ofMaps(maps []DepthMap) []float64 {
	if e.metres == nil {
		return make([]float64, 1+len(maps))
	}
	errors := []float64{e.wetChance.High}
	var water growing
	for _, m := range maps {
		metres := 0.0
		for _, depth := range m.Depths {
			metres += float64(depth)
		}
		errors = append(errors, water.errorAt(slices.Max(besidePeriod(e.metres, m.ReturnPeriod)), m.ReturnPeriod, metres))
	}
	return errors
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
func wetChanceError(floods []splitFlood, firstProbe int) MapError {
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
	return mapErrorOf(ChanceMap, shares)
}

// less returns the error of the average less another's. Floods that move opposite ways are
// not set against each other: so few cannot show where between them the sign changes.
func (e *cellErrors) less(other *cellErrors) float64 {
	return max(distance(e.byDamage, other.byDamage)+distance(e.byOnset, other.byOnset), distance(e.byWater, other.byWater)) + math.Abs(e.byBreaches-other.byBreaches)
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

// besidePeriod takes a value for each of the sim.SplitPeriods, and returns those at and beside a return period.
func besidePeriod(values []float64, period int) []float64 {
	next, isOne := slices.BinarySearch(sim.SplitPeriods, float64(period))
	end := next + 1
	if isOne {
		end++
	}
	return values[max(next-1, 0):min(end, len(values))]
}

// atPeriod reads between them instead. A flood that does no damage says nothing, so the next then stands alone.
func atPeriod(values []float64, period int) float64 {
	periods := sim.SplitPeriods
	next, isOne := slices.BinarySearch(periods, float64(period))
	if isOne || next == 0 || next == len(values) || values[next-1] == 0 {
		return values[min(next, len(values)-1)]
	}
	along := portable.Log(float64(period)/periods[next-1]) / portable.Log(periods[next]/periods[next-1])
	return values[next-1] + float64(along*(values[next]-values[next-1]))
}

// growing follows a figure through ever longer return periods. Beyond the rarest flood on smaller cells, its error is the same share of it, up to the whole.
type growing struct{ lastMeasured float64 }

func (g *growing) errorAt(near float64, period int, figure float64) float64 {
	if float64(period) <= slices.Max(sim.SplitPeriods) || near == 0 {
		g.lastMeasured = figure
		return near
	}
	return max(near, figure*near/max(g.lastMeasured, near))
}
