package ledger

import (
	"cmp"
	"math/bits"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// No block is larger than its page, and at a least level of zero a job of a few thousand shards has a page for each.
// Every shard then costs the servers three votes and a stored value. So a new job gets a higher least level, if its
// shards are light and short. Others gain little by that, and are better audited and mended shard by shard.
//
// A job keeps its level for good. One that is cut short keeps it too, so every block that ends by the cut still fits
// a page, and a stop can keep any number of shards. An extension may have a higher one than its base, but never a lower.
// journal/larger-pages.md has the figures.

const (
	// largePageRules is the version of the rules from which that holds.
	largePageRules = 7
	// A shard is light if it writes at most lightShardBytes, and short unless it is said to take longShardSeconds.
	lightShardBytes, longShardSeconds = 64 << 10, 30
	// highestLeastLevel allows a block that fills a large machine.
	highestLeastLevel = 6
)

// GivesLargePages reports whether the rules in force do, and so whether an order may decline them.
func (book *jobBook) GivesLargePages() bool { return book.RulesVersion() >= largePageRules }

// leastLevelFor returns that of a new job.
func (book *jobBook) leastLevelFor(c *contract.Contract, order *schema.Order) reduce.LeastLevel {
	if !book.GivesLargePages() {
		return 0
	}
	return book.rules.LeastLevelFor(c, order)
}

// LeastLevelFor returns that of a new job, under the newest version of the rules.
func (r Rules) LeastLevelFor(c *contract.Contract, order *schema.Order) reduce.LeastLevel {
	shardBytes := float64(reduce.MaxFixedBytes(c, 0)) + order.ConcatBytes + cmp.Or(order.FileBytes, float64(c.FileBytes()))
	if r.FewestPages == 0 || order.SmallPages || shardBytes > lightShardBytes || order.ShardSeconds >= longShardSeconds {
		return 0
	}
	return reduce.LeastLevel(min(bits.Len64(max(c.Shards/r.FewestPages, 1))-1, highestLeastLevel))
}

// NeedOfNew returns the room that a job would book, were it submitted now.
func (book *jobBook) NeedOfNew(c *contract.Contract, order *schema.Order) room.Need {
	return room.NeedOf(c, order, book.leastLevelFor(c, order))
}

// LeastLevel says, with the job's contract, which pages it has.
func (j *Job) LeastLevel() reduce.LeastLevel { return reduce.LeastLevel(j.record.LeastLevel) }

// SealedLeastLevel is zero if that gives the same pages, since older releases read only such an export.
func (j *Job) SealedLeastLevel() reduce.LeastLevel {
	if !j.HasEnlargedPages() {
		return 0
	}
	return j.LeastLevel()
}

// HasEnlargedPages reports whether the job's least level has made its pages larger. They then have at most 64 shards.
func (j *Job) HasEnlargedPages() bool {
	return j.pageLevel > reduce.KeptLevel(j.contract, j.contract.Shards)
}

// KeptLevel returns the level of the pages that the job would have, were it cut to so many shards.
func (j *Job) KeptLevel(shards uint64) uint8 { return j.LeastLevel().KeptLevel(j.contract, shards) }

// pageSpans returns the shards of each page, in order.
func (j *Job) pageSpans() []reduce.Block { return j.LeastLevel().Kept(j.contract) }

// setLeastLevel is for a job that has yet to make a page.
func (j *Job) setLeastLevel(least reduce.LeastLevel) {
	j.record.LeastLevel = uint32(least)
	j.pageLevel = j.KeptLevel(j.contract.Shards)
}
