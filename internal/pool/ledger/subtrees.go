package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A subtree is the merged value of neighbouring blocks, whose own values are
// dropped. The blocks keep their hashes and votes, which is all that a recheck
// needs. A job's subtrees do not overlap, and one that spans a whole page is
// that page's kept subtree.
type subtree = schema.Subtree

func subtreeSpan(s *subtree) reduce.Block { return reduce.Block{Start: s.Start, Level: uint8(s.Level)} }

// subtreesFrom returns the place of the first subtree that ends after a shard.
func (j *Job) subtreesFrom(shard uint64) int {
	at, _ := slices.BinarySearchFunc(j.subtrees, shard, func(s *subtree, shard uint64) int {
		return cmp.Compare(subtreeSpan(s).End()-1, shard)
	})
	return at
}

// subtreeOver returns the subtree that holds all of a span, or nil.
func (j *Job) subtreeOver(span reduce.Block) *subtree {
	if at := j.subtreesFrom(span.End() - 1); at < len(j.subtrees) && j.subtrees[at].Start <= span.Start {
		return j.subtrees[at]
	}
	return nil
}

func (j *Job) subtreeKey(s *subtree) []byte { return numberKey(subtreeKind, j.record.Serial, s.Start) }

func (book *valueBook) indexSubtree(j *Job, s *subtree) {
	j.subtrees = slices.Insert(j.subtrees, j.subtreesFrom(s.Start), s)
	j.objectBytes += s.Object.Size
	book.touch(j)
	book.holdObject(s.Object)
}

func (book *valueBook) loadSubtree(key []byte, s *subtree) error {
	switch serial := binary.BigEndian.Uint64(key[1:]); {
	case book.jobsBySerial[serial] != nil && !book.jobsBySerial[serial].rests:
		book.indexSubtree(book.jobsBySerial[serial], s)
	case book.indexed: // a job that rests reads its own
		book.holdObject(s.Object)
	default:
		return fmt.Errorf("no job has serial %d", serial)
	}
	return nil
}

// dropSubtrees lets go of those from one place in the job's list up to another.
func (book *valueBook) dropSubtrees(j *Job, from, to int) {
	for _, s := range j.subtrees[from:to] {
		j.objectBytes -= s.Object.Size
		book.touch(j)
		book.releaseObject(s.Object)
		book.save(j.subtreeKey(s), nil)
	}
	j.subtrees = slices.Delete(j.subtrees, from, to)
}

// blocksFrom returns those of some blocks that start at a shard or later.
func blocksFrom(blocks []*block, shard uint64) []*block {
	at, _ := slices.BinarySearchFunc(blocks, shard, func(b *block, shard uint64) int { return cmp.Compare(b.Start, shard) })
	return blocks[at:]
}

// blocksIn returns the blocks of a page that start in a span.
func (p *page) blocksIn(span reduce.Block) []*block {
	if p.frozen == nil {
		return p.listed.within(span).join(p.late.within(span)).blocks
	}
	blocks := blocksFrom(p.blocks(), span.Start)
	return blocks[:len(blocks)-len(blocksFrom(blocks, span.End()))]
}

func (book *valueBook) storeMerges(j *Job, merges *schema.Merges) (refused error) {
	if !j.Running() || merges.Overturns != j.record.Overturns {
		return ErrStale
	}
	values := book.finderOf(j)
	for _, merge := range merges.Merges {
		s := merge.Subtree
		if !book.admits(s.GetObject()) || !j.mayMerge(subtreeSpan(s)) {
			continue
		}
		if err := book.checkWitness(j, merge.Witness, j.pageOf(s.Start).piecesIn(subtreeSpan(s), values), s.Hash); err != nil {
			refused = err
			continue
		}
		book.merge(j, s.CloneVT())
		j.record.UnloggedBytes += merge.LoggedBytes
	}
	return refused
}

