package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A blockList has some of a page's blocks in order. Their spans are beside them, so that a search follows no pointers.
type blockList struct {
	blocks []*block
	spans  []packedSpan
}

func listOf(blocks []*block) blockList {
	spans := make([]packedSpan, len(blocks))
	for i, b := range blocks {
		spans[i] = pack(spanOf(b))
	}
	return blockList{blocks, spans}
}

// search returns the block that is span, or else where it would go, and whether it can go there without overlapping another.
func (l blockList) search(page, span reduce.Block) (b *block, at int, free bool) {
	spans := l.spans
	from, to := l.likelyPlaces(page, span)
	if from == to || pack(span) < spans[from] || pack(span) > spans[to-1] {
		from, to = 0, len(spans)
	}
	at, found := slices.BinarySearch(spans[from:to], pack(span))
	at += from
	if found {
		return l.blocks[at], at, false
	}
	clearBefore := at == 0 || spans[at-1].unpack().End() <= span.Start
	clearAfter := at == len(spans) || span.End() <= spans[at].unpack().Start
	return nil, at, clearBefore && clearAfter
}

// likelyPlaces returns about where a span would lie, if the blocks were spread evenly over their page.
func (l blockList) likelyPlaces(page, span reduce.Block) (from, to int) {
	const margin = 16
	count := len(l.spans)
	at := int(float64(span.Start-page.Start) / float64(page.Size()) * float64(count))
	return min(max(at-margin, 0), count), min(at+margin, count)
}

func (l *blockList) insert(at int, b *block) {
	l.blocks, l.spans = slices.Insert(l.blocks, at, b), slices.Insert(l.spans, at, pack(spanOf(b)))
}

// join returns the blocks of both lists. It changes neither.
func (l blockList) join(few blockList) blockList {
	if len(few.spans) == 0 {
		return l
	}
	count := len(l.spans) + len(few.spans)
	both := blockList{make([]*block, 0, count), make([]packedSpan, 0, count)}
	for i, span := range few.spans {
		before, _ := slices.BinarySearch(l.spans, span)
		both.blocks = append(append(both.blocks, l.blocks[:before]...), few.blocks[i])
		both.spans = append(append(both.spans, l.spans[:before]...), span)
		l = blockList{l.blocks[before:], l.spans[before:]}
	}
	return blockList{append(both.blocks, l.blocks...), append(both.spans, l.spans...)}
}

// A packedSpan is a span's start above its level, and so sorts by start.
type packedSpan uint64

func pack(span reduce.Block) packedSpan { return packedSpan(span.Start<<8 | uint64(span.Level)) }

func (s packedSpan) unpack() reduce.Block {
	return reduce.Block{Start: uint64(s >> 8), Level: uint8(s)}
}

// within returns the blocks that start in a span.
func (l blockList) within(span reduce.Block) blockList {
	from, _ := slices.BinarySearch(l.spans, pack(reduce.Block{Start: span.Start}))
	to, _ := slices.BinarySearch(l.spans, pack(reduce.Block{Start: span.End()}))
	return blockList{l.blocks[from:to], l.spans[from:to]}
}
