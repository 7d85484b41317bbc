package hydro

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	// mostStrips is how many depths a face can have side by side.
	mostStrips = 4
	// leastWet is the share of a cell that its first water is spread over. Less would need shorter steps.
	leastWet = 0.25
	// UsualFall is the share of its depth by which water may be taken to fall from a cell's middle to its side.
	// Where it would fall further, as in a film on a hillside, the water is at that side already.
	UsualFall = 0.1
	// mostSpent is the share of its head that water loses along a rough crest, if it falls freely from the far side.
	mostSpent = 0.65
)

// Subgrid is what a terrain's cells hide, if each stands for Size × Size finer ones: how much water it holds at
// each level, and what each face passes. The terrain's Bed is then each cell's lowest. Package subgrid makes one.
type Subgrid struct {
	Size  int       // zero without one
	Table []float32 // each block's store, in the order of the solver's planes, and then each one's two sections
}

// A store has these vectors. Water w, spread over the whole cell, stands as deep as the least of 4·w,
// 2·w + halfFull, 4·w/3 + mostlyFull and w·steepness + full.
const (
	halfFull = iota * vec.Lanes
	mostlyFull
	full
	steepness
	area
	storeLength
)

// A section has these vectors, and then its strips, lowest first.
const (
	sectionRise = iota * vec.Lanes // from this cell's bed to the next one's
	sectionFall                    // such as UsualFall, and zero on a crest
	sectionNeck                    // the [Terrain.Neck] of its lowest strips
	firstStrip
)

const (
	stripSill = iota * vec.Lanes // over this cell's bed
	stripStep
	stripWidth
	stripCrest
	stripLength
)

// Strip is a part of a face with one depth.
type Strip struct {
	Sill  float64 // a level
	Step  float64 // in the bed there, as Face.Rise
	Width float64 // as a share of a cell's side, and less where it is rougher than the face's cells
	// Crest is zero unless it is on one. It is then 1, and the length of that crest's level top as a share of a cell's side.
	Crest float64
}

// Strips returns how many a face has.
func (g *Subgrid) Strips() int { return min(g.Size, mostStrips) }

func (g *Subgrid) sectionLength() int { return firstStrip + g.Strips()*stripLength }
func (g *Subgrid) blockLength() int   { return storeLength + 2*g.sectionLength() }

// sections returns the part of the table after the stores, which lie apart since every step reads them.
func (g *Subgrid) sections() []float32 { return g.Table[len(g.Table)/g.blockLength()*storeLength:] }

// store returns the table from a place's lane of its block's store on, and section that of a section.
func (g *Subgrid) store(at int) []float32 {
	return g.Table[at>>vec.LaneBits*storeLength+at&(vec.Lanes-1):]
}

func (g *Subgrid) section(at, axis int) []float32 {
	return g.sections()[(2*(at>>vec.LaneBits)+axis)*g.sectionLength()+at&(vec.Lanes-1):]
}

// parts returns how many of the finest cells lie along a cell's side.
func (t *Terrain) parts() float64 { return float64(max(t.Subgrid.Size, 1)) }

// TableLength returns that of the terrain's Subgrid, once that has its Size.
func (t *Terrain) TableLength() int { return t.places() / vec.Lanes * t.Subgrid.blockLength() }

// MakeSubgrid gives the terrain one in which every face is closed.
func (t *Terrain) MakeSubgrid(size int) {
	g := &t.Subgrid
	g.Size = size
	g.Table = make([]float32, t.TableLength())
	for at := range t.places() {
		g.section(at, eastward)[firstStrip+stripSill], g.section(at, southward)[firstStrip+stripSill] = Wall, Wall
	}
}

