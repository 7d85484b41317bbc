package linear

import "os"

// relearnEvery is how many shards go by before the habit is learnt afresh. A page that it
// names is always there, so only a shard that goes without can show that it is not needed.
const relearnEvery = 64

var systemPageBytes = os.Getpagesize()

// A habit is the fenced pages that a kernel's shards tend to touch, which are then given at once as it grows.
//
// Otherwise a page that is first read gets the shared page of zeros, and replacing that at the first
// write interrupts every core that runs a shard. Go's kernels do so dozens of times as they start.
type habit struct {
	from    int    // the first byte that it knows about
	touched []byte // for each page, in its lowest bit
	shards  int
}

// observe looks at a shard's growth, just before that is given back.
func (h *habit) observe(memory []byte, from int) {
	switch h.shards++; h.shards % relearnEvery {
	case 0:
		h.touched = nil
	case 1:
		h.from, h.touched = from, resident(memory[from:min(len(memory), from+keepBytes)])
	}
}

// prepare gives the habit's pages to a memory that has just grown beyond from.
func (h *habit) prepare(memory []byte, from int) {
	isTouched := func(at int) bool {
		page := (at - h.from) / systemPageBytes
		return at < len(memory) && page < len(h.touched) && h.touched[page]&1 != 0
	}
	last := min(len(memory), h.from+len(h.touched)*systemPageBytes)
	for start := max(from, h.from); start < last; start += systemPageBytes {
		end := start
		for isTouched(end) {
			end += systemPageBytes
		}
		if end > start {
			populate(memory[start:end])
			start = end
		}
	}
}
