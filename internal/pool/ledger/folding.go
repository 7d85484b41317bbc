package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Piece is a subtree whose value is kept: under Key in the coordinators' store, packed in Object, or in a part of Batch.
type Piece struct {
	Span           reduce.Block
	Key            []byte
	Object         *schema.Object
	Batch          *schema.Object
	Offset, Length uint32
	// Hash is the value's: the one that was voted for, or that two keepers agreed on. It is zero if the ledger does not have it.
	Hash contract.Hash
	// Inherited says that it is a kept subtree of the job that this one extends. No run can bring that back.
	Inherited bool
}

// A Plan lists the values that make up a subtree. The ledger never reads
// values, so keepers fold them, and the leader proposes the result.
type Plan struct {
	Span   reduce.Block
	Pieces []Piece
	// Version is the page's, in a plan for a [schema.Fold].
	Version uint64
}

// FoldPlans returns pages of a running job that are ready to be folded, until they are so many or have so many blocks.
// That is for jobs whose values are all small, and stay until the job ends.
func (book *valueBook) FoldPlans(j *Job, mostPages, enoughBlocks int) []Plan {
	if !j.Running() || j.Bulky() || book.mendsABuriedJob(j) {
		return nil
	}
	var plans []Plan
	values := book.finderOf(j)
	for number, foldable := range j.foldable {
		if !foldable {
			continue
		}
		p := j.pages[number]
		blocks := p.blocks()
		prefetchBlocks(blocks)
		if slices.ContainsFunc(blocks, func(b *block) bool { return !b.Inherited && !hasOwnValue(*winnerOf(b)) }) {
			continue // one is lost, and is being run again
		}
		plans, enoughBlocks = append(plans, Plan{p.span, p.piecesIn(p.span, values), p.version}), enoughBlocks-len(blocks)
		if len(plans) == mostPages || enoughBlocks <= 0 {
			break
		}
	}
	return plans
}

// KeptPieces returns the job's first kept subtrees, as far as they are all
// folded. For a job that has a result, that is all of them.
func (j *Job) KeptPieces() []Piece {
	j.readBackIfEvicted()
	return j.KeptPiecesAtHand()
}

// KeptPiecesAtHand does not read an evicted job back, so its pieces may lack their hashes. No rule may use it.
func (j *Job) KeptPiecesAtHand() []Piece {
	if !j.mayHaveResult() || j.Blank() {
		return nil
	}
	var pieces []Piece
	for number, span := range j.pageSpans() {
		if j.Result() == nil && !j.peek(number).folded {
			break
		}
		pieces = append(pieces, j.keptPiece(number, span))
	}
	return pieces
}

func (j *Job) keptPiece(number int, span reduce.Block) Piece {
	if s := j.subtreeOver(span); s != nil {
		return subtreePiece(s)
	}
	piece := Piece{Span: span, Key: j.KeptKey(number)}
	if number < len(j.pages) {
		piece.Hash = j.pages[number].hash
	}
	return piece
}

// FoldedPages returns how many of an open job's pages have their values.
func (j *Job) FoldedPages() int { return j.folded }

// SettledTo reports whether all of a running job's shards before end are settled on values, and no recount may undo that.
func (j *Job) SettledTo(end uint64) bool { return !j.recounting() && j.SettledPrefix() >= end }

// Complete reports whether a running job has all its votes and folds, and the
// version that a Finish must carry.
func (j *Job) Complete() (version uint64, complete bool) {
	if !j.complete() {
		return 0, false
	}
	return j.version(), true
}

// Unsettled returns how many of the job's shards still lack votes, rechecks included.
func (j *Job) Unsettled() uint64 {
	if j.record.VotesDropped {
		return 0
	}
	return j.contract.Shards - j.settled
}
