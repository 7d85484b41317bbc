package subgrid

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// The pilot floods have these return periods, each e² times the last, and the rarest meets the weakest levees.
	pilots, commonestPeriod, periodRatio, logPeriodRatio = 3, 5, 7.389, 2

	// The floods are compared at no more than mostProbes, by the sums over each of so many tiles a side.
	mostProbes, tiles = 40_000, 12
	// Where the commonest flood is deeper than river, in metres, few build. It would hide the errors of the land.
	// But where the pilots wet less land than that, as behind good levees, the river's level decides every loss.
	river = 1
	// A patch is so many probes a side, which is more than a crest is wide.
	patchSide = 3

	// A tuning starts from usualTurning, is tried a step away, and moves by no more than mostSteps.
	usualTurning, turningStep, rougherStep, mostSteps = 0.4, 0.3, 0.03, 3
	// stiffness, as a misfit for a step, holds back a number that makes little difference.
	stiffness = 0.002
)

// pilotsOf returns the floods for some tunings, those of each together.
func pilotsOf(tunings ...hydro.Tuning) (all sim.Pilots) {
	for _, tuning := range tunings {
		reference := sim.Reference{Period: commonestPeriod}
		for i := range pilots {
			if i == pilots-1 {
				reference.Kind = sim.Breached
			}
			all = append(all, sim.Pilot{Reference: reference, Tuning: tuning})
			reference.Period *= periodRatio
		}
	}
	return all
}

// Probes returns a cell in each square of a lattice, which has at most about so many. Their places in the squares vary, so that they keep step with no blocks.
func Probes(t *hydro.Terrain, most int) (plots []sim.Plot) {
	apart, scatter := probesApart(t, most), uint32(1)
	for top := 0; top < t.Rows; top += apart {
		for left := 0; left < t.Columns; left += apart {
			scatter = scatter*1664525 + 1013904223
			row, column := top+int(scatter>>20)%apart, left+int(scatter>>8&0xfff)%apart
			if cell := row*t.Columns + column; row < t.Rows && column < t.Columns && t.Bed[cell] < hydro.Wall {
				plots = append(plots, sim.Plot{Spot: t.Middle(cell), Ground: t.Bed[cell]})
			}
		}
	}
	return plots
}

func probesApart(t *hydro.Terrain, most int) int {
	return int(math.Ceil(math.Sqrt(float64(len(t.Bed)) / float64(most))))
}

// truth is the pilot floods on the finest cells.
//
// If a depth comes in years that are rarer by some share, whatever stands there loses that share less on
// average, with any curve of damage. So an error in depth is measured against how fast depths grow with
// the logarithm of the return period: a centimetre is 1% where they grow by a metre, and 10% where by ten centimetres.
type truth struct {
	site    *sim.Site        // with probes for plots
	depths  [][]float64      // of each flood, at each probe
	groups  []int            // each probe's, or -1: its tile, and the first flood to wet it
	patches map[[2]int][]int // the probes in each
	growth  []float64        // of each group's sum of depths, in each flood
}

const groups = tiles * tiles * pilots

func newTruth(site *sim.Site, depths [][]float64) *truth {
	t, terrain := &truth{site: site, depths: depths, growth: make([]float64, groups*pilots), patches: map[[2]int][]int{}}, &site.River.Terrain
	side, inRiver, onLand := patchSide*probesApart(terrain, mostProbes), 0, 0
	for probe, depth := range depths[0] {
		if depth > river {
			inRiver++
		} else if depths[pilots-1][probe] > 0 {
			onLand++
		}
	}
	for probe, plot := range site.Plots {
		first := 0
		for first < pilots-1 && depths[first][probe] == 0 {
			first++
		}
		group := (plot.Cell/terrain.Columns*tiles/terrain.Rows*tiles+plot.Cell%terrain.Columns*tiles/terrain.Columns)*pilots + first
		if depths[0][probe] > river && onLand > inRiver {
			group = -1
		} else {
			patch := [...]int{plot.Cell / terrain.Columns / side, plot.Cell % terrain.Columns / side}
			t.patches[patch] = append(t.patches[patch], probe)
		}
		t.groups = append(t.groups, group)
		for flood := first; flood < pilots && group >= 0; flood++ {
			lower := min(flood, pilots-2)
			t.growth[group*pilots+flood] += float64(math.Abs(depths[lower+1][probe]-depths[lower][probe]) / logPeriodRatio)
		}
	}
	return t
}

