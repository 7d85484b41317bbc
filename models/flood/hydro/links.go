package hydro

import "math"

// Link joins two cells that a levee or a road parts. Water crosses it by a formula, beside what the faces carry.
type Link struct{ From, To int }

// Passage is the water that went through a breach or a culvert, from its From side.
type Passage struct {
	Volume float64 // cubic metres, less what went back
	Peak   float64 // cubic metres a second, either way
	Flow   float64 // in the last step
}

// A rating gives the flow between two levels, of which the first is the higher, and the area that carries it.
type rating func(high, low float64, forward bool) (flow, area float64)

// stiffest is the most of a difference in level by which a link's inertia lets it speed up in a step, in
// shares of a cell. The faces of its cells use most of what a stable step allows.
const stiffest = 0.25

// link is a Link in a flood.
type link struct {
	from, to end
	flow     float64
}

type end struct {
	cell, at int
	bed      float64
	calm     float64 // its depth over the last calmSeconds
}

func (s *solver) newEnd(cell int) end {
	return end{cell: cell, at: s.place(cell), bed: s.terrain.Bed[cell]}
}

func (s *solver) newLinks(all []Link) (links []link) {
	for _, l := range all {
		links = append(links, link{from: s.newEnd(l.From), to: s.newEnd(l.To)})
	}
	return links
}

func (s *solver) level(e end) float64 { return e.bed + float64(positive(s.depth[e.at])) }

// carry moves a step's water through a link, and no more than its source holds. It returns the flow.
func (s *solver) carry(l *link) float64 {
	perFlow := s.dt / (s.terrain.CellSize * s.terrain.CellSize)
	metres := lower(higher(float32(l.flow*perFlow), -positive(s.water[l.to.at])), positive(s.water[l.from.at]))
	s.reached.add(l.from.at)
	s.reached.add(l.to.at)
	s.pour(l.from.at, -metres)
	s.pour(l.to.at, metres)
	l.flow = float64(metres) / perFlow
	return l.flow
}

// drive sets a link's flow for the next step, from the levels that the faces will read.
//
// A drowned weir's flow goes with the root of the drop, so taking the rating as it is would overshoot at every
// step. Instead the link has inertia, like a face, and an implicit drag that balances the drop at the rated flow.
func (s *solver) drive(l *link, length float64, rate rating) {
	from, to := s.level(l.from), s.level(l.to)
	source := l.from
	if to > from {
		source = l.to
	}
	rated, area := rate(higher(from, to), lower(from, to), from >= to)
	if !(rated > 0) || s.depth[source.at] <= s.dry {
		l.flow = 0
		return
	}
	side := s.terrain.CellSize
	wet := side * side
	if s.terrain.Subgrid.Size > 0 {
		wet *= leastWet
	}
	push := lower(gravity*area*s.dt/higher(length, side), stiffest*wet/s.dt) * (from - to)
	free, drag := l.flow+push, math.Abs(push)/(rated*rated)
	l.flow = 2 * free / (1 + math.Sqrt(1+4*drag*math.Abs(free)))
}

func (p *Passage) add(flow, dt float64) {
	p.Flow, p.Volume, p.Peak = flow, p.Volume+flow*dt, higher(p.Peak, math.Abs(flow))
}

// structures is the links of each breach and culvert of a flood.
type structures struct{ breaches, culverts [][]link }

// linked reports whether the river has anything that joins cells of different bands. It is then stepped as one.
func (r *River) linked() bool { return len(r.Breaches)+len(r.Culverts) > 0 }

func (f *Flood) buildStructures() {
	for _, breach := range f.river.Breaches {
		f.structures.breaches = append(f.structures.breaches, f.solver.newLinks(breach.Links))
		f.Breaches = append(f.Breaches, Failure{Load: f.river.Terrain.Bed[breach.Links[0].From]})
	}
	for _, culvert := range f.river.Culverts {
		f.structures.culverts = append(f.structures.culverts, f.solver.newLinks(culvert.Links))
	}
	f.Culverts = make([]Passage, len(f.river.Culverts))
}

// carryLinks moves a step's water.
func (f *Flood) carryLinks() {
	for i, links := range f.structures.breaches {
		if f.Breaches[i].Failed {
			f.solver.carryAll(links, &f.Breaches[i].Passage)
		}
	}
	for i, links := range f.structures.culverts {
		f.solver.carryAll(links, &f.Culverts[i])
	}
}

func (s *solver) carryAll(links []link, p *Passage) {
	flow := 0.0
	for i := range links {
		if links[i].flow != 0 {
			flow += s.carry(&links[i])
		}
	}
	p.add(flow, s.dt)
}

// driveLinks ends a step at a time.
func (f *Flood) driveLinks(now float64) {
	s := f.solver
	for i, links := range f.structures.breaches {
		if f.river.Steady {
			s.stillWells(&links[0])
		}
		f.river.Breaches[i].drive(s, links, &f.Breaches[i], now)
	}
	for i, links := range f.structures.culverts {
		s.stillWells(&links[0])
		f.river.Culverts[i].drive(s, links)
	}
}
