package study

import (
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// OwnLevees is the name of the [Levee] that stands for all that a scenario builds.
const OwnLevees = "new levees"

// A Levee is a reach, or all of a scenario's own, as the water meets it.
type Levee struct {
	Name      string
	Sides     []Side
	Fragility sim.Fragility // nil if it cannot fail
}

// A Side is a place beside a levee, and the level at which its water goes over.
type Side struct {
	hydro.Spot
	Crest float64
}

func (l *Levee) addSides(t *hydro.Terrain, crest float64, cells ...int) {
	for _, cell := range cells {
		if t.Bed[cell] < crest {
			l.Sides = append(l.Sides, Side{t.Middle(cell), crest})
		}
	}
}

// noteCrests takes the beds from before a scenario's levees were built.
func (l *loader) noteCrests(s *Scenario, land []float64) {
	t, own := &s.Site.River.Terrain, Levee{Name: OwnLevees}
	for _, weir := range t.Weirs {
		near, far := t.CellsOf(weir.Face)
		own.addSides(t, weir.Crest, near, far)
	}
	for cell, bed := range t.Bed {
		if bed == land[cell] {
			continue
		}
		for beside := range around(l.Frame, cell) {
			if sharesFace := beside/t.Columns == cell/t.Columns || beside%t.Columns == cell%t.Columns; sharesFace {
				own.addSides(t, bed, beside)
			}
		}
	}
	s.Levees = []Levee{own}
}

// noteReaches adds those to each scenario's Levees. The solver reads a reach's load at the ends of its first link.
func (l *loader) noteReaches() error {
	for i := range l.Scenarios {
		s := &l.Scenarios[i]
		for reach, breach := range s.Site.River.Breaches {
			levee := Levee{Name: l.Reaches[reach], Fragility: s.Site.Draws.Reaches[reach]}
			levee.addSides(&s.Site.River.Terrain, breach.Crest, breach.Links[0].From, breach.Links[0].To)
			s.Levees = append(s.Levees, levee)
		}
	}
	return nil
}
