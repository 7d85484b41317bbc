package hydro

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// A steady flood that has just topped a bank may take days to fill the land behind it, long after its river has settled.
// Every step of those days moves the whole river. So while the water rises as it did before, the flood skips ahead: each
// cell gains what it would have at that rate. The steps that follow put right what is left. See journal/flood-waits.md.
const (
	// A skip stands for at most mostSkipped times settlingSeconds, and adds at most mostSkippedRise metres to a cell.
	mostSkipped, mostSkippedRise = 6, 0.05
	// steadyShare is the least of the rise that must have been there in the stretch before too.
	steadyShare = 0.8
)

// creep follows a flood from one stretch of settlingSeconds to the next.
type creep struct {
	water, rise []float32 // at the start of the last stretch, and in the one before
	balance     Balance   // likewise at that start
	stretches   int       // since the last skip
}

// maySkip is false with a breach or a culvert, which keep their own accounts.
func (r *River) maySkip() bool { return r.Steady && len(r.Breaches)+len(r.Culverts) == 0 }

// skip is called before each stretch. It leaves two of them before the most seconds.
func (f *Flood) skip(c *creep, most float64) {
	s := f.solver
	if c.water == nil {
		c.water, c.rise = make([]float32, len(s.water)), make([]float32, len(s.water))
	}
	stretches := min(mostSkipped, math.Floor((most-f.Seconds)/settlingSeconds)-2)
	if c.stretches >= 2 && stretches >= 1 && f.skipBy(c, float32(stretches)) {
		c.stretches = 0
	}
	for _, block := range s.reached.list() {
		for at := int(block); at < int(block)+vec.Lanes; at++ {
			c.water[at], c.rise[at] = s.water[at], s.water[at]-c.water[at]
		}
	}
	c.balance = f.Balance
	c.stretches++
}

// skipBy reports whether the water has risen steadily enough.
func (f *Flood) skipBy(c *creep, stretches float32) bool {
	s, blocks := f.solver, f.solver.reached.list()
	steadyRise := func(at int) float32 { return positive(min(c.rise[at], s.water[at]-c.water[at])) }
	var risen, steady, added float64
	for _, block := range blocks {
		for at := int(block); at < int(block)+vec.Lanes; at++ {
			risen, steady = risen+float64(positive(s.water[at]-c.water[at])), steady+float64(steadyRise(at))
		}
	}
	if !(steady > steadyShare*risen) {
		return false
	}
	for _, block := range blocks {
		for at := int(block); at < int(block)+vec.Lanes; at++ {
			before := s.water[at]
			s.water[at] += min(float32(stretches*steadyRise(at)), mostSkippedRise)
			added += float64(s.water[at] - before)
		}
	}
	if s.terrain.Subgrid.Size > 0 {
		s.findDepths(blocks)
	}
	// The time that has passed is that in which so much water would have come.
	passed := added / risen
	entered := float64(passed * (f.Entered - c.balance.Entered))
	f.Entered, f.Exited = f.Entered+entered, f.Exited+entered-float64(added*f.edges.area)
	f.Seconds += float64(passed * settlingSeconds)
	for every := f.river.Watch.Seconds; every > 0 && float64(len(f.History))*every < f.Seconds; {
		f.watch(float64(len(f.History)) * every)
	}
	return true
}
