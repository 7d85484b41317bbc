package hydro

import (
	"math/bits"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// A set holds blocks, each named by any of its places.
type set []uint64

func newSet(places int) set { return make(set, places/vec.Lanes/64+1) }

func bitOf(at int) (word int, bit uint64) {
	return at >> (vec.LaneBits + 6), 1 << (at >> vec.LaneBits & 63)
}

// add reports whether the block is new.
func (s set) add(at int) bool {
	word, bit := bitOf(at)
	had := s[word] & bit
	s[word] |= bit
	return had == 0
}

func (s set) has(at int) bool {
	word, bit := bitOf(at)
	return s[word]&bit != 0
}

// reached is the blocks that water has come to or beside. A flood costs what
// is wet, not what the grid holds.
type reached struct {
	all      set
	from, to int // they lie between these places
	lay      func(block int)

	blocks []int32 // in order, unless stale
	stale  bool

	spread set // the blocks whose neighbours have joined
	marked set // those that must be surveyed before their next step, if they have been reached
	banded set // those that a band steps
	open   set // those whose faces it steps
}

func newReached(size int, lay func(block int)) reached {
	return reached{all: newSet(size), from: size, lay: lay, spread: newSet(size), marked: newSet(size), banded: newSet(size), open: newSet(size)}
}

func (r *reached) add(at int) {
	if r.all.add(at) {
		block := at &^ (vec.Lanes - 1)
		r.from, r.to, r.stale = min(r.from, block), max(r.to, block+vec.Lanes), true
		r.marked.add(block)
		r.lay(block)
	}
}

func (r *reached) list() []int32 {
	if r.stale {
		r.blocks, r.stale = r.blocks[:0], false
		first, _ := bitOf(r.from)
		last, _ := bitOf(r.to)
		for i := first; i <= last; i++ {
			for word := r.all[i]; word != 0; word &= word - 1 {
				r.blocks = append(r.blocks, int32((64*i+bits.TrailingZeros64(word))*vec.Lanes))
			}
		}
	}
	return r.blocks
}

// visitUnspread visits the blocks whose neighbours have not joined.
func (r *reached) visitUnspread(visit func(block int)) {
	first, _ := bitOf(r.from)
	last, _ := bitOf(r.to)
	for i := first; i <= last; i++ {
		for word := r.all[i] &^ r.spread[i]; word != 0; word &= word - 1 {
			visit((64*i + bits.TrailingZeros64(word)) * vec.Lanes)
		}
	}
}

// takeMarked clears a band's marks, and returns the reached blocks that had one, in order. They
// may wake their neighbours, and those that come later are taken too.
func (s *solver) takeMarked(b *band) []int32 {
	r, taken := &s.reached, s.taken[:0]
	first, low := bitOf(max(b.from, r.from))
	last, high := bitOf(b.to)
	for i, ahead := first, -low; i <= last && i*64*vec.Lanes < r.to; i, ahead = i+1, ^uint64(0) {
		if i == last {
			ahead &= high - 1
		}
		for word := r.marked[i] & r.all[i] & ahead; word != 0; word = r.marked[i] & r.all[i] & ahead {
			bit, block := word&-word, (64*i+bits.TrailingZeros64(word))*vec.Lanes
			r.marked[i], ahead = r.marked[i]&^bit, ahead&-bit
			if r.spread[i]&bit == 0 {
				s.wake(block)
			}
			if r.banded[i]&bit == 0 {
				r.banded[i], b.blocks = r.banded[i]|bit, append(b.blocks, int32(block))
			}
			taken = append(taken, int32(block))
		}
	}
	s.taken = taken
	return taken
}

// wake adds the neighbours of a block that has not spread, once it is wet. A face can then open only between reached blocks.
func (s *solver) wake(block int) {
	if !vec.Any(vec.Over(s.depth).Load(block).Greater(vec.Of(s.dry / 2))) {
		return
	}
	s.reached.spread.add(block)
	for _, near := range [...]int{block - s.stride, block - 1, block + vec.Lanes, block + s.stride} {
		s.reached.add(near)
	}
}
