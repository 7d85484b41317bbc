package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A gap is the shards from start up to end.
type gap struct{ start, end uint64 }

// uncut is the shards of a job that are in no block and no lease. It is kept by
// page, so that no change moves more than a page's gaps.
type uncut struct {
	job    *ledger.Job
	gaps   [][]gap
	shards uint64
	// Cutting goes on from this page. It starts again from the first at rewindAt.
	page     int
	rewindAt float64
}

func findUncut(j *ledger.Job) uncut {
	u := uncut{job: j, gaps: make([][]gap, j.Pages())}
	for number := range j.Pages() {
		p := j.Page(number)
		if p.Settled() {
			continue
		}
		next := p.Span().Start
		for b := range p.Blocks() {
			u.add(p.Number(), gap{next, b.Span().Start})
			next = b.Span().End()
		}
		u.add(p.Number(), gap{next, p.Span().End()})
	}
	return u
}

func (u *uncut) add(page int, g gap) {
	if g.start < g.end {
		at, _ := slices.BinarySearchFunc(u.gaps[page], g.start, compareGapStart)
		u.gaps[page] = slices.Insert(u.gaps[page], at, g)
		u.shards += g.end - g.start
	}
}

func compareGapStart(g gap, start uint64) int { return cmp.Compare(g.start, start) }

// skipHoles puts off the gaps between blocks. After a change of leader they may
// be leased to agents that have yet to reconnect.
func (u *uncut) skipHoles(until float64) {
	u.page, u.rewindAt = len(u.gaps), until
	for u.page > 0 && slices.Equal(u.gaps[u.page-1], []gap{wholeGap(u.job.Page(u.page - 1).Span())}) {
		u.page--
	}
}

func wholeGap(span reduce.Block) gap { return gap{span.Start, span.End()} }

func (u *uncut) rewind() {
	if u.rewindAt != 0 {
		u.page, u.rewindAt = 0, 0
	}
}

// next returns the shard that the next cut starts at. There must be one.
func (u *uncut) next() uint64 {
	for u.page == len(u.gaps) || len(u.gaps[u.page]) == 0 {
		u.page = (u.page + 1) % (len(u.gaps) + 1)
	}
	return u.gaps[u.page][0].start
}

// cut removes and returns the next block of at most a level. There must be one.
func (u *uncut) cut(now float64, maxLevel uint8) reduce.Block {
	if now >= u.rewindAt {
		u.rewind()
	}
	start := u.next()
	span := reduce.Largest(start, u.gaps[u.page][0].end, maxLevel)
	u.shards -= span.Size()
	if first := &u.gaps[u.page][0]; span.End() < first.end {
		first.start = span.End()
	} else {
		u.gaps[u.page] = u.gaps[u.page][1:]
	}
	return span
}

// claim removes span if all of it is uncut, and reports whether it was.
func (u *uncut) claim(span reduce.Block) bool {
	page := u.job.PageOf(span.Start).Number()
	if u.overlap(page, span) < span.Size() {
		return false
	}
	u.remove(page, span)
	return true
}

func (u *uncut) overlap(page int, span reduce.Block) (shards uint64) {
	for _, g := range u.gaps[page] {
		if start, end := max(g.start, span.Start), min(g.end, span.End()); start < end {
			shards += end - start
		}
	}
	return shards
}

// remove takes out whatever part of span is uncut.
func (u *uncut) remove(page int, span reduce.Block) {
	u.shards -= u.overlap(page, span)
	var kept []gap
	for _, g := range u.gaps[page] {
		if g.start < span.Start {
			kept = append(kept, gap{g.start, min(g.end, span.Start)})
		}
		if g.end > span.End() {
			kept = append(kept, gap{max(g.start, span.End()), g.end})
		}
	}
	u.gaps[page] = kept
}

// putBack returns a span that was cut, and will not be run as it is.
func (u *uncut) putBack(span reduce.Block) {
	page := u.job.PageOf(span.Start).Number()
	u.add(page, wholeGap(span))
	u.page = min(u.page, page)
}
