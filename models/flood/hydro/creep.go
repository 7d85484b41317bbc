package hydro

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// A steady flood that has just topped a bank may take days to fill the land behind it, long after its river has settled.
// Every step of those days moves the whole river. So while level water rises as it did before, the flood skips ahead: each
// pool rises as a whole by what it would have. See journal/flood-waits.md.
//
// No rise tells where a pool will stop. One that is lifted too high spills into hollows that should stay dry, and those never
// drain. But water that is still rising is below its last level. So a skip stands only if its pools go on rising, and is else undone.
//
// Water outside those pools runs ahead of the clock or behind it. A flood that settles forgets that, and one that is cut
// would not. So that one is solved again from before its first skip, and has the bits of a flood that never skipped.
const (
	// A skip stands for at most mostSkipped stretches of settlingSeconds, and raises no pool by over mostSkippedRise metres.
	mostSkipped, mostSkippedRise = 14, 0.05
	// levelSlope is the most that a pool's surface has.
	levelSlope = 1e-4
	// A pool's rise is steady if it has changed by under mostFade since the stretch before.
	// Such pools must have taken pooledShare of the water that the flood has stored. Any other water is left behind, so
	// these keep a flood that is cut short within a few hours of its true rise.
	mostFade, pooledShare = 0.05, 0.98
	// A skip is on trial for two stretches, since in the first its pools spread over their shores. In the second, each
	// that it lifted by over harmlessLift metres must rise by keptRise of what it did before, and end no lower than it was lifted.
	trialStretches, harmlessLift, keptRise = 2, 0.001, 0.1
)

// creep follows a flood from one stretch to the next.
type creep struct {
	depth, rise []float32 // at the start of the last stretch, and in the one before
	balance     Balance   // likewise at that start
	stretches   int       // since the last skip
	undone      int       // how often the next skip is halved

	first *snapshot // from before the first skip that stood

	// While a skip is on trial, these are the flood as it was, and the pools that were lifted.
	unskipped *snapshot
	lifted    []pool
	room      []float32 // for each snapshot in turn
}

// A pool is some places whose water is one level body, and their mean rises in the last stretch and the one before.
type pool struct {
	places       []int32
	rise, before float64
}

// maySkip is false with a breach or a culvert, which keep their own accounts.
func (r *River) maySkip() bool { return r.Steady && len(r.Breaches)+len(r.Culverts) == 0 }

// skip is called before each stretch. It leaves two of them before the most seconds.
func (f *Flood) skip(c *creep, most float64) {
	s := f.solver
	if c.depth == nil {
		c.depth, c.rise = make([]float32, len(s.depth)), make([]float32, len(s.depth))
	}
	left := math.Floor((most-f.Seconds)/settlingSeconds) - trialStretches
	if c.stretches >= trialStretches && left >= 1 && f.skipAtMost(c, left) {
		c.stretches = 0
	}
	for _, block := range s.reached.list() {
		for at := int(block); at < int(block)+vec.Lanes; at++ {
			c.depth[at], c.rise[at] = s.depth[at], s.depth[at]-c.depth[at]
		}
	}
	c.balance = f.Balance
	if c.stretches++; c.stretches%mostSkipped == 0 { // or skips that were halved to nothing would never be tried again
		c.undone = max(c.undone-1, 0)
	}
}

// judgeSkip is called after each stretch. It ends a trial that is due.
func (f *Flood) judgeSkip(c *creep) {
	if c.unskipped == nil || c.stretches < trialStretches {
		return
	}
	if slices.ContainsFunc(c.lifted, func(p pool) bool { return c.hasStopped(f.solver, p) }) {
		f.goBack(c.unskipped)
		c.stretches, c.undone = 0, c.undone+1
	} else if c.undone = max(c.undone-1, 0); c.first == nil {
		c.first, c.room = c.unskipped, nil
	}
	c.unskipped, c.lifted = nil, nil
}

// goBack forgets all since a snapshot, but for the work.
func (f *Flood) goBack(to *snapshot) {
	undone, shared := f.UndoneSteps+f.Steps-to.flood.Steps, f.SharedSteps
	*f = *to.resume(f.river)
	f.UndoneSteps, f.SharedSteps = undone, shared
}

// hasStopped is for a pool at the end of its trial. One that was too high may have fallen so quickly that it is now swinging back.
func (c *creep) hasStopped(s *solver, p pool) bool {
	var first, second float64
	for _, at := range p.places {
		first, second = first+float64(c.rise[at]), second+float64(s.depth[at]-c.depth[at])
	}
	return first+second < 0 || second < keptRise*p.rise*float64(len(p.places))
}

