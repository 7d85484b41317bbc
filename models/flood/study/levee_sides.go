package study

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A levee is narrower than the cells that it raises, so a building, an inflow or a culvert's end in one of those lies beside it.
// Left in that cell it would be on the crest.

type point struct{ x, y float64 }

func (p point) distance(to point) float64 {
	return math.Sqrt(float64((to.x-p.x)*(to.x-p.x)) + float64((to.y-p.y)*(to.y-p.y)))
}

// earthworks is a scenario's levees, and its terrain without and with them.
type earthworks struct {
	levees    []levee
	land, bed []float64
	sections  []map[int][]point // each listed levee's points, by cell
	joins     linesByCell       // between the listed points of a row
	joints    linesByCell       // from a listed levee's end to another beside it
	named     map[int]bool      // the listed cells that have no join within their levee
}

// linesByCell has each line under the cell where it starts.
type linesByCell map[int][][][]float64

func (e earthworks) raises(cell int) bool { return e.levees != nil && e.bed[cell] != e.land[cell] }

func (e earthworks) haveLines() bool {
	return len(e.joins) > 0 || slices.ContainsFunc(e.levees, func(f levee) bool { return f.Line != nil })
}

func (l *loader) leveeParts(from, to point) bool {
	return slices.ContainsFunc(l.built.levees, func(f levee) bool { return meets(f.Line, from, to) }) || l.crossesAny(l.built.joins, from, to)
}

// besideLevees gives each building in a raised cell the water of its own side. It keeps its ground.
func (l *loader) besideLevees(site *sim.Site) {
	site.Plots = slices.Clone(site.Plots)
	land := site.River.Terrain
	land.Bed = l.built.land
	for row, plot := range site.Plots {
		at := point{l.Buildings[row].X, l.Buildings[row].Y}
		home, _ := l.cellAt(at)
		var cell int
		switch {
		case home == plot.Cell:
			cell = l.onOwnSide(at, home)
		case l.built.raises(plot.Cell) || l.leveeParts(at, l.centreOf(plot.Cell)): // a block, which is cut off from its nearest foot
			cell = l.footAmong(&land, home, func(foot int) bool { return !l.built.raises(foot) && !l.leveeParts(at, l.centreOf(foot)) })
		default:
			continue
		}
		if cell != home { // or it has no other place, and its roof is always dry
			site.Plots[row].Spot = site.River.Terrain.Middle(cell)
		}
	}
}

// onOwnSide returns a point's cell, or if a levee raises that, the nearest other on the point's side.
// One that is on the levee's very line stays on the crest.
func (l *loader) onOwnSide(at point, home int) int {
	// Cells that are listed by their centres have no line, so their levee is taken to pass through those.
	if !l.built.raises(home) || at == l.centreOf(home) && !l.built.haveLines() {
		return home
	}
	best, nearest := home, math.Inf(1)
	for cell := range around(l.Frame, home) {
		to := l.centreOf(cell)
		open := !l.built.raises(cell) && l.built.land[cell] <= l.built.bed[home] // higher ground would be dry after the crest is topped
		if distance := at.distance(to); open && distance < nearest && !l.leveeParts(at, to) && !l.crossesAny(l.built.joints, at, to) {
			best, nearest = cell, distance
		}
	}
	return best
}

// clearOfLevees lengthens a culvert or a breach that crosses a levee's line, until its ends are out of the raised cells.
func (l *loader) clearOfLevees(ends [][]float64) [][]float64 {
	const furthest = 4 // half cells
	if !areEnds(ends) || !l.leveeParts(point{ends[0][0], ends[0][1]}, point{ends[1][0], ends[1][1]}) {
		return ends
	}
	cleared := slices.Clone(ends)
	for i, end := range ends {
		for halves := range furthest + 1 {
			at := l.beyond(ends[1-i], end, float64(halves)/2)
			if cell, inside := l.cellAt(at); inside && !l.built.raises(cell) {
				home, onTerrain := l.cellAt(point{end[0], end[1]})
				staysInBed := onTerrain && l.built.land[cell] <= l.built.land[home]+lowestRoad
				if halves > 0 && staysInBed && !l.leveeParts(l.beyond(ends[1-i], end, 1e-6), at) {
					cleared[i] = []float64{at.x, at.y}
				}
				break
			}
		}
	}
	return cleared
}

func (l *loader) centreOf(cell int) (p point) {
	p.x, p.y = l.Frame.Centre(cell%l.Frame.Columns, cell/l.Frame.Columns)
	return p
}

// meets reports whether the way between two points crosses or touches a line.
func meets(line [][]float64, from, to point) bool {
	side := func(a, b, p point) float64 { return float64((b.x-a.x)*(p.y-a.y)) - float64((b.y-a.y)*(p.x-a.x)) }
	for i := 1; i < len(line); i++ {
		a, b := point{line[i-1][0], line[i-1][1]}, point{line[i][0], line[i][1]}
		if a != b && side(a, b, from)*side(a, b, to) <= 0 && side(from, to, a)*side(from, to, b) <= 0 {
			return true
		}
	}
	return false
}
