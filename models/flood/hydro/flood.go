package hydro

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	// A steady flood has settled once the water that it holds changes by less than
	// this share of its inflow, over settlingSeconds.
	settledShare    = 0.01
	settlingSeconds = 900
	// A polder may be filling with a far smaller share of a large river. So no part of the
	// land may be rising by more than this either, in metres an hour.
	settledRise = 0.005
	// A steady flood feeds even so slow a rise for days, so it goes on until all of its hours would add under 2 cm.
	creepingRise = 0.0002
	// SettlingHours is how long a flood is given to settle, unless its study says.
	SettlingHours = 96
	// leastRunOn is the seconds that a flood is given beyond its end, however late that is.
	leastRunOn = 12 * 3600

	// After so many seconds, a steady flood's waves may be slowed to this share of those in its deepest
	// water. Until then, its first wave may be running up a bank. See journal/flood-slow-waves.md.
	firstWaves, slowedWaves = 7200, 0.4

	// runaway is a speed that only an instability gives. Its steps would be too short ever to end.
	runaway = 2000
)

// Balance accounts for a flood's water, in cubic metres.
type Balance struct {
	Seconds float64
	// Entered is from inflows, rain and the sea, with what was there at the start.
	Entered, Exited, Stored float64
	// Filling is the share of a steady flood's inflow that was still going into storage at the end.
	// For any other flood, it is the share by which its highest water was still growing in an hour.
	Filling float64
	// Rising is how fast the water was still rising where it did so most, in metres an hour, and RisingAt is a cell there.
	Rising   float64
	RisingAt int
	// Opening is the most metres that a breach had yet to deepen, under water that it still held back.
	Opening float64
}

// Lost returns the water that is not accounted for, as a share of what entered.
func (b Balance) Lost() float64 { return (b.Entered - b.Exited - b.Stored) / max(b.Entered, 1) }

// Settled reports whether a steady flood had stopped changing, or another had passed its peak.
func (b Balance) Settled() bool { return b.Unrest() <= 1 }

// Unrest returns how many times faster a flood was still changing than one that has just settled.
// What a breach has yet to deepen counts as an hour's rise.
func (b Balance) Unrest() float64 {
	return max(math.Abs(b.Filling)/settledShare, max(b.Rising, b.Opening)/settledRise)
}

// Flood is one run of a River.
type Flood struct {
	Balance
	Steps int
	// SharedSteps is how many of those it took over from another of its [Variants].
	SharedSteps int
	Record
	Breaches []Failure
	Culverts []Passage

	river   *River
	size    float64
	atStart float64 // cubic metres
	solver  *solver
	highest []float32 // for each place; the depths themselves in a steady flood
	edges   edges
	pace    pace
	land    float64 // the area that rain falls on, once some is about to
	planned float64 // the latest time that any survey has looked ahead to
	bands   []band
	bores   bores

	structures structures
}

// Depth returns the water in a cell: at the end of a steady flood, or else at its highest.
func (f *Flood) Depth(cell int) float64 { return float64(positive(f.highest[f.solver.place(cell)])) }

// Wet yields each cell that has any Depth, in order, and that depth. It costs what is wet, and not what the grid holds.
func (f *Flood) Wet(yield func(cell int, depth float64) bool) {
	s := f.solver
	for _, block := range s.reached.list() {
		first := (int(block)/s.stride-margin)*s.terrain.Columns + int(block)%s.stride
		for lane, depth := range f.highest[block:][:vec.Lanes] {
			if depth > 0 && !yield(first+lane, float64(depth)) {
				return
			}
		}
	}
}

// Flood runs the flood of one size, which scales the river's series.
func (r *River) Flood(size float64) *Flood {
	f := r.withSeaAt(size).start(size)
	f.finish()
	return f
}

// start returns a flood before its first step. The river is the flood's own, and has its sea.
func (r *River) start(size float64) *Flood {
	s := newSolver(r.Terrain, r.Settings)
	f := &Flood{river: r, size: size, solver: s, highest: s.depth, edges: newEdges(r, s, size), pace: pace{front: 1}}
	if !r.Steady {
		f.highest = make([]float32, len(s.depth))
	}
	if r.Watch.Seconds > 0 {
		f.fastest = make([]float32, len(s.depth))
	}
	f.buildStructures()
	f.fillFromSea()
	f.atStart = f.volume()
	f.Entered = f.atStart
	return f
}

// lastStretch returns the time from which a flood is watched to see whether it has settled.
func (r *River) lastStretch() float64 { return max(r.Seconds-settlingSeconds, 0.9*r.Seconds) }

// runPast goes on to the first whole survey after a time, or to the last stretch. Stopping there changes no step.
func (f *Flood) runPast(seconds float64) {
	for end := f.river.lastStretch(); f.Seconds < min(seconds, end); {
		f.advance(end)
	}
}

func (f *Flood) finish() {
	r := f.river
	f.runPast(r.Seconds)
	f.runUntil(r.Seconds)
	f.settle(r.MostSeconds)
	if r.Steady {
		f.keepFastest(f.solver.reached.list())
	}
	f.Stored = f.volume()
}

// RunOn goes on with a flood that ended before it had settled, to show how much deeper its water would have come.
// All else that is wanted of the flood must be read first.
func (f *Flood) RunOn() { f.settle(SettlingEnd(f.Seconds)) }

// SettlingEnd returns the time by which a flood that has run for some seconds should have settled.
func SettlingEnd(seconds float64) float64 { return max(SettlingHours*3600, seconds+leastRunOn) }

