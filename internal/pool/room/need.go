// Package room decides who may take how much of the coordinators' disks. It has no clock and reads no disk.
//
// A job takes room in three steps:
//
//  1. Its submission books its result, or is refused: see [Standing].
//  2. It gets its working room when it starts, and waits if there is none: see [Tenants].
//     It may borrow what its own analyst's queued jobs have booked.
//  3. If it writes more rows than it declared, it books more as it goes, or waits.
//
// The ledger keeps the [Totals], the API asks before it lets anything in, and the leader does what [Tenants] says.
package room

import (
	"math/bits"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// keptCopies is how often a sealed job has each row of its concat outputs: in a kept subtree, and in its root.
	keptCopies = 2
	// passingCopies is how often more a root is on a disk for a while: in the log, and in the store until that is compacted.
	passingCopies = 2
)

// A Need is what one job takes, in bytes.
type Need struct {
	// Result bounds what it keeps once it is sealed, if its concat outputs and kept files have no more than Rows. Larger pages add some slack.
	Result, Rows uint64
	// Working is what it needs beyond that to come to its end, when it is held to as little as can be.
	Working uint64
	// Files says that what it writes beyond Rows is taken to be kept files, which are stored once and are in no root.
	Files bool
	// Variant says that the job is one of a sweep, and takes so little memory that an analyst may have many.
	Variant bool
}

// variantBytes bounds the order of such a job.
const variantBytes = 8 << 10

// NeedOf goes by a job's contract and the size of its pages, and by what its order declares of outputs whose size no contract shows.
func NeedOf(c *contract.Contract, order *schema.Order, least reduce.LeastLevel) Need {
	result := least.RoomFor(c, order.ConcatBytes)
	rows := (result - least.MaxKeptBytes(c)) / keptCopies
	// A page that is added up in order has at most one unpaired subtree of each level.
	unpaired := uint64(least.KeptLevel(c, c.Shards))
	value := reduce.MaxFixedBytes(c, uint8(bits.Len64(c.Shards)))
	// Each job of a sweep has a page under way, whose blocks wait for their neighbours. The one working room does not cover them all.
	usual := reduce.KeptLevel(c, c.Shards)
	unmerged := (uint64(1)<<(least.KeptLevel(c, c.Shards)-usual) - 1) * reduce.MaxFixedBytes(c, usual)
	files := uint64(min(order.FileBytes, float64(c.FileBytes())) * float64(c.Shards))
	return Need{
		Result: result + unmerged + files, Rows: rows + files, Working: unpaired*value + passingCopies*(value+rows), Files: c.KeepsFiles(),
		Variant: order.Abreast && order.Set != 0 && order.SizeVT() <= variantBytes,
	}
}

// copies returns how many bytes of result, and of working room, a byte beyond Rows takes.
func (n Need) copies() (kept, passing uint64) {
	if n.Files {
		return 1, 0
	}
	return keptCopies, passingCopies
}

// with returns the need once so many more bytes of rows are written.
func (n Need) with(rows uint64) Need {
	kept, passing := n.copies()
	return Need{n.Result + kept*rows, n.Rows + rows, n.Working + passing*rows, n.Files, n.Variant}
}

func (n Need) variants() int {
	if n.Variant {
		return 1
	}
	return 0
}

// RowBytesEach returns how many bytes of concat rows a shard wrote on average, by what its job's result takes.
func RowBytesEach(c *contract.Contract, least reduce.LeastLevel, resultBytes uint64) float64 {
	return float64(less(resultBytes, least.MaxKeptBytes(c))/keptCopies) / float64(c.Shards)
}

// RowBytesIn returns how much of a block's value of so many bytes must be rows of concat outputs.
func RowBytesIn(c *contract.Contract, b reduce.Block, bytes uint64) uint64 {
	return less(bytes, reduce.MaxFixedBytes(c, b.Level))
}

// less is a - b, or zero.
func less(a, b uint64) uint64 { return a - min(a, b) }