func (j *Job) mayMerge(span reduce.Block) bool {
	return span.Validate(j.contract) == nil && j.subtreeOver(span) == nil && j.DecidedTo(span) == span.End()
}

func (book *valueBook) merge(j *Job, s *subtree) {
	span := subtreeSpan(s)
	book.holdObject(s.Object) // it may be one of those that are dropped
	book.dropSubtrees(j, j.subtreesFrom(span.Start), j.subtreesFrom(span.End()))
	book.indexSubtree(j, s)
	book.releaseObject(s.Object)
	book.save(j.subtreeKey(s), s)
	j.record.Bulky = true
	book.saveJob(j)

	p := j.pageOf(span.Start)
	book.thaw(p)
	for _, b := range p.blocksIn(span) {
		if !b.Settled || slices.ContainsFunc(b.Answers, hasOwnValue) {
			for i := range b.Answers {
				book.dropValue(j, b, &b.Answers[i])
			}
			book.toReview = append(book.toReview, BlockRef{j, spanOf(b)})
		}
	}
	if span == p.span {
		if p.folded {
			book.store.DeletePrefix(j.KeptKey(p.number))
		}
		p.setFolded(true)
	}
}

func hasOwnValue(a Answer) bool {
	return a.Failure == nil && (!a.Unlogged || a.Object != nil)
}

// unmerge drops the subtree over a span, if there is one. Its blocks then lack their values.
func (book *valueBook) unmerge(p *page, span reduce.Block) {
	j := p.job
	s := j.subtreeOver(span)
	if s == nil {
		return
	}
	at := j.subtreesFrom(s.Start)
	book.dropSubtrees(j, at, at+1)
	book.thaw(p)
	p.outdate()
	for _, b := range p.blocksIn(subtreeSpan(s)) {
		book.toReview = append(book.toReview, BlockRef{j, spanOf(b)})
	}
}

// overturn notes that a block of an open job has a new winner.
func (book *valueBook) overturn(p *page, b *block) {
	book.unmerge(p, spanOf(b))
	book.uncrate(p.job, b)
	if book.RulesVersion() >= 2 {
		p.job.record.Overturns++
		book.saveJob(p.job)
	}
}

// lose forgets values that are missing or damaged, and promises that will not be kept, so that their shards are run again.
func (book *valueBook) lose(j *Job, lost *schema.Lose) error {
	if !j.Open() {
		return ErrStale
	}
	for _, piece := range lost.Pieces {
		span := subtreeSpan(piece)
		if span.Validate(j.contract) != nil {
			continue
		}
		p := j.pageOf(span.Start)
		if s := j.subtreeOver(span); s != nil && sameObject(s.Object, piece.Object) {
			book.unmerge(p, span)
		}
		book.thaw(p)
		logged := piece.Object == nil && piece.Hash != nil
		switch isPage := logged && span == p.span && p.folded && j.subtreeOver(span) == nil; {
		case isPage && p.blockInPage() != nil && (!j.Running() || !bytes.Equal(p.hash[:], piece.Hash)):
			continue // a screened result may rest on it, or it has come since
		case isPage && p.blockInPage() != nil:
			p.outdate() // it was its block's only value
		case isPage && j.Running():
			p.outdate() // its blocks still have their values
			continue
		}
		b, _ := j.lookup(span)
		for i := range orUncut(b).Answers {
			answer := &b.Answers[i]
			switch {
			case logged && bytes.Equal(answer.GetHash(), piece.Hash) && !answer.Unlogged, sameObject(answer.Object, piece.Object):
				book.dropValue(j, b, answer)
			case !logged && answer.Promised && piece.Object == nil:
				answer.Promised = false
			default:
				continue
			}
			book.toReview = append(book.toReview, BlockRef{j, span})
		}
	}
	return nil
}

func sameObject(a, b *schema.Object) bool { return a != nil && b != nil && NameOf(a) == NameOf(b) }
