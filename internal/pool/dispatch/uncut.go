package dispatch

import (
	"cmp"
	"math/bits"

	"github.com/RaduBerinde/btreemap"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A gap is the shards from start up to end.
type gap struct{ start, end uint64 }

func wholeGap(span reduce.Block) gap { return gap{span.Start, span.End()} }

// uncut is the shards of a job that are in no block and no lease. A new leader
// may find a million gaps between the blocks, and an agent's lease in each.
type uncut struct {
	starts *btreemap.BTreeMap[uint64, uint64] // of the gaps, by their ends
	shards uint64
	// The job has jobShards, in pages of pageShards but for a few smaller ones at its end.
	jobShards, pageShards uint64
	// inRegion counts the uncut shards for each run of regionShards. A gap may span many pages, but only one region.
	inRegion     []uint64
	regionShards uint64
	// Cutting goes on from skipTo, while there are any from there on.
	skipTo uint64
}

func newUncut(shards, pageShards uint64) uncut {
	const degree = 32
	pages := (shards-1)/pageShards + 1
	regions := max(1, min(shards/minRegionShards, maxRegions))
	if regions == 1 && shards >= smallRegionShards {
		regions = min(max(shards/smallRegionShards, fewestRegions), mostSmallRegions)
	}
	regionShards := ((pages-1)/regions + 1) * pageShards
	return uncut{
		starts:   btreemap.New[uint64, uint64](degree, cmp.Compare),
		inRegion: make([]uint64, (shards-1)/regionShards+1), regionShards: regionShards,
		jobShards: shards, pageShards: pageShards,
	}
}

func (u *uncut) regionOf(shard uint64) int { return int(shard / u.regionShards) }

// pageOf returns the shards of the page that holds one. Unlike the ledger, it makes no page for that.
func (u *uncut) pageOf(shard uint64) gap {
	// A page at the end is as large as the highest bit in which its shards differ from the job's length.
	size := min(u.pageShards, uint64(1)<<(bits.Len64(shard^u.jobShards)-1))
	start := shard &^ (size - 1)
	return gap{start, start + size}
}

func (u *uncut) add(g gap) {
	for g.start < g.end {
		region := u.regionOf(g.start)
		end := min(g.end, uint64(region+1)*u.regionShards)
		u.starts.ReplaceOrInsert(end, g.start)
		u.shards += end - g.start
		u.inRegion[region] += end - g.start
		g.start = end
	}
}

// wholeGapFrom returns the first gap that ends after a shard.
func (u *uncut) wholeGapFrom(shard uint64) (_ gap, found bool) {
	if end, start, _ := u.starts.Min(); end > shard { // as it nearly always does
		return gap{start, end}, true
	}
	for end, start := range u.starts.Ascend(btreemap.GT(shard), btreemap.Max[uint64]()) {
		return gap{start, end}, true
	}
	return gap{}, false
}

// from returns the first part of that gap which is within one page, and ends after the shard. No block may span two pages.
func (u *uncut) from(shard uint64) (_ gap, found bool) {
	g, found := u.wholeGapFrom(shard)
	if !found {
		return g, false
	}
	page := u.pageOf(max(shard, g.start))
	return gap{max(g.start, page.start), min(g.end, page.end)}, true
}

// next returns the shard that is next in order. There must be one.
func (u *uncut) next() uint64 {
	g, found := u.from(u.skipTo)
	if !found {
		u.skipTo = 0
		g, _ = u.from(0)
	}
	return g.start
}

// cut removes and returns the next block from a shard on, of at most a level. There must be one.
func (u *uncut) cut(shard uint64, maxLevel uint8) reduce.Block {
	g, _ := u.from(shard)
	span := reduce.Largest(g.start, g.end, maxLevel)
	u.remove(span)
	return span
}

// has reports whether all of span is uncut.
func (u *uncut) has(span reduce.Block) bool {
	for next := span.Start; next < span.End(); {
		g, found := u.from(next)
		if !found || g.start > next {
			return false
		}
		next = g.end
	}
	return true
}

// remove takes out whatever part of span is uncut.
func (u *uncut) remove(span reduce.Block) {
	for next := span.Start; next < span.End(); {
		g, found := u.wholeGapFrom(next)
		if !found || g.start >= span.End() {
			return
		}
		next = g.end
		if g.end <= span.End() { // or else what is left of it takes its place
			u.starts.Delete(g.end)
		}
		u.shards -= g.end - g.start
		u.inRegion[u.regionOf(g.start)] -= g.end - g.start
		u.add(gap{g.start, span.Start})
		u.add(gap{span.End(), g.end})
	}
}
