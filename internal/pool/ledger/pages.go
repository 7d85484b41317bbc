package ledger

import (
	"math/bits"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A large job's pages take over a MiB, and thousands of jobs may wait for their turn, or creep on abreast. So
// a job has only its first pages, as far as a command or a view has asked for one. Coordinators thus differ
// in how many they have made, and no rule may tell a page that is not made from one that is empty.

// Blank reports whether the job has yet to get its first block.
func (j *Job) Blank() bool { return j.blocks == 0 && !j.record.VotesDropped }

// Pages returns how many pages the job has, or zero once its votes are dropped.
func (j *Job) Pages() int {
	if j.record.VotesDropped {
		return 0
	}
	// Pages are of one size, but for a smaller one at the end for each lower bit of the shards.
	return int(j.contract.Shards>>j.pageLevel) + bits.OnesCount64(j.contract.Shards&(1<<j.pageLevel-1))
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
	return &page{job: j, number: number, span: span}
}

// page makes the page with a number, and all before it.
func (j *Job) page(number int) *page {
	j.readBackIfEvicted()
	for len(j.pages) <= number {
		j.pages, j.foldable = append(j.pages, j.peek(len(j.pages))), append(j.foldable, false)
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
