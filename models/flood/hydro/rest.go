package hydro

import (
	"math/bits"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// A trickle over a bank can feed a pond for days after the river has stopped changing. Most of a steady flood's steps would
// then compute the same river again. So the blocks that have stopped changing rest: they keep their depths, and their faces keep
// their flows. Any change wakes the blocks around it. Every few hours all of them are stepped, and only such a
// stretch can show that a flood has settled. See journal/flood-resting-water.md.

const (
	// A block may rest if no cell near it has changed by over stillMetres in a whole stretch of settlingSeconds.
	// That is a fifth of the rise at which a flood ends, and some times a float's rounding in deep water.
	stillMetres = creepingRise / 5 * settlingSeconds / 3600
	// wakingRows is how near that is, to the north and south. To the east and west it is one block.
	wakingRows  = 3
	restSeconds = 16 * settlingSeconds
)

// mayRest leaves out a flood with links, whose breaches and culverts can change with time alone.
func (f *Flood) mayRest() bool { return f.river.Steady && !f.river.linked() }

// restUntil goes on toward a time for as long as half of the water can rest. It takes the depths of a stretch ago.
func (f *Flood) restUntil(end float64, earlier []float32) {
	s := f.solver
	r := &s.reached
	r.resting = append(set(nil), r.all...)
	wakeAll(r, f.edges.inlets)
	wakeAll(r, f.edges.drains)
	wakeAll(r, f.edges.shore)
	s.wakeChanged(r.list(), earlier)
	// The step stays short enough for the resting current, which may wake at any time.
	s.leastFastest = s.fastest
	unaccounted := f.Entered - f.Exited - f.volume()
	for f.Seconds < end && 2*r.resting.count() > len(r.list()) {
		f.advance(end)
		for i := range f.bands {
			s.wakeChanged(f.bands[i].blocks, earlier)
		}
	}
	// The resting river has passed on whatever the ponds have not taken.
	f.Exited = f.Entered - f.volume() - unaccounted
	r.resting, s.leastFastest = nil, 0
}

func wakeAll[T interface{ place() int }](r *reached, cells []T) {
	for _, cell := range cells {
		r.resting.remove(cell.place())
	}
}

// wakeChanged ends the rest of the blocks around those whose depths are not as they were.
func (s *solver) wakeChanged(blocks []int32, earlier []float32) {
	depth, was, still := vec.Over(s.depth), vec.Over(earlier), vec.Of(stillMetres)
	for _, block := range blocks {
		at := int(block)
		if !vec.Any(depth.Load(at).Sub(was.Load(at)).Abs().Greater(still)) {
			continue
		}
		for row := at - wakingRows*s.stride; row <= at+wakingRows*s.stride; row += s.stride {
			for near := max(row-vec.Lanes, 0); near <= min(row+vec.Lanes, len(s.depth)-1); near += vec.Lanes {
				s.reached.resting.remove(near)
			}
		}
	}
}

// awake returns the reached blocks that are not resting, in order. It may keep them in room.
func (r *reached) awake(room []int32) []int32 {
	if r.resting == nil {
		return r.list()
	}
	room = room[:0]
	for _, block := range r.list() {
		if !r.resting.has(int(block)) {
			room = append(room, block)
		}
	}
	return room
}

func (s set) remove(at int) {
	word, bit := bitOf(at)
	s[word] &^= bit
}

func (s set) count() (blocks int) {
	for _, word := range s {
		blocks += bits.OnesCount64(word)
	}
	return blocks
}
