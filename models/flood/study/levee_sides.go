package study

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// A levee may pass between a building, an inflow or a culvert's end and the point that stands for its cell. Each keeps to its own side.

type point struct{ x, y float64 }

func (p point) distance(to point) float64 {
	return math.Sqrt(float64((to.x-p.x)*(to.x-p.x)) + float64((to.y-p.y)*(to.y-p.y)))
}

func (s *Study) centreOf(cell int) (p point) {
	p.x, p.y = s.Frame.Centre(cell%s.Frame.Columns, cell/s.Frame.Columns)
	return p
}

// onGrid returns a place on the map as package walls has it.
func (s *Study) onGrid(p point) walls.Point {
	return walls.Point{X: (p.x - s.Frame.West) / s.Frame.CellSize, Y: (s.Frame.North() - p.y) / s.Frame.CellSize}
}

// A doorstep is where a building meets the water, which must first pass a floor.
type doorstep struct {
	at    walls.Point
	floor float64
}

func (d doorstep) spot(levees *walls.Layout) hydro.Spot {
	spot := levees.Spot(d.at)
	spot.Floor = max(spot.Floor, d.floor)
	return spot
}

// doorstepOf returns a building's own place or, for a block, the foot that its plot has.
func (s *Study) doorstepOf(row int, plot sim.Plot, levees *walls.Layout) (d doorstep, isBlock bool) {
	d = doorstep{levees.Snap(s.onGrid(point{s.Buildings[row].X, s.Buildings[row].Y})), -hydro.Wall}
	if isBlock = levees.CellAt(d.at) != plot.Cell; isBlock {
		d.at = levees.Anchor(plot.Cell)
	}
	return d, isBlock
}

// standBesideLevees gives each building the water of its own side. It keeps its ground.
func (l *loader) standBesideLevees(s *Scenario, land []float64) {
	s.Site.Plots, s.doorsteps = slices.Clone(s.Site.Plots), make([]doorstep, len(s.Site.Plots))
	terrain := s.Site.River.Terrain
	terrain.Bed = land
	for row, plot := range s.Site.Plots {
		d, isBlock := l.doorstepOf(row, plot, l.built)
		if isBlock {
			d = l.footOnOwnSide(row, plot.Cell, &terrain)
		}
		s.doorsteps[row], s.Site.Plots[row].Spot = d, d.spot(l.built)
	}
}

// footOnOwnSide returns a block's nearest foot that no levee parts from it. Without one, the water comes over the levee.
func (l *loader) footOnOwnSide(row, foot int, land *hydro.Terrain) doorstep {
	at := l.onGrid(point{l.Buildings[row].X, l.Buildings[row].Y})
	usable := func(cell int) bool { return !l.built.Raises(cell) && !l.built.Parts(at, l.built.Anchor(cell)) }
	if home := l.built.CellAt(at); !usable(foot) {
		if other := l.footAmong(land, home, usable); other != home {
			foot = other
		}
	}
	return doorstep{l.built.Anchor(foot), l.built.CrestOn(at, l.built.Anchor(foot), land.Bed[foot])}
}

// cellOnOwnSide returns the cell that takes or gives the water at a point in another.
// It reports false if the two are parted all the same, for want of any cell on that side.
func (l *loader) cellOnOwnSide(at point, home int) (cell int, found bool) {
	if l.built == nil {
		return home, true
	}
	spot := l.built.Spot(l.onGrid(at))
	return spot.Cell, spot.Floor <= max(spot.Bed, l.built.Terrain.Bed[home])+lowestLevee
}

// wallBetween returns the crest of the highest wall between two cells, or -Inf.
func (l *loader) wallBetween(a, b int) float64 {
	if l.built == nil {
		return math.Inf(-1)
	}
	return l.built.WallBetween(a, b)
}

func (l *loader) leveeRaises(cell int) bool { return l.built != nil && l.built.Raises(cell) }

// BesideLevees returns some points, each with a cell on its own side of the scenario's levees.
func (s *Scenario) BesideLevees(points []Point) []Point {
	points = slices.Clone(points)
	for i := 0; i < len(points) && s.HasLevees(); i++ {
		points[i].Cell = s.levees.Spot(points[i].at).Cell
	}
	return points
}

// HasLevees reports whether the scenario builds any.
func (s *Scenario) HasLevees() bool { return s.levees != nil }

// Halved returns a scenario's site with each cell cut into four, and with its levees and buildings placed among those.
func (s *Study) Halved(scenario *Scenario) sim.Site {
	site, levees := scenario.Site, scenario.levees
	if levees == nil {
		levees = walls.Lay(site.River.Terrain, site.River.Terrain.Bed, nil, nil)
	}
	var half *walls.Layout
	site.River, half = levees.Halve(site.River)
	site.Plots = slices.Clone(site.Plots)
	for row, plot := range site.Plots {
		d, _ := s.doorstepOf(row, plot, levees)
		if scenario.levees != nil {
			d = scenario.doorsteps[row]
		}
		d.at = d.at.Doubled()
		site.Plots[row].Spot = d.spot(half)
	}
	return site
}
