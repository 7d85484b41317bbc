package hydro

import "math"

// Breach is the gap that opens in a levee once the water against it reaches a level. It widens
// and deepens evenly from the crest, and is a broad-crested weir.
type Breach struct {
	// Links cross the levee and share the width. The water's level is read at the ends of the first.
	Links         []Link
	Width         float64
	Crest, Bottom float64
	Seconds       float64 // that it takes to open
	Strength      float64 // the level at which it starts to; Wall if the levee holds
}

// Failure is what became of a Breach.
type Failure struct {
	Passage
	Load   float64 // the highest level against the levee, until it failed
	Failed bool
	At     float64 // seconds into the flood
}

func (b *Breach) drive(s *solver, links []link, state *Failure, now float64) {
	if !state.Failed {
		state.Load = higher(state.Load, higher(s.level(links[0].from), s.level(links[0].to)))
		state.Failed, state.At = state.Load > b.Strength, now
		return
	}
	open := b.open(state, now)
	width, sill := open*b.Width/float64(len(links)), b.Crest+open*(b.Bottom-b.Crest)
	for i := range links {
		s.drive(&links[i], 0, func(high, low float64, _ bool) (flow, area float64) { return weir(width, high-sill, low-sill) })
	}
}

// open returns how far a breach that has failed has opened, from 0 to 1.
func (b *Breach) open(state *Failure, now float64) float64 { return lower((now-state.At)/b.Seconds, 1) }

// measureOpening finds the change that is still to come through the breaches. No water may be moving yet.
func (f *Flood) measureOpening() {
	f.Opening = 0
	for i := range f.Breaches {
		b, ends := &f.river.Breaches[i], f.structures.breaches[i][0]
		if !f.Breaches[i].Failed {
			continue
		}
		high, low := ends.from, ends.to
		if f.solver.level(low) > f.solver.level(high) {
			high, low = low, high
		}
		heldBack := f.solver.level(high) - higher(low.bed+float64(f.highest[low.at]), b.Bottom)
		f.Opening = higher(f.Opening, lower(heldBack, (1-b.open(&f.Breaches[i], f.Seconds))*(b.Crest-b.Bottom)))
	}
}

// weir rates a broad crest, by the water above it on each side. The flow is critical, which gives 1.705·H^1.5
// for each metre, until the water below stands at two thirds of the head and drowns it.
func weir(width, head, tail float64) (flow, area float64) {
	if head <= 0 {
		return 0, 0
	}
	depth := higher(tail, head*2/3)
	return width * depth * math.Sqrt(2*gravity*(head-depth)), width * depth
}
