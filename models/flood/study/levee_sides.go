package study

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A levee is narrower than the cells that it raises, so a building in one of those stands beside it.
// Left in that cell, it would stay dry until the crest was topped, even on the river's side.

type point struct{ x, y float64 }

// besideLevees gives each building in a raised cell the water of the nearest cell on its own side.
// It keeps its ground. One that stands on the levee's very line stays on the crest.
func (l *loader) besideLevees(levees []levee, land []float64, site *sim.Site) {
	terrain := &site.River.Terrain
	site.Plots = slices.Clone(site.Plots)
	for row, plot := range site.Plots {
		if terrain.Bed[plot.Cell] == land[plot.Cell] {
			continue
		}
		at, nearest := point{l.Buildings[row].X, l.Buildings[row].Y}, math.Inf(1)
		// Listed cells have no line, so their levee is taken to pass through their centres.
		if at == l.centreOf(plot.Cell) && !slices.ContainsFunc(levees, func(f levee) bool { return f.Line != nil }) {
			continue
		}
		for cell := range around(l.Frame, plot.Cell) {
			to := l.centreOf(cell)
			open := terrain.Bed[cell] == land[cell] && land[cell] < hydro.Wall
			distance := float64((to.x-at.x)*(to.x-at.x)) + float64((to.y-at.y)*(to.y-at.y))
			if open && distance < nearest && !slices.ContainsFunc(levees, func(f levee) bool { return meets(f.Line, at, to) }) {
				site.Plots[row].Spot, nearest = terrain.Middle(cell), distance
			}
		}
	}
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
