package sim

import (
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// yearFloods is a year's flood with its levees holding and, if they might not, with some failing.
//
// A breach is rare and costly, so whether a few years happen to meet one would decide a plain average. But the flood in
// which the levees hold gives the exact chance that any fails. The other is drawn on condition that one does, so the mean of
// their losses, weighted by that chance, has no bias and little of that luck. It is found for each building by itself.
type yearFloods struct {
	held, failed outcome
	chance       float64 // of any reach failing. If it is zero, there is no failed flood.
	breaks       bool    // whether the year's own strengths give way, so that the failed flood is its own
}

// An outcome is what a year keeps of a flood. A shard has no memory for two whole ones.
type outcome struct {
	hydro.Balance
	size     float64
	breaches []hydro.Failure
	depths   []float64 // at the buildings
	codes    []Code    // of the cells
}

func outcomeOf(f Flood) outcome {
	codes := make([]Code, len(f.site.River.Terrain.Bed))
	for cell := range codes {
		codes[cell] = f.code(cell)
	}
	return outcome{f.Balance, f.Size, f.Breaches, f.Depths()[1:], codes}
}

func (h *Hazard) solveYear(source chance.Source, year uint64, d *draw) (y yearFloods) {
	event, reaches := h.event(d), h.site.Draws.Reaches
	y.held = outcomeOf(h.site.SolveEvent(event))
	chances := make([]float64, len(reaches))
	for reach, fragility := range reaches {
		load, strength := y.held.breaches[reach].Load, fragility.Strength(source.Uniform(year, chance.Strength, uint64(reach)))
		chances[reach], event.Strengths = fragility.Chance(load), append(event.Strengths, strength)
		y.breaks = y.breaks || load > strength
	}
	if y.chance = anyOf(chances); y.chance == 0 {
		return y
	}
	if !y.breaks {
		other := func(reach int) float64 { return source.Uniform(year, chance.OtherStrength, uint64(reach)) }
		for reach, u := range givenAFailure(chances, other) {
			event.Strengths[reach] = reaches[reach].Strength(u)
		}
	}
	y.failed = outcomeOf(h.site.SolveEvent(event))
	return y
}

// anyOf returns the chance of at least one of some independent events.
func anyOf(chances []float64) (either float64) {
	for _, p := range chances {
		either += p * (1 - either)
	}
	return either
}

// givenAFailure turns a uniform draw for each reach into one on condition that some reach draws less than its chance.
func givenAFailure(chances []float64, uniform func(reach int) float64) (draws []float64) {
	failed := false
	for reach, p := range chances {
		u := uniform(reach)
		if !failed {
			first := p / anyOf(chances[reach:]) // the chance that this is the first to fail
			if failed = u < first; failed {
				u *= p / first
			} else {
				u = p + (1-p)*(u-first)/(1-first)
			}
		}
		draws = append(draws, u)
	}
	return draws
}
