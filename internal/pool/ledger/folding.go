package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Piece is a subtree whose value is kept: under Key in the coordinators' store, or else packed in Object.
type Piece struct {
	Span   reduce.Block
	Key    []byte
	Object *schema.Object
	// A block has the hash that was voted for, and a running job's kept subtree has its page's version.
	Hash    contract.Hash
	Version uint64
}

// A FoldPlan lists the values that make up one kept subtree. The ledger never
// reads values, so the leader folds them and proposes the result.
type FoldPlan struct {
	Page    int
	Version uint64
	Span    reduce.Block
	Pieces  []Piece
}

// FoldPlans returns pages of a running job that are ready to be folded, until they are so many or have so many blocks.
// That is for jobs whose values are all small, and stay until the job ends.
func (l *Ledger) FoldPlans(j *Job, mostPages, enoughBlocks int) []FoldPlan {
	if !j.Running() || j.Bulky() {
		return nil
	}
	var plans []FoldPlan
	var inherited []Piece
	for number, foldable := range j.foldable {
		if !foldable {
			continue
		}
		p := j.pages[number]
		plan := FoldPlan{Page: p.number, Version: p.version, Span: p.span}
		blocks := p.blocks()
		prefetchBlocks(blocks)
		for _, b := range blocks {
			if b.Inherited && inherited == nil {
				inherited = l.inheritedBy(j)
			}
			plan.Pieces = append(plan.Pieces, j.pieceOf(b, inherited))
		}
		plans, enoughBlocks = append(plans, plan), enoughBlocks-len(blocks)
		if len(plans) == mostPages || enoughBlocks <= 0 {
			break
		}
	}
	return plans
}

// KeptPieces returns the job's first kept subtrees, as far as they are all
// folded. For a job that has a result, that is all of them.
func (j *Job) KeptPieces() []Piece {
	if !j.mayHaveResult() || j.Blank() {
		return nil
	}
	var pieces []Piece
	for number, span := range reduce.Kept(j.contract) {
		piece := Piece{Span: span, Key: j.KeptKey(number)}
		if s := j.subtreeOver(span); s != nil {
			piece = Piece{Span: span, Object: s.Object}
		}
		if j.Running() {
			if !j.pages[number].folded {
				break
			}
			piece.Version = j.pages[number].version
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

// Upholds reports whether some kept subtrees of a running job are still as they
// were, and every shard up to their end is settled.
func (j *Job) Upholds(pieces []Piece) bool {
	last := j.pageOf(pieces[len(pieces)-1].Span.Start)
	return !j.recounting() &&
		!slices.ContainsFunc(pieces, func(piece Piece) bool { return j.pageOf(piece.Span.Start).version != piece.Version }) &&
		!slices.ContainsFunc(j.pages[:last.number+1], func(p *page) bool { return p.settled < p.span.Size() })
}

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