// SetStore takes the beds of a cell's finer ones, lowest first. It may have more or fewer than Size × Size.
func (t *Terrain) SetStore(cell int, beds []float64) {
	store, whole := t.Subgrid.store(t.place(cell)), float64(t.Subgrid.Size*t.Subgrid.Size)
	// A line whose slope is that of some of the lowest beds touches the true curve if it starts at their mean.
	mean := func(count float64) float32 {
		sum := 0.0
		for i, bed := range beds {
			sum += float64(min(max(count-float64(i), 0), 1) * max(bed-t.Bed[cell], 0))
		}
		return float32(sum / count)
	}
	count := float64(len(beds))
	store[halfFull], store[mostlyFull] = Wall, Wall
	if count > whole/2 {
		store[halfFull] = mean(float64(whole / 2))
	}
	if count > whole*3/4 {
		store[mostlyFull] = mean(float64(whole * 0.75))
	}
	store[full], store[steepness], store[area] = mean(count), float32(min(whole/count, 1/leastWet)), float32(count/whole)
}

// SetSection opens a cell's face to the east (axis 0) or south (axis 1). Its fall is as [UsualFall], and zero on a crest.
// Its neck is that of its lowest strips, on the finer cells.
func (t *Terrain) SetSection(cell, axis int, strips []Strip, fall, neck float64) {
	section := t.Subgrid.section(t.place(cell), axis)
	section[sectionRise] = float32(t.Bed[cell+[...]int{1, t.Columns}[axis]] - t.Bed[cell])
	section[sectionFall], section[sectionNeck] = float32(fall), float32(neck)
	for i, strip := range strips {
		row := section[firstStrip+i*stripLength:]
		row[stripSill], row[stripStep], row[stripWidth] = float32(strip.Sill-t.Bed[cell]), float32(strip.Step), float32(strip.Width)
		row[stripCrest] = float32(strip.Crest)
	}
}

// sill returns the level at which water passes between two neighbours, and whether that is over a crest in a Subgrid.
func (t *Terrain) sill(a, b int) (level float64, crest bool) {
	first, face := min(a, b), t.FaceBetween(a, b)
	if t.Subgrid.Size == 0 {
		if weir := t.WeirOn(face); weir != nil {
			return weir.Crest, false
		}
		return math.Max(t.Bed[a], t.Bed[b]), false
	}
	section := t.Subgrid.section(t.place(first), face%2)
	return t.Bed[first] + float64(section[firstStrip+stripSill]), section[sectionFall] == 0
}

// laySections is lay with a Subgrid.
func (s *solver) laySections(block int) {
	t := &s.terrain
	for at := block; at < block+vec.Lanes; at++ {
		s.land[at] = t.Subgrid.store(at)[area]
		for axis, ahead := range [...]int{1, t.Columns} {
			section, ground := t.Subgrid.section(at, axis), s.ground[(block/vec.Lanes*2+axis)*groundLength+at-block:]
			if section[firstStrip+stripSill] >= Wall {
				continue
			}
			cell := (at/s.stride-margin)*t.Columns + at%s.stride
			ground[roughness] = float32(gravity * s.settings.manning2(cell, cell+ahead))
			ground[crest] = -section[sectionNeck]
			if section[sectionFall] == 0 {
				ground[crest] = 1
			}
		}
	}
}