// misfit returns, for each group in each flood, how much more water other floods have.
func (t *truth) misfit(depths [][]float64) []float64 {
	excess := make([]float64, len(t.growth))
	for probe, group := range t.groups {
		for flood := 0; flood < pilots && group >= 0; flood++ {
			excess[group*pilots+flood] += depths[flood][probe] - t.depths[flood][probe]
		}
	}
	return excess
}

// product returns the mean of a·b ÷ growth², with each group weighted by its growth.
func (t *truth) product(a, b []float64) float64 {
	// Water that comes where the truth has none is measured against the growth that a later flood shows, or a little.
	const leastGrowth = 0.5
	var sum, weight float64
	for i, growth := range t.growth {
		if growth == 0 && i%pilots < pilots-1 {
			growth = math.Max(t.growth[i+1], t.growth[i-i%pilots+pilots-1])
		}
		sum, weight = sum+a[i]*b[i]/math.Max(growth, leastGrowth), weight+t.growth[i]
	}
	return sum / math.Max(weight, leastGrowth)
}

// error returns Choice.Error for a misfit.
func (t *truth) error(misfit []float64) float64 { return math.Sqrt(t.product(misfit, misfit)) }

// worst returns the greatest error that a whole patch of land has in one flood. The mean over all the land
// would hide a hamlet behind an opening that the larger cells have made too wide.
func (t *truth) worst(depths [][]float64) (share float64) {
	const leastGrowth = 0.1
	for _, probes := range t.patches {
		for flood := 0; flood < pilots && len(probes) == patchSide*patchSide; flood++ {
			least, most, lower := math.Inf(1), math.Inf(-1), min(flood, pilots-2)
			for _, probe := range probes {
				growth := math.Max(math.Abs(t.depths[lower+1][probe]-t.depths[lower][probe])/logPeriodRatio, leastGrowth)
				excess := (depths[flood][probe] - t.depths[flood][probe]) / growth
				least, most = min(least, excess), max(most, excess)
			}
			share = max(share, least, -most)
		}
	}
	return share
}

func (t *truth) levelError(depths [][]float64) float64 {
	var squares, wet float64
	for flood, row := range t.depths {
		for probe, depth := range row {
			if other := depths[flood][probe]; depth > 0 || other > 0 {
				squares, wet = squares+float64((other-depth)*(other-depth)), wet+1
			}
		}
	}
	return math.Sqrt(squares / math.Max(wet, 1))
}

// fit takes the floods of a tuning, and of a step from it in each of two numbers.
// It returns how many of those steps leave the least error.
func (t *truth) fit(depths [][]float64) (first, second float64) {
	base, a, b := t.misfit(depths), t.misfit(depths[pilots:]), t.misfit(depths[2*pilots:])
	for i := range base {
		a[i], b[i] = a[i]-base[i], b[i]-base[i]
	}
	aa, bb, ab := t.product(a, a)+stiffness*stiffness, t.product(b, b)+stiffness*stiffness, t.product(a, b)
	toA, toB := -t.product(a, base), -t.product(b, base)
	bounded := func(steps float64) float64 { return math.Max(-mostSteps, math.Min(steps, mostSteps)) }
	first = bounded((float64(toA*bb) - float64(toB*ab)) / (float64(aa*bb) - float64(ab*ab)))
	second = bounded((toB - float64(first*ab)) / bb)
	first = bounded((toA - float64(second*ab)) / aa)
	return first, second
}
