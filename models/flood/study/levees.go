package study

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study/works"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// A levee may pass between a building, an inflow or a culvert's end and the point that stands for its cell. Each keeps to its own side.

// A waterEntry is where a building meets the water, which must first pass a floor.
type waterEntry struct {
	at    walls.Point
	floor float64
}

func (d waterEntry) spot(levees *walls.Layout) hydro.Spot {
	spot := levees.Spot(d.at)
	spot.Floor = max(spot.Floor, d.floor)
	return spot
}

// entryOf returns a building's own place or, for a block, the foot that its plot has.
func (s *Study) entryOf(row int, plot sim.Plot, levees *walls.Layout) (d waterEntry, isBlock bool) {
	d = waterEntry{levees.Snap(works.Point{X: s.Buildings[row].X, Y: s.Buildings[row].Y}.OnGrid(s.Frame)), -hydro.Wall}
	if isBlock = levees.CellAt(d.at) != plot.Cell; isBlock {
		d.at = levees.Anchor(plot.Cell)
	}
	return d, isBlock
}

// standBesideLevees gives each building the water of its own side. It keeps its ground.
func (l *loader) standBesideLevees(s *Scenario, land []float64) {
	s.Site.Plots, s.entries = slices.Clone(s.Site.Plots), make([]waterEntry, len(s.Site.Plots))
	terrain := s.Site.River.Terrain
	terrain.Bed = land
	for row, plot := range s.Site.Plots {
		d, isBlock := l.entryOf(row, plot, l.built)
		if isBlock {
			d = l.footOnOwnSide(row, plot.Cell, &terrain)
		}
		s.entries[row], s.Site.Plots[row].Spot = d, d.spot(l.built)
	}
}

// footOnOwnSide returns a block's nearest foot that no levee parts from it. Without one, the water comes over the levee.
func (l *loader) footOnOwnSide(row, foot int, land *hydro.Terrain) waterEntry {
	at := works.Point{X: l.Buildings[row].X, Y: l.Buildings[row].Y}.OnGrid(l.Frame)
	usable := func(cell int) bool { return !l.built.Raises(cell) && !l.built.Parts(at, l.built.Anchor(cell)) }
	if home := l.built.CellAt(at); !usable(foot) {
		if other := l.works().FootAmong(land, home, usable); other != home {
			foot = other
		}
	}
	return waterEntry{l.built.Anchor(foot), l.built.CrestOn(at, l.built.Anchor(foot), land.Bed[foot])}
}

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
		d, _ := s.entryOf(row, plot, levees)
		if scenario.levees != nil {
			d = scenario.entries[row]
		}
		d.at = d.at.Doubled()
		site.Plots[row].Spot = d.spot(half)
	}
	return site
}

func (l *loader) buildLevees(f scenarioFile, s *Scenario) error {
	if l.built = nil; len(f.Levees) == 0 {
		return nil
	}
	land := s.Site.River.Terrain.Bed
	built, changes, err := l.works().LayLevees(f.Levees, &s.Site.River)
	if err != nil {
		return err
	}
	l.built, s.levees, s.Site.River.Terrain, s.Changes = built, built, built.Terrain, append(s.Changes, changes...)
	l.standBesideLevees(s, land)
	return nil
}

// pointsListed returns a table's points, if they are close enough to make a levee.
func (l *loader) pointsListed(f works.LeveeFile) (listed []works.Point, err error) {
	t, at, err := l.readPlaces("cells", f.Cells)
	if err != nil {
		return nil, err
	}
	chosen, err := t.Matches(asText(f.Where))
	if err != nil {
		return nil, err
	}
	points := map[int][]works.Point{}
	for i := range at.xs {
		if !chosen[i] {
			continue
		}
		p := works.Point{X: at.xs[i], Y: at.ys[i]}
		cell, ok := l.works().CellAt(p)
		if !ok {
			return nil, t.Errorf(i, "the point is off the terrain, which covers %s", l.Frame.Extent())
		}
		if !slices.Contains(points[cell], p) {
			listed, points[cell] = append(listed, p), append(points[cell], p)
		}
	}
	return listed, cmp.Or(l.works().CheckJoined(f.Cells, points), l.works().CheckNoCellIsSkipped(f.Cells, points))
}