// settle goes on with no more rain.
func (f *Flood) settle(most float64) {
	f.river.Rain = nil
	for (!f.Settled() || f.creeps()) && f.Seconds < most {
		f.runUntil(min(f.Seconds+settlingSeconds, most))
	}
}

func (f *Flood) creeps() bool { return f.river.Steady && f.Rising > creepingRise }

func (f *Flood) volume() (cubicMetres float64) {
	for _, block := range f.solver.reached.list() {
		for _, water := range f.solver.water[block:][:vec.Lanes] {
			cubicMetres += float64(water) * f.edges.area
		}
	}
	return cubicMetres
}

// highestVolume returns the water that there would be if every cell were at its highest.
func (f *Flood) highestVolume() (cubicMetres float64) {
	for _, block := range f.solver.reached.list() {
		for at := int(block); at < int(block)+vec.Lanes; at++ {
			if depth := f.highest[at]; depth > 0 {
				cubicMetres += float64(f.solver.waterAt(at, depth)) * f.edges.area
			}
		}
	}
	return cubicMetres
}

// runUntil goes on to a time, and measures the filling on the way.
func (f *Flood) runUntil(end float64) {
	before, highest, gauges := f.Balance, f.highestVolume(), f.readGauges()
	for f.Seconds < end {
		f.advance(end)
	}
	f.measureRise(gauges, f.Seconds-before.Seconds)
	f.measureOpening()
	if entered := f.Entered - before.Entered; f.river.Steady {
		f.Filling = (entered - (f.Exited - before.Exited)) / max(entered, 1)
	} else {
		now := f.highestVolume()
		f.Filling = (now - highest) / max(now-f.atStart, 1) * 3600 / (f.Seconds - before.Seconds)
	}
}

// advance surveys all the water, and takes the steps that the survey is good for, toward a time.
func (f *Flood) advance(end float64) {
	s := f.solver
	slowed := 1.0
	if f.river.Steady && f.Seconds >= firstWaves {
		slowed = slowedWaves
	}
	f.planForBores()
	soon := f.Seconds + f.pace.seconds()
	if f.bores.running { // an inflow may be about to start
		soon = max(soon, f.Seconds+s.dt)
	}
	f.edges.feed()
	s.dt = s.stableStep(f.edges.expectedDepth(soon, f.size), slowed)
	steps := f.pace.next(s.dt, s.settings.Alpha*s.terrain.CellSize/s.dt)
	next := f.Seconds + float64(steps)*s.dt
	if next >= end {
		steps = int(math.Ceil((end - f.Seconds) / s.dt))
		next, s.dt = end, (end-f.Seconds)/float64(steps)
	}
	f.planned = max(f.planned, next)
	f.expectRain()
	f.cutBands()
	s.fastest = 0
	for done := 0; done < steps; {
		count := min(f.pace.pass(), steps-done)
		if count == 0 {
			steps, next = done, f.Seconds+float64(done)*s.dt
			break
		}
		f.edges.follow(f.Seconds+float64(done)*s.dt, s.dt, count, f.size)
		if f.edges.wetsDryCell(count-1) || f.edges.seaLeaps(f.Seconds+float64(done)*s.dt, count) {
			f.pace.restart() // or a tower of water would stand there by the next survey
			if !f.river.Steady && (!f.bores.running || steps > 1) {
				f.bores.seen = true // an abrupt inflow or sea would overshoot before its bore showed
				continue
			}
		}
		f.pass(done, count)
		f.edges.account(&f.Balance)
		f.pace.follow(count, float64(s.fastest), s.waiting)
		if f.bores.seen && !f.bores.running {
			f.pace.restart()
		}
		done += count
		f.watch(f.Seconds + float64(done)*s.dt)
	}
	if steps == 0 { // no wave was measured, and a step that forgot the last one would be outrun by it for ever
		s.fastest = float32(f.pace.wave)
	}
	if !(s.fastest < runaway) {
		panic("the solver is unstable on this terrain; halve hydraulics.alpha")
	}
	f.Seconds, f.Steps = next, f.Steps+steps
}

// look does for a band what need not be done at every step. It has just been through span seconds from now.
func (f *Flood) look(b *band, now, span float64) {
	if f.river.Steady {
		return
	}
	if metres := f.river.Rain.At(now+span/2, f.size) * span; metres > 0 {
		f.solver.sprinkle(b.blocks, metres)
		if b.from == 0 {
			f.Entered += metres * f.land
		}
	}
	f.keepHighest(b.blocks)
}

func (f *Flood) keepHighest(blocks []int32) {
	depth, highest := vec.Over(f.solver.depth), vec.Over(f.highest)
	for _, block := range blocks {
		at := int(block)
		highest.Store(at, vec.Larger(highest.Load(at), depth.Load(at)))
	}
}

// fillFromSea floods the sea's pools, and the cells that it reaches at its first level.
func (f *Flood) fillFromSea() {
	terrain, sea := &f.river.Terrain, &f.river.Sea
	if len(sea.Cells) == 0 {
		return
	}
	fill := func(cell int, level float64) {
		f.solver.setDepth(cell, max(level-terrain.Bed[cell], 0))
	}
	for _, cell := range sea.Pools {
		fill(cell, sea.PoolLevel)
	}
	level := sea.Level.At(0, f.size)
	var open []int
	for i, cell := range sea.Cells {
		if f.river.seaFloor(i) < level {
			open = append(open, cell)
		}
	}
	for cell, reached := range terrain.Below(level, open) {
		if reached {
			fill(cell, level)
		}
	}
}
