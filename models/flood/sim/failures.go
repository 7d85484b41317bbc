package sim

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// An outcome is what a year keeps of a flood. A shard has no memory for two whole ones.
type outcome struct {
	hydro.Balance
	Kept
	breaches []hydro.Failure
	codes    []Code // of the cells
}

func outcomeOf(f Flood) outcome {
	codes := make([]Code, len(f.site.River.Terrain.Bed))
	for cell := range f.Wet {
		codes[cell] = f.code(cell)
	}
	o := outcome{Balance: f.Balance, breaches: slices.Clone(f.Breaches), codes: codes}
	o.Kept = f.kept(true)
	return o
}

// A failure is a year's flood in which some reach gives way, and the chance that it stands for.
type failure struct {
	outcome
	chance float64
}

// solveYear returns a year's flood with its levees holding, and a failure for each reach that might not.
//
// A breach is rare and costly, so whether a few years happen to meet one would decide a plain average. But the flood in
// which the levees hold gives each reach's exact chance of failing. Each failure is drawn on condition that its reach is
// the strongest to fail, so the mean of the losses, weighted by those chances, has no bias and little of that luck.
func (h *Hazard) solveYear(d *draw) (held outcome, failures iter.Seq[failure]) {
	y, weakest := leveedYear{site: h.site}, []float64(nil)
	for reach, fragility := range h.site.Draws.Reaches {
		y.uniforms, weakest = append(y.uniforms, d.strength(reach)), append(weakest, fragility.Strength(0))
	}
	y.flood = h.site.withAnyStrengths(h.event(d), weakest, &h.room)
	held = outcomeOf(y.flood(nil))
	return held, func(yield func(failure) bool) {
		if len(y.uniforms) > 0 {
			y.follow(failure{held, 1}, slices.Repeat([]float64{undrawn}, len(y.uniforms)), yield)
		}
	}
}

// A leveedYear is a year's flood, and its uniform draw for each reach.
type leveedYear struct {
	site     *Site
	flood    func(strengths []float64) Flood
	uniforms []float64
}

// follow divides a flood's chance between itself and the failures of the reaches that it is the first to load.
// For an inner dike, that takes another's failure. It yields each of those floods, unless all reaches hold in it.
func (y *leveedYear) follow(flood failure, drawn []float64, yield func(failure) bool) bool {
	chances := y.chancesIn(flood.breaches, drawn)
	ways, share := WaysToFail(chances, y.uniforms), flood.chance
	for _, way := range ways {
		flood.chance = max(flood.chance-share*way.Chance, 0)
	}
	if slices.Max(drawn) != undrawn && !yield(flood) {
		return false
	}
	for _, way := range ways {
		next := way.drawnAfter(drawn, chances)
		if !y.follow(failure{outcomeOf(y.flood(y.strengths(next))), share * way.Chance}, next, yield) {
			return false
		}
	}
	return true
}

// chancesIn returns each reach's chance of failing in a flood, or zero if it has been drawn already.
func (y *leveedYear) chancesIn(breaches []hydro.Failure, drawn []float64) []float64 {
	chances := make([]float64, len(drawn))
	for reach, fragility := range y.site.Draws.Reaches {
		if drawn[reach] == undrawn {
			chances[reach] = fragility.Chance(breaches[reach].Load)
		}
	}
	return chances
}

// drawnAfter adds its draws for the reaches that have any chance.
func (w WayToFail) drawnAfter(drawn, chances []float64) []float64 {
	next := slices.Clone(drawn)
	for reach, p := range chances {
		if p > 0 {
			next[reach] = w.Draws[reach]
		}
	}
	return next
}

func (y *leveedYear) strengths(drawn []float64) []float64 {
	strengths := slices.Repeat([]float64{hydro.Wall}, len(drawn))
	for reach, u := range drawn {
		if u != undrawn {
			strengths[reach] = y.site.Draws.Reaches[reach].Strength(u)
		}
	}
	return strengths
}

// undrawn stands for the draw of a reach that no flood has loaded yet, and that holds until one does.
const undrawn = -1

// A WayToFail is a uniform draw for each reach, which fails if that is less than its chance.
type WayToFail struct {
	Draws  []float64
	Chance float64
}

// WaysToFail divides the chance of any failure by which is the strongest reach to fail, and moves the uniform draws into each part.
// In any other order, a rare failure would lie mostly in a common one's part, where few draws meet it.
func WaysToFail(chances, uniforms []float64) (ways []WayToFail) {
	order := make([]int, len(chances))
	for reach := range order {
		order[reach] = reach
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(chances[a], chances[b]) })
	strongerHold := 1.0
	for part, reach := range order {
		way := WayToFail{slices.Clone(uniforms), strongerHold * chances[reach]}
		if strongerHold *= 1 - chances[reach]; way.Chance == 0 {
			continue
		}
		for _, stronger := range order[:part] {
			way.Draws[stronger] = chances[stronger] + (1-chances[stronger])*way.Draws[stronger]
		}
		way.Draws[reach] *= chances[reach]
		ways = append(ways, way)
	}
	return ways
}