// findSections stands in for findRelief with a Subgrid. It makes each face a plain one that passes what its
// strips do at the present level: it sets the sills under their typical depth, and gives it a width and a drag.
func (s *solver) findSections(blocks []int32, axis, ahead int) {
	g := &s.terrain.Subgrid
	depth, water, speeds, faces, ground := vec.Over(s.depth), vec.Over(s.water), vec.Over(s.speed[axis]), vec.Over(s.faces), vec.Over(s.ground)
	table, blockLength, sectionLength := vec.Over(g.sections()).From(axis*g.sectionLength()), 2*g.sectionLength(), g.sectionLength()
	zero, one, floor, dry := vec.Of(0), vec.Of(1), vec.Of(thinnest), vec.Of(s.dry)
	perFine, toSide := vec.Of(1/float32(g.Size)), vec.Of(float32(g.Size-1)/float32(2*g.Size))
	plain, side := vec.Of(s.relief), vec.Of(float32(s.terrain.CellSize))
	for _, block := range blocks {
		at := int(block)
		f, section, known := faceOf(faces, at, axis), table.From(at>>vec.LaneBits*blockLength), groundOf(ground, at, axis)
		near, far, rise, lowest := depth.Load(at), depth.Load(at+ahead), section.Load(sectionRise), section.Load(firstStrip+stripSill)
		fall := near.Sub(far.Add(rise))
		drop, forward := fall.Abs(), fall.Greater(zero)
		level := vec.Larger(vec.Select(forward, near, far.Add(rise)).Sub(dry), lowest)
		if !vec.Any(level.Greater(lowest).Or(speeds.Load(at).NotEqual(zero))) {
			f.Store(nearSill, lowest.Add(dry))
			f.Store(farSill, lowest.Add(dry).Sub(rise))
			f.Store(drag, zero)
			f.Store(weirDrag, zero)
			f.Store(stiffness, one)
			continue
		}
		// The finer cells would take their depths from the one beside the face, and not from this cell's middle.
		atSide := level.Sub(vec.Smaller(drop.Mul(toSide), level.Sub(lowest).Mul(section.Load(sectionFall))))
		// A strip conveys its area × h^(2/3) ÷ √(its share of a plain bed's friction). What it passes takes in a weir's loss too.
		wetArea, moment, conveyance, passed := vec.Of(1e-20), vec.Of(1e-32), vec.Of(1e-28), vec.Of(1e-28)
		for strip := firstStrip; strip < sectionLength; strip += stripLength {
			h, step, top := vec.Larger(atSide.Sub(section.Load(strip+stripSill)), floor), section.Load(strip+stripStep), section.Load(strip+stripCrest)
			deeper := vec.Larger(step.Abs().Sub(vec.Keep(zero.Greater(step.Mul(fall)), drop.Mul(perFine))), zero)
			part, root := h.Mul(section.Load(strip+stripWidth)), vec.CubeRoot(h)
			wetArea, moment = wetArea.Add(part), moment.Add(part.Mul(h))
			friction, smooth := eased(h.Add(dry).Div(h.Add(dry).Add(deeper)), reliefOf(top, plain, one), one).Add(floor), part.Mul(root).Mul(root)
			conveyed := smooth.Div(friction.Sqrt())
			conveyance = conveyance.Add(conveyed)
			if vec.Any(top.Greater(zero).And(h.Greater(floor))) {
				last, onCrest := speeds.Load(at), vec.Smaller(top, one)
				sill := section.Load(strip + stripSill).Sub(vec.Select(vec.Select(last.NotEqual(zero), last, fall).Greater(zero), zero, rise))
				drop, top := vec.Larger(drop, floor), top.Sub(onCrest)
				spent := spentOn(h, drop)
				weir := overCrest(h, spent, gained(h, h.Sub(spent), h.Add(vec.Larger(sill, dry)), one), one)
				weir = weir.Mul(drop).Mul(root).Mul(onCrest).Div(known.Load(roughness).Mul(side).Add(floor))
				along := top.Mul(vec.Larger(drop.Div(h.Mul(vec.Of(mostSpent))), one))
				conveyed = smooth.Div(vec.Larger(friction.Mul(one.Sub(top)), weir).Add(along).Sqrt())
			}
			passed = passed.Add(conveyed)
		}
		h := moment.Div(wetArea)
		// A wide face on a cell with little wet area makes faster waves.
		crowding := vec.Larger(near.Add(dry).Div(vec.Magnitude(water.Load(at)).Add(dry)), far.Add(dry).Div(vec.Magnitude(water.Load(at+ahead)).Add(dry)))
		wide, eases, resists := wetArea.Div(h), wetArea.Div(conveyance), wetArea.Div(passed)
		f.Store(nearSill, level.Sub(h).Add(dry))
		f.Store(farSill, level.Sub(h).Add(dry).Sub(rise))
		f.Store(width, wide)
		f.Store(weirDrag, known.Load(roughness).Mul(resists).Mul(h).Mul(resists))
		f.Store(stiffness, wide.Mul(crowding))
		f.Store(drag, known.Load(roughness).Mul(eases).Mul(h).Mul(eases).Mul(vec.CubeRoot(h)))
	}
}

