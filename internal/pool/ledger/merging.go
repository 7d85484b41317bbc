package ledger

import (
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// Each merge writes one more value, so it waits for worthPieces of them or worthBytes, unless room is short.
	worthPieces = 16
	worthBytes  = 16 << 20
	// A merge is one goroutine's work, so it stops growing at mostPieces or mostBytes.
	mostPieces = 1024
	mostBytes  = 32 << 20
)

// Overturns returns the count that a [schema.Merges] must carry.
func (j *Job) Overturns() uint64 { return j.record.Overturns }

// MergePlans returns up to limit merges that are due in a running job, lowest first.
// If eager, any two siblings are worth merging.
//
// No merge is larger than a kept subtree of the shortest job that it could belong
// to: one that ends where the merge does, or where the settled first shards do. So
// the job can always be cut short to those shards, and still be exported.
func (book *valueBook) MergePlans(j *Job, limit int, eager bool) []Plan {
	if !j.Running() || book.mendsABuriedJob(j) {
		return nil
	}
	var plans []Plan
	m := merger{job: j, prefix: j.SettledPrefix(), eager: eager}
	values := book.finderOf(j)
	for _, p := range j.pages {
		if p.settled == 0 || p.folded && (!eager || j.subtreeOver(p.span) != nil) {
			continue
		}
		m.page, m.pieces, m.groups = p, nil, m.groups[:0]
		for piece := range p.pieces(p.span, values, settledOnValue) {
			m.add(piece)
		}
		for _, g := range m.groups {
			if m.worthMerging(g) {
				plans = append(plans, Plan{Span: g.span, Pieces: m.pieces[g.first:][:g.count]})
			}
		}
		if len(plans) >= limit {
			return plans[:limit]
		}
	}
	return plans
}

// MergeLevel returns the level of the largest subtree around a span that may be merged, whatever else is settled.
func (j *Job) MergeLevel(span reduce.Block) uint8 {
	return min(j.KeptLevel(span.End()), j.pageOf(span.Start).span.Level)
}

// A merger groups a page's pieces into the largest subtrees that they fill.
type merger struct {
	job    *Job
	page   *page
	prefix uint64
	eager  bool
	pieces []Piece
	groups []group
}

type group struct {
	span         reduce.Block
	first, count int // in pieces
	bytes        uint64
}

func (m *merger) add(piece Piece) {
	g := group{span: piece.Span, first: len(m.pieces), count: 1, bytes: piece.Object.GetSize()}
	m.pieces = append(m.pieces, piece)
	for last := len(m.groups) - 1; last >= 0 && m.mayJoin(m.groups[last], g); last-- {
		left := m.groups[last]
		left.span.Level++
		g, m.groups = group{left.span, left.first, left.count + g.count, left.bytes + g.bytes}, m.groups[:last]
	}
	m.groups = append(m.groups, g)
}

func (m *merger) mayJoin(left, right group) bool {
	if !left.span.IsLeftOf(right.span) {
		return false
	}
	tooMuch := left.count+right.count > mostPieces || left.bytes+right.bytes > mostBytes
	if tooMuch && (m.worthMerging(left) || m.worthMerging(right)) {
		return false
	}
	return left.span.Level < m.job.KeptLevel(max(right.span.End(), m.prefix))
}

func (m *merger) worthMerging(g group) bool {
	return g.span == m.page.span && !m.page.folded || g.count >= worthPieces || g.count > 1 && (m.eager || g.bytes >= worthBytes)
}

// SettledPrefix returns how many of an open job's first shards are all settled on values.
func (j *Job) SettledPrefix() uint64 { return j.prefix(settledOnValue) }

func settledOnValue(b *block) bool { return b.Settled && hasValue(b) }

// DecidedPrefix returns how many of them are in blocks that a value has won, stored or not.
func (j *Job) DecidedPrefix() uint64 { return j.prefix(hasValue) }

func (j *Job) prefix(done func(*block) bool) uint64 {
	var end uint64
	for _, p := range j.pages {
		end = p.span.End()
		if p.settled < p.span.Size() || p.valued < p.span.Size() {
			end = p.doneTo(p.span, done)
		}
		if end < p.span.End() {
			break
		}
	}
	return max(end, j.record.InheritedShards) // whose pages may not be made
}

// DecidedTo returns where the blocks end that values have won, and that follow each other from the start of a span within one page.
func (j *Job) DecidedTo(span reduce.Block) uint64 { return j.pageOf(span.Start).doneTo(span, hasValue) }

// doneTo returns where the blocks end that are done, and follow each other from the start of a span.
func (p *page) doneTo(span reduce.Block, done func(*block) bool) uint64 {
	next := span.Start
	for _, b := range p.blocksIn(span) {
		if b.Start != next || !done(b) {
			break
		}
		next = spanOf(b).End()
	}
	return next
}

// mayBeShown is also true of a block that had a quorum until one of its voters was caught on another. Such a block is
// almost always right, and is checked again before the seal. Without it, each catch would set provisional outputs back to nothing.
func (j *Job) mayBeShown(b *block) bool {
	return hasValue(b) && (b.Settled || b.Accepted && j.stored(b, int(b.Winner)-1))
}

// FirstPieces returns the values of as many of a job's first shards as are all done.
func (book *valueBook) FirstPieces(j *Job) []Piece {
	pieces := j.KeptPieces()
	if j.Result() != nil || !j.Open() || book.mendsABuriedJob(j) {
		return pieces
	}
	values := book.finderOf(j)
	for p := range j.usedPages(len(pieces)) {
		if p.folded {
			pieces = append(pieces, j.keptPiece(p.number, p.span))
			continue
		}
		next := p.span.Start
		for piece := range p.pieces(p.span, values, j.mayBeShown) {
			if piece.Span.Start != next {
				return pieces
			}
			pieces, next = append(pieces, piece), piece.Span.End()
		}
		if next < p.span.End() {
			break
		}
	}
	return pieces
}
