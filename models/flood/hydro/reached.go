package hydro

import (
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// reached is the blocks that water has come to or beside. A flood costs what
// is wet, not what the grid holds.
type reached struct {
	blocks []int32 // in order, unless stale
	stale  bool
	set    []uint64
	// wakeAbove is the depth at which a cell's neighbours must join. It is out of reach once they have.
	wakeAbove []float32
}

func newReached(size int, dry float32) reached {
	return reached{set: make([]uint64, size/vec.Lanes/64+1), wakeAbove: slices.Repeat([]float32{dry / 2}, size)}
}

func (r *reached) add(at int) {
	block := at / vec.Lanes
	if bit := uint64(1) << (block % 64); r.set[block/64]&bit == 0 {
		r.set[block/64] |= bit
		r.stale = true
	}
}

// wake adds the neighbours of a block's newly wet cells.
func (r *reached) wake(block, stride int, depth []float32) {
	for at := block; at < block+vec.Lanes; at++ {
		if depth[at] > r.wakeAbove[at] {
			r.wakeAbove[at] = Wall
			for _, near := range [...]int{at - stride, at - 1, at + 1, at + stride} {
				r.add(near)
			}
		}
	}
}

func (r *reached) list() []int32 {
	if r.stale {
		r.blocks, r.stale = r.blocks[:0], false
		for i, word := range r.set {
			for ; word != 0; word &= word - 1 {
				r.blocks = append(r.blocks, int32((64*i+bits.TrailingZeros64(word))*vec.Lanes))
			}
		}
	}
	return r.blocks
}