// skipAtMost takes the stretches that are left, and reports whether the water has risen steadily enough.
func (f *Flood) skipAtMost(c *creep, left float64) bool {
	s, pools := f.solver, f.solver.risingPools(c)
	var pooled, largest, itsRise float64
	for _, p := range pools {
		gained := 0.0
		for _, at := range p.places {
			gained += float64(s.waterAt(int(at), s.depth[at]) - s.waterAt(int(at), c.depth[at]))
		}
		if pooled += gained; gained > largest {
			largest, itsRise = gained, p.rise
		}
	}
	entered := f.Entered - c.balance.Entered
	stored := (entered - (f.Exited - c.balance.Exited)) / f.edges.area
	stretches := math.Floor(math.Ldexp(min(left, mostSkipped, mostSkippedRise/itsRise), -c.undone))
	length := f.snapshotLength()
	if largest == 0 || pooled < pooledShare*stored || stretches < 1 || 2*4*uint64(length) > s.terrain.SnapshotBytes() {
		return false
	}
	c.room = slices.Grow(c.room[:0], length)[:length]
	c.unskipped = f.snapshot(c.room)
	added := 0.0
	for _, p := range pools {
		lift := p.riseIn(int(stretches))
		if added += s.raise(p.places, float32(lift)); lift > harmlessLift {
			c.lifted = append(c.lifted, p)
		}
	}
	stretches = min(left, added/max(stored, pooled)) // in which so much water comes
	f.Seconds += float64(stretches * settlingSeconds)
	for every := f.river.Watch.Seconds; every > 0 && float64(len(f.History))*every < f.Seconds; {
		f.watch(float64(len(f.History)) * every)
	}
	entered = float64(stretches * entered)
	f.Entered, f.Exited = f.Entered+entered, f.Exited+entered-float64(added*f.edges.area)
	return true
}

// riseIn returns that of some more stretches. One that has slowed goes on slowing, as when a pool comes up to its river.
func (p pool) riseIn(stretches int) (metres float64) {
	for rise := p.rise; stretches > 0; stretches-- {
		rise = max(rise-max(p.before-p.rise, 0), 0)
		metres += rise
	}
	return min(metres, mostSkippedRise)
}

// raise returns the water that it adds, in metres over one cell.
func (s *solver) raise(places []int32, metres float32) (added float64) {
	for _, at := range places {
		before, depth := s.water[at], s.depth[at]+metres
		s.depth[at], s.before[at], s.water[at] = depth, s.before[at]+metres, s.waterAt(int(at), depth)
		added += float64(s.water[at] - before)
	}
	return added
}

// risingPools returns those that have risen steadily. Waves within one cancel in its mean.
func (s *solver) risingPools(c *creep) (pools []pool) {
	found := make([]bool, len(s.depth))
	for _, block := range s.reached.list() {
		for first := block; first < block+vec.Lanes; first++ {
			if found[first] || s.depth[first] <= s.dry {
				continue
			}
			p := pool{places: s.levelWith(first, found)}
			for _, at := range p.places {
				p.rise, p.before = p.rise+float64(s.depth[at]-c.depth[at]), p.before+float64(c.rise[at])
			}
			if math.Abs(p.rise-p.before) < mostFade*p.before {
				p.rise, p.before = p.rise/float64(len(p.places)), p.before/float64(len(p.places))
				pools = append(pools, p)
			}
		}
	}
	return pools
}

// levelWith returns a place and all that level water joins to it, and marks them as found.
func (s *solver) levelWith(first int32, found []bool) []int32 {
	places, most := []int32{first}, float32(levelSlope*s.terrain.CellSize)
	found[first] = true
	for i := 0; i < len(places); i++ {
		at := int(places[i])
		for axis, ahead := range [...]int{1, s.stride} {
			for _, other := range [...]int{at + ahead, at - ahead} {
				near := min(at, other)
				face := s.faces[(near/vec.Lanes*2+axis)*faceLength+near%vec.Lanes:]
				overNear, overFar := s.depth[near]-face[nearSill], s.depth[near+ahead]-face[farSill]
				if !found[other] && min(overNear, overFar) > 0 && max(overNear-overFar, overFar-overNear) < most {
					found[other], places = true, append(places, int32(other))
				}
			}
		}
	}
	return places
}
