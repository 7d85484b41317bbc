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
	// Each region is a run of pagesPerRegion pages, and is cut in order.
	regions        []uncutRegion
	pagesPerRegion int
	// No region before first has a shard to cut now. Cutting starts again from the beginning at rewindAt.
	first    int
	rewindAt float64
}

type uncutRegion struct {
	shards uint64
	page   int // where cutting goes on
}

func findUncut(j *ledger.Job) uncut {
	u := uncut{job: j, gaps: make([][]gap, j.Pages())}
	regions := int(max(1, min(j.Contract().Shards/minRegionShards, maxRegions)))
	u.pagesPerRegion = (j.Pages() + regions - 1) / regions
	u.regions = make([]uncutRegion, (j.Pages()+u.pagesPerRegion-1)/u.pagesPerRegion)
	u.startOver()
	for number := range j.Pages() {
		p := j.Page(number)
		if p.Settled() {
			continue
		}
		next := p.Span().Start
		for span := range p.Spans() {
			u.add(p.Number(), gap{next, span.Start})
			next = span.End()
		}
		u.add(p.Number(), gap{next, p.Span().End()})
	}
	return u
}

func (u *uncut) add(page int, g gap) {
	if g.start < g.end {
		at, _ := slices.BinarySearchFunc(u.gaps[page], g.start, compareGapStart)
		u.gaps[page] = slices.Insert(u.gaps[page], at, g)
		u.count(page, g.end-g.start)
	}
}

func compareGapStart(g gap, start uint64) int { return cmp.Compare(g.start, start) }

// count adds to the shards of a page. It may wrap around, to take some away.
func (u *uncut) count(page int, shards uint64) {
	u.shards += shards
	u.regions[page/u.pagesPerRegion].shards += shards
}

func (u *uncut) regionOf(shard uint64) int { return u.job.PageOf(shard).Number() / u.pagesPerRegion }

// skipHoles puts off the gaps in pages that have blocks. After a change of leader they may
// be leased to agents that have yet to reconnect.
func (u *uncut) skipHoles(until float64) {
	u.rewindAt = until
	for i := range u.regions {
		r := &u.regions[i]
		r.page = min((i+1)*u.pagesPerRegion, len(u.gaps))
		for r.page > i*u.pagesPerRegion && slices.Equal(u.gaps[r.page-1], []gap{wholeGap(u.job.Page(r.page - 1).Span())}) {
			r.page--
		}
	}
}

func (u *uncut) skipsHoles() bool { return u.rewindAt != 0 }

func wholeGap(span reduce.Block) gap { return gap{span.Start, span.End()} }

func (u *uncut) rewind() {
	if u.skipsHoles() {
		u.startOver()
	}
}

func (u *uncut) startOver() {
	u.first, u.rewindAt = 0, 0
	for i := range u.regions {
		u.regions[i].page = i * u.pagesPerRegion
	}
}

// seek moves a region on to its next page with a gap, and reports whether it has one.
func (u *uncut) seek(region int) bool {
	r, end := &u.regions[region], min((region+1)*u.pagesPerRegion, len(u.gaps))
	for r.page < end && len(u.gaps[r.page]) == 0 {
		r.page++
	}
	return r.page < end
}

// next returns the shard that is next in order. There must be one.
func (u *uncut) next() uint64 {
	for !u.seek(u.first) {
		u.first++
		if u.first == len(u.regions) {
			u.startOver()
		}
	}
	return u.gaps[u.regions[u.first].page][0].start
}

// cut removes and returns a region's next block of at most a level. There must be one.
func (u *uncut) cut(region int, maxLevel uint8) reduce.Block {
	u.seek(region)
	page := u.regions[region].page
	first := &u.gaps[page][0]
	span := reduce.Largest(first.start, first.end, maxLevel)
	u.count(page, -span.Size())
	if span.End() < first.end {
		first.start = span.End()
	} else {
		u.gaps[page] = u.gaps[page][1:]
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
	u.count(page, -u.overlap(page, span))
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
	region := page / u.pagesPerRegion
	u.first, u.regions[region].page = min(u.first, region), min(u.regions[region].page, page)
}
