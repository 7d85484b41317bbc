package reduce

import (
	"fmt"
	"math/bits"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// MaxKept bounds the subtrees kept with a sealed job: enough for an audit
	// to sample 1% of it, and few enough to keep for ever.
	MaxKept = 4096
	// maxEdge is the most subtrees that a ragged edge can have: log2(contract.MaxShards).
	maxEdge = 30
	// keptValues bounds the values in a job's equal-sized kept subtrees, at 8 bytes each: 64 MiB.
	keptValues = contract.MaxOutputValues
)

// Block is a whole subtree of 2^Level shards. Start is a multiple of its size.
type Block struct {
	Start uint64
	Level uint8
}

// Size returns the number of shards in the block.
func (b Block) Size() uint64 { return 1 << b.Level }

// End returns the first shard after the block.
func (b Block) End() uint64 { return b.Start + b.Size() }

// IsLeftOf reports whether b and right are the two halves of one subtree, in that order.
func (b Block) IsLeftOf(right Block) bool {
	return b.Level == right.Level && b.End() == right.Start && b.Start%(2*b.Size()) == 0
}

func (b Block) String() string {
	if b.Level == 0 {
		return fmt.Sprintf("shard %d", b.Start)
	}
	return fmt.Sprintf("shards %d to %d", b.Start, b.End()-1)
}

// Validate returns an error unless b is aligned and inside c's job.
func (b Block) Validate(c *contract.Contract) error {
	if int(b.Level) >= bits.Len64(c.Shards) || b.Start%b.Size() != 0 || b.Start > c.Shards-b.Size() {
		return fmt.Errorf("2^%d shards from shard %d are no subtree of a job of %d shards", b.Level, b.Start, c.Shards)
	}
	return nil
}

// Largest returns the largest block that starts at start, ends by end and has
// at most maxLevel. It needs start < end.
func Largest(start, end uint64, maxLevel uint8) Block {
	level := min(bits.TrailingZeros64(start), bits.Len64(end-start)-1, int(maxLevel))
	return Block{Start: start, Level: uint8(level)}
}

// A LeastLevel is the level that a job's equal-sized kept subtrees have at least, however short the job.
// A pool raises it to store fewer values. It decides how finely a result can be checked, and never the result.
type LeastLevel uint8

// MaxLeastLevel keeps a sample of a large job far smaller than the job.
const MaxLeastLevel LeastLevel = 10

// Kept is [LeastLevel.Kept] at level zero.
func Kept(c *contract.Contract) []Block { return LeastLevel(0).Kept(c) }

// KeptLevel is [LeastLevel.KeptLevel] at level zero.
func KeptLevel(c *contract.Contract, shards uint64) uint8 { return LeastLevel(0).KeptLevel(c, shards) }

// Kept returns the subtrees that are kept with a sealed job, in order:
// equal-sized ones, then the ragged right edge as its whole subtrees. There are
// fewer than [MaxKept] when values are large. Each lies inside one kept subtree of any
// longer job with the same outputs and no lower least level, so a job can be extended.
func (least LeastLevel) Kept(c *contract.Contract) []Block {
	level := least.KeptLevel(c, c.Shards)
	blocks := make([]Block, 0, c.Shards>>level+uint64(level))
	for start := uint64(0); start < c.Shards; {
		block := Largest(start, c.Shards, level)
		blocks = append(blocks, block)
		start = block.End()
	}
	return blocks
}

// KeptLevel returns the level of the equal-sized kept subtrees of a job with c's outputs and so many shards.
func (least LeastLevel) KeptLevel(c *contract.Contract, shards uint64) uint8 {
	values := uint64(0)
	for _, output := range c.Outputs {
		values += output.Width()
	}
	limit := min(MaxKept-maxEdge, keptValues/values)
	level := uint8(least)
	// The edge is left out of the test, so that the level never falls as a job grows.
	for shards>>level > limit {
		level++
	}
	return level
}

// RoomFor is [MaxKeptBytes], and the kept subtrees' and the root's copies of so many bytes of concat outputs from each shard.
func RoomFor(c *contract.Contract, concatBytes float64) uint64 {
	return LeastLevel(0).RoomFor(c, concatBytes)
}

// RoomFor is the same for a job of this level.
func (least LeastLevel) RoomFor(c *contract.Contract, concatBytes float64) uint64 {
	return least.MaxKeptBytes(c) + 2*uint64(min(concatBytes*float64(c.Shards), contract.MaxPoolConcatBytes))
}

// MaxKeptBytes bounds the encodings of a job's kept subtrees and its root together, at any [LeastLevel].
// It leaves out concat outputs, whose size no contract shows.
func MaxKeptBytes(c *contract.Contract) uint64 { return LeastLevel(0).MaxKeptBytes(c) }

// MaxKeptBytes is the same bound for a job of this level.
func (least LeastLevel) MaxKeptBytes(c *contract.Contract) uint64 {
	level := least.KeptLevel(c, c.Shards)
	bytes := c.Shards>>level*MaxFixedBytes(c, level) + MaxFixedBytes(c, uint8(bits.Len64(c.Shards)))
	for edge := range level {
		bytes += (c.Shards >> edge & 1) * MaxFixedBytes(c, edge)
	}
	return bytes
}

// MaxFixedBytes is [MaxEncodedBytes] for a block of some level, without its concat outputs.
func MaxFixedBytes(c *contract.Contract, level uint8) (bytes uint64) {
	bytes = uint64(maxFailuresBytes(c, level))
	for _, o := range c.Outputs {
		if o.Reduce != contract.Concat {
			bytes += uint64(maxOutputBytes(o, level))
		}
	}
	return bytes
}
