package sim

// A cellSet is some cells of a grid, as runs of neighbours.
type cellSet struct {
	runs  []run
	count int
	// buckets has, for each so many cells, the first run that ends beyond the first of them.
	buckets []int32
}

type run struct {
	first, end int32
	place      int32 // of its first cell, among the set's
	marked     bool
}

const (
	bucketBits = 6
	// mostCells is more than any grid has that fits a shard.
	mostCells = 1 << 28
)

// add takes cells in rising order.
func (s *cellSet) add(first, end int, marked bool) {
	if last := len(s.runs) - 1; last >= 0 && int(s.runs[last].end) == first && s.runs[last].marked == marked {
		s.runs[last].end = int32(end)
	} else {
		s.runs = append(s.runs, run{int32(first), int32(end), int32(s.count), marked})
	}
	for s.count += end - first; len(s.buckets)<<bucketBits < end; {
		s.buckets = append(s.buckets, int32(len(s.runs)-1))
	}
}

// find returns a cell's place among the set's, or -1.
func (s *cellSet) find(cell int) (place int, marked bool) {
	if bucket := cell >> bucketBits; bucket < len(s.buckets) {
		for i := int(s.buckets[bucket]); i < len(s.runs) && int(s.runs[i].first) <= cell; i++ {
			if r := &s.runs[i]; cell < int(r.end) {
				return int(r.place) + cell - int(r.first), r.marked
			}
		}
	}
	return -1, false
}

// pack has the number of runs, and then each one's gap from the last, and its length and mark.
func (s *cellSet) pack(p *packer) {
	var gaps, lengths tally
	end := 0
	for i := range p.count(len(s.runs)) {
		var r run
		if !p.reading {
			r = s.runs[i]
		}
		length := 2 * uint32(r.end-r.first-1)
		if r.marked {
			length++
		}
		first := end + int(p.number(uint32(int(r.first)-end), &gaps))
		length = p.number(length, &lengths)
		if end = first + 1 + int(length/2); end > mostCells {
			p.fail()
			return
		} else if p.reading {
			s.add(first, end, length%2 == 1)
		}
	}
}

// A bitmap has a bit for each cell up to its last.
type bitmap []uint64

func (b *bitmap) add(s *cellSet) {
	for _, r := range s.runs {
		for len(*b)*64 < int(r.end) {
			*b = append(*b, 0)
		}
		for cell := uint(r.first); cell < uint(r.end); cell = cell | 63 + 1 {
			(*b)[cell/64] |= (1<<min(uint(r.end)-cell, 64) - 1) << (cell % 64)
		}
	}
}

func (b bitmap) has(cell int) bool { return cell>>6 < len(b) && b[cell>>6]>>(cell&63)&1 != 0 }