// findDepths finds how deep some blocks' water stands, with a Subgrid.
func (s *solver) findDepths(blocks []int32) {
	depth, water, table := vec.Over(s.depth), vec.Over(s.water), vec.Over(s.terrain.Subgrid.Table)
	before, zero, fourThirds := vec.Over(s.before), vec.Of(0), vec.Of(4.0/3)
	for _, block := range blocks {
		at := int(block)
		held, store := vec.Larger(water.Load(at), zero), table.From(at*(storeLength/vec.Lanes))
		twice := held.Add(held)
		low := vec.Smaller(twice.Add(twice), twice.Add(store.Load(halfFull)))
		high := vec.Smaller(held.Mul(fourThirds).Add(store.Load(mostlyFull)), held.Mul(store.Load(steepness)).Add(store.Load(full)))
		before.Store(at, depth.Load(at))
		depth.Store(at, vec.Smaller(low, high))
	}
}

// waterAt returns what a cell holds at a depth.
func (s *solver) waterAt(at int, depth float32) float32 {
	if s.terrain.Subgrid.Size == 0 {
		return depth
	}
	store := s.terrain.Subgrid.store(at)
	return max(depth/4, (depth-store[halfFull])/2, (depth-store[mostlyFull])*0.75, (depth-store[full])/store[steepness])
}

// Spot is a point within a terrain's cell.
type Spot struct {
	Cell        int
	Bed         float64
	Floor       float64 // the level at which the cell's water comes to it
	East, South float64 // from the cell's middle, in cells
}

// Middle returns the spot that a cell is, if the terrain has no Subgrid.
func (t *Terrain) Middle(cell int) Spot {
	return Spot{Cell: cell, Bed: t.Bed[cell], Floor: t.Bed[cell]}
}

// Surface is the water in one cell.
type Surface struct {
	Level       float64
	East, South float64 // what it rises by in a cell's length
}

// Surface returns the water in a cell, given every cell's depth. With a Subgrid it slopes toward
// the neighbours that it is one body with, and by the gentler if there are two.
func (t *Terrain) Surface(cell int, depth func(cell int) float64) Surface {
	here := depth(cell)
	s := Surface{Level: t.Bed[cell] + here}
	if t.Subgrid.Size == 0 || here <= 0 {
		return s
	}
	var rises [2][]float64
	var room [2][2]float64
	rises[eastward], rises[southward] = room[eastward][:0], room[southward][:0]
	t.Neighbours(cell, func(near int) {
		sill, crest := t.sill(cell, near)
		if level := t.Bed[near] + depth(near); !crest && level > sill && s.Level > sill {
			rise, axis := level-s.Level, eastward
			if near < cell {
				rise = -rise
			}
			if max(near-cell, cell-near) == t.Columns {
				axis = southward
			}
			rises[axis] = append(rises[axis], rise)
		}
	})
	s.East, s.South = gentlest(rises[eastward]), gentlest(rises[southward])
	return s
}

func gentlest(rises []float64) float64 {
	if len(rises) == 0 {
		return 0
	}
	a, b := rises[0], rises[len(rises)-1]
	return max(min(a, b), min(max(a, b), 0))
}

// Over returns the depth at a spot of the cell.
func (s Surface) Over(spot *Spot) float64 {
	level := s.Level + float64(s.East*spot.East) + float64(s.South*spot.South)
	if level <= spot.Floor {
		return 0
	}
	return level - spot.Bed
}
