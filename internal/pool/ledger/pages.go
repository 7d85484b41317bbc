package ledger

import (
	"math/bits"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A large job's pages take over a MiB, and thousands of jobs may wait for their turn, or creep on abreast. So
// a job has only its first pages, as far as a command or a view has asked for one. Coordinators thus differ
// in how many they have made, and no rule may tell a page that is not made from one that is new.

// Blank reports whether the job has yet to get a block, other than those that it inherits.
func (j *Job) Blank() bool { return !j.record.VotesDropped && j.blocks == j.inheritedBlocks() }

// Pages returns how many pages the job has, or zero once its votes are dropped.
func (j *Job) Pages() int {
	if j.record.VotesDropped {
		return 0
	}
	return countKept(j.contract.Shards, j.pageLevel)
}

// countKept counts subtrees of one level, and a smaller one at the end for each lower bit of the shards.
func countKept(shards uint64, level uint8) int {
	return int(shards>>level) + bits.OnesCount64(shards&(1<<level-1))
}

// peek returns a page for reading. If it is not made, it returns an empty one that the job does not keep.
func (j *Job) peek(number int) *page {
	j.readBackIfEvicted()
	if number < len(j.pages) {
		return j.pages[number]
	}
	whole := min(number, int(j.contract.Shards>>j.pageLevel))
	span := reduce.Largest(uint64(whole)<<j.pageLevel, j.contract.Shards, j.pageLevel)
	for range number - whole {
		span = reduce.Largest(span.End(), j.contract.Shards, j.pageLevel)
	}
	if j.record.Archived {
		return &page{job: j, number: number, span: span, settled: span.Size(), folded: true}
	}
	p := &page{job: j, number: number, span: span}
	p.addInherited()
	return p
}

// page makes the page with a number, and all before it.
func (j *Job) page(number int) *page {
	j.readBackIfEvicted()
	for len(j.pages) <= number {
		p := j.peek(len(j.pages))
		j.pages, j.foldable = append(j.pages, p), append(j.foldable, false)
		p.markFoldable()
	}
	return j.pages[number]
}

// pageOf makes the page that holds a shard.
func (j *Job) pageOf(shard uint64) *page { return j.page(j.pageNumber(shard)) }

func (j *Job) pageNumber(shard uint64) int {
	number := int(shard >> j.pageLevel)
	if number < int(j.contract.Shards>>j.pageLevel) {
		return number
	}
	// The shard's page is that of the highest bit in which it differs from the job's length.
	rest := j.contract.Shards & (1<<j.pageLevel - 1)
	return number + bits.OnesCount64(rest>>bits.Len64(shard^j.contract.Shards))
}
