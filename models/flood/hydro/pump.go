package hydro

// Pump drives a [Culvert], which then lifts water from its first ends to its second and lets none back.
//
// A real station switches its pumps on and off, and over a few cycles passes what comes to it. This one runs at a share
// of its capacity that goes from 0 at Stop to 1 at Start, which has that mean and lets a steady flood settle.
type Pump struct {
	Capacity    float64 // cubic metres a second; zero for a culvert with no pump
	Stop, Start float64 // levels at the intake
	MostLift    float64 // at which it passes nothing; zero if its flow does not depend on the lift
}

// drive shares the pump among its links by the water that each has above Stop. Each must start in a cell of its own.
func (p *Pump) drive(s *solver, links []link) {
	above := func(l *link) float64 {
		return higher(s.level(l.from)-higher(p.Stop, l.from.bed+float64(s.dry)), 0)
	}
	all := 0.0
	for i := range links {
		all += above(&links[i])
	}
	// Taking more of a cell's water than this in a step would make its level flicker.
	const mostTaken = 0.5
	mostPerMetre := mostTaken * s.terrain.CellSize * s.terrain.CellSize / s.dt
	if s.terrain.Subgrid.Size > 0 {
		mostPerMetre *= leastWet
	}
	for i := range links {
		l := &links[i]
		if l.flow = 0; all > 0 {
			l.flow = above(l) * lower(p.rate(s.level(l.from), s.level(l.to))/all, mostPerMetre)
		}
	}
}

// rate falls with the square of the lift: little at first, and then steeply.
func (p *Pump) rate(intake, outlet float64) float64 {
	flow := p.Capacity * lower(higher((intake-p.Stop)/(p.Start-p.Stop), 0), 1)
	if p.MostLift > 0 {
		lift := lower(higher(outlet-intake, 0)/p.MostLift, 1)
		flow *= 1 - float64(lift*lift)
	}
	return flow
}

// Pumps returns how many of the river's culverts have one.
func (r *River) Pumps() (count int) {
	for i := range r.Culverts {
		if r.Culverts[i].Pump.Capacity > 0 {
			count++
		}
	}
	return count
}
