package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A finder says where the values of a job's blocks are.
type finder struct {
	*Job
	batches batches
	parent  *Job
	// inherited has the parent's kept subtrees, once a page has needed them.
	inherited []Piece
}

func (book *valueBook) finderOf(j *Job) *finder {
	return &finder{Job: j, batches: book.batches[j.ValueSerial()], parent: book.Job(cmp.Or(j.record.Order.Extends, j.record.Order.Mends))}
}

// pieceOf returns the value of a block that a value has won, and that is in no subtree.
func (f *finder) pieceOf(b *block) Piece {
	if b.Inherited {
		if f.inherited == nil {
			f.inherited = f.parent.KeptPieces()
		}
		at, _ := slices.BinarySearchFunc(f.inherited, b.Start, func(piece Piece, start uint64) int { return cmp.Compare(piece.Span.Start, start) })
		piece := f.inherited[at]
		piece.Inherited = true
		return piece
	}
	winner := winnerOf(b)
	piece := Piece{Span: spanOf(b), Object: winner.Object, Hash: winner.Hash}
	switch {
	case winner.Batch != 0:
		piece.Batch, piece.Offset, piece.Length = f.batches[winner.Batch].Object, winner.Offset, winner.Length
	case winner.inPage():
		piece.Key = f.keptKeyOf(b)
	case piece.Object == nil:
		piece.Key = ValueKey(f.ValueSerial(), b.Start, piece.Hash)
	}
	return piece
}

func subtreePiece(s *subtree) Piece {
	piece := Piece{Span: subtreeSpan(s), Object: s.Object}
	copy(piece.Hash[:], s.Hash)
	return piece
}

// pieces returns, in order, the subtrees in a span of the page, and the values of its other blocks that are done.
func (p *page) pieces(span reduce.Block, values *finder, done func(*block) bool) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		j, next := p.job, span.Start
		// between passes on the blocks up to end. It reads none where subtrees touch, as most do.
		var blocks []*block
		between := func(end uint64) bool {
			if next < end && blocks == nil {
				blocks = p.blocksIn(span)
			}
			for blocks = blocksFrom(blocks, next); len(blocks) > 0 && blocks[0].Start < end; blocks = blocks[1:] {
				if b := blocks[0]; done(b) && !yield(values.pieceOf(b)) {
					return false
				}
			}
			return true
		}
		for _, s := range j.subtrees[j.subtreesFrom(span.Start):j.subtreesFrom(span.End())] {
			if !between(s.Start) || !yield(subtreePiece(s)) {
				return
			}
			next = subtreeSpan(s).End()
		}
		between(span.End())
	}
}

// piecesIn returns what the value of a span that is decided is made of.
func (p *page) piecesIn(span reduce.Block, values *finder) []Piece {
	return slices.AppendSeq(make([]Piece, 0, min(len(p.listed.spans), int(span.Size()))), p.pieces(span, values, hasValue))
}
