package hydro

import (
	"slices"
)

const (
	// A pass over memory takes so many steps.
	stepsPerPass = 8
	// blocksPerBand lets the bands that a pass is working on fit in a core's own cache.
	blocksPerBand = 256
	// Rain falls, and the highest depths are noted, once in so many steps.
	stepsPerLook = 4
)

// A band is some whole rows of the grid.
//
// A step of one band needs only the flows of that step from the band to its north, and the depths before it from the
// band to its south. So a pass takes several steps at once, each a band behind the last, and
// reads each band from memory only once:
//
//	north  band 0   1   2   3   4   5  south
//	step 1      a   b   c   d   e
//	step 2      b   c   d   e            a letter is a turn of the pass
//	step 3      c   d   e
type band struct {
	from, to     int     // places
	blocks, open []int32 // those that are reached, and those with a wet face
	rippling     []int32 // those of the open ones whose ripples are damped
	edges        edgeCells
	checked      bool // whether its last step ended with a look for changes
}

// cutBands shares the reached blocks among bands, which cover the grid.
func (f *Flood) cutBands() {
	s := f.solver
	blocks := s.reached.list()
	copy(s.reached.banded, s.reached.all)
	clear(s.reached.marked)
	clear(s.reached.open)
	f.bands = f.bands[:0]
	whole := f.river.linked() || len(blocks) <= stepsPerPass*blocksPerBand // those fit the cache as they are
	// Water gains at most a row in a step, so outlets that lie further off stay dry until the next cut.
	near := f.edges.between(s.reached.from-mostSteps*s.stride, s.reached.to+mostSteps*s.stride)
	for from := 0; from < len(s.depth); {
		to := len(s.depth)
		if len(blocks) > 2*blocksPerBand && !whole {
			to = (int(blocks[blocksPerBand])/s.stride + 1) * s.stride
		}
		inside, _ := slices.BinarySearch(blocks, int32(to))
		f.bands = slices.Grow(f.bands, 1)[:len(f.bands)+1] // with the room of the last cut
		b := &f.bands[len(f.bands)-1]
		*b = band{from, to, append(b.blocks[:0], blocks[:inside]...), b.open[:0], b.rippling[:0], near.between(from, to), false}
		from, blocks = to, blocks[inside:]
	}
}

// pass takes some steps, of which the first is so many after the whole survey at f.Seconds.
// It looks for changes after its first step, which has brought the band into the cache.
func (f *Flood) pass(first, steps int) {
	s := f.solver
	s.waiting = 0
	f.edges.feed()
	for turn := range len(f.bands) + steps - 1 {
		for step := max(turn-len(f.bands)+1, 0); step <= min(turn, steps-1); step++ {
			b := &f.bands[turn-step]
			if first+step == 0 {
				f.surveyBand(b, b.blocks, float32(1-float64((1-calmShare)/mostSteps*f.pace.steps)))
				b.rippling = s.findRippling(b.open, b.rippling)
			} else if b.checked {
				f.surveyBand(b, s.takeMarked(b), 1)
			}
			f.step(b, first, step)
			if step == steps-1 && !f.river.Steady && !f.bores.seen {
				f.bores.seen = s.hasBore(b.blocks)
			}
			if since := step%stepsPerLook + 1; since == stepsPerLook || step == steps-1 {
				f.look(b, f.Seconds+float64(first+step+1-since)*s.dt, float64(since)*s.dt)
			}
			if step == steps-1 && !f.river.Steady {
				f.keepFastest(b.blocks)
			}
			b.checked = step%f.pace.front == 0
			if b.checked {
				s.markChanges(b.blocks)
			}
		}
	}
}

func (f *Flood) surveyBand(b *band, blocks []int32, followed float32) {
	if len(blocks) == 0 {
		return
	}
	for _, block := range f.solver.survey(blocks, followed) {
		if f.solver.reached.open.add(int(block)) {
			b.open = append(b.open, block)
		}
	}
	b.edges.survey(f.solver)
}

// step advances a band by one.
func (f *Flood) step(b *band, first, step int) {
	s := f.solver
	if f.bores.running {
		s.dampBores(b.open)
	} else {
		s.dampRipples(b.rippling)
	}
	s.moveFaces(b.open)
	b.edges.beforeStep(s)
	s.moveWater(b.blocks, dither(f.Steps+first+step))
	if !b.edges.empty() {
		f.edges.afterStep(&b.edges, step)
	}
	if f.river.linked() {
		f.carryLinks()
	}
	if s.terrain.Subgrid.Size > 0 {
		s.findDepths(b.blocks)
	}
	if f.river.linked() {
		f.driveLinks(f.Seconds + float64(first+step+1)*s.dt)
	}
}
