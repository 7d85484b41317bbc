// Package oracle is hydro's equations written plainly, for tests to compare it with: float64,
// levels instead of differences, and everything found afresh at every step.
package oracle

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	gravity = 9.80665

	coastingDepths, freeGain, mostBrought, slantShare = 150, 3, 32, 0.5
)

// Flood is the water on a river that has one roughness, and no sea or rain.
type Flood struct {
	Depth           []float64
	Entered, Exited float64

	river             *hydro.River
	speed, next, flow [2][]float64 // through each cell's east face, and its south face
	faces             [2][]hydro.Face
	necks             [2][]float64
	sources           []hydro.Source
	brought           []float64 // the square of the speed that each cell's water has paid for
}

// New returns the dry river.
func New(r *hydro.River) *Flood {
	field := func() []float64 { return make([]float64, len(r.Terrain.Bed)) }
	f := &Flood{Depth: field(), river: r, brought: field(), speed: [2][]float64{field(), field()}, flow: [2][]float64{field(), field()}, next: [2][]float64{field(), field()}}
	for _, inflow := range r.Inflows {
		f.sources = append(f.sources, r.Terrain.Source(inflow.Cells))
	}
	for axis := range f.faces {
		for cell := range r.Terrain.Bed {
			face, open := r.Terrain.Face(cell, axis, &r.Settings)
			neck := 0.0
			if open && face.Crest == 0 {
				neck = r.Terrain.Neck(cell, axis)
			}
			f.faces[axis], f.necks[axis] = append(f.faces[axis], face), append(f.necks[axis], neck)
		}
	}
	return f
}

// Run goes through the river's Seconds.
func (f *Flood) Run(size float64) *Flood {
	r, dx := f.river, f.river.Terrain.CellSize
	drained := make([]float64, len(r.Outlets))
	for now := 0.0; now < r.Seconds; {
		dt := min(r.Settings.Alpha*dx/(math.Sqrt(gravity*max(slices.Max(f.Depth), 1))+f.fastest()), r.Seconds-now)
		for i, o := range r.Outlets {
			drained[i] = math.Pow(max(f.Depth[o.Cell], 0), 5.0/3) * math.Sqrt(o.Slope) / r.Settings.Manning * dt / dx
		}
		f.step(dt)
		for _, inflow := range r.Inflows {
			volume := inflow.Flow.At(now+dt/2, size) * dt
			f.Entered += volume
			for _, cell := range inflow.Cells {
				f.Depth[cell] += volume / (dx * dx) / float64(len(inflow.Cells))
			}
		}
		for i, o := range r.Outlets {
			loss := min(drained[i], max(f.Depth[o.Cell], 0))
			f.Depth[o.Cell] -= loss
			f.Exited += loss * dx * dx
		}
		now += dt
	}
	return f
}

// Lost returns the water that is not accounted for, as a share of what entered.
func (f *Flood) Lost() float64 {
	lost := f.Entered - f.Exited
	for _, depth := range f.Depth {
		lost -= depth * f.river.Terrain.CellSize * f.river.Terrain.CellSize
	}
	return lost / f.Entered
}

func (f *Flood) fastest() (speed float64) {
	for _, speeds := range f.speed {
		speed = max(speed, slices.Max(speeds), -slices.Min(speeds))
	}
	return speed
}

func (f *Flood) step(dt float64) {
	t := &f.river.Terrain
	strides := [2]int{1, t.Columns}
	f.carrySpeeds()
	for axis, ahead := range strides {
		for from := range len(t.Bed) - ahead {
			f.next[axis][from], f.flow[axis][from] = 0, 0
			if f.Depth[from] > 0 || f.Depth[from+ahead] > 0 {
				f.next[axis][from], f.flow[axis][from] = f.momentum(axis, from, from+ahead, strides[1-axis], dt)
			}
		}
	}
	f.speed, f.next = f.next, f.speed
	for axis, ahead := range strides {
		for from, q := range f.flow[axis] {
			if q != 0 {
				f.Depth[from] -= q * dt / t.CellSize
				f.Depth[from+ahead] += q * dt / t.CellSize
			}
		}
	}
}

func (f *Flood) momentum(axis, from, to, aside int, dt float64) (speed, flow float64) {
	t, settings, face := &f.river.Terrain, &f.river.Settings, f.faces[axis][from]
	near, far := t.Bed[from]+f.Depth[from], t.Bed[to]+f.Depth[to]
	u, slope := f.speed[axis][from], (far-near)/t.CellSize
	free, upwind, source := u-gravity*slope*dt, far, to
	if free > 0 {
		upwind, source = near, from
	}
	h := upwind - max(t.Bed[from], t.Bed[to]) - face.Above - settings.DryDepth
	if h <= 0 || face.Manning2 == 0 {
		return 0, 0
	}
	var sideways float64
	for _, cell := range [...]int{from, to, from - aside, to - aside} {
		if cell >= 0 {
			sideways += f.speed[1-axis][cell] / 4
		}
	}
	r := min((h+settings.DryDepth)/max(f.Depth[from], f.Depth[to]), 1)
	k := dt * gravity * face.Manning2 * (1 - face.Relief*(1-r*r*r)) / math.Cbrt(h) / h
	// The next u solves u·(linear + k·|u|) = free.
	linear := 1 + k*(math.Hypot(u, sideways)-math.Abs(u))
	if drop := math.Abs(far - near); face.Crest > 0 && drop > 0 {
		// Over a crest, the drag must hold this drop to the speed that a weir allows.
		weir := weirSpeed(h, drop, h+face.Above+max(math.Copysign(1, free)*face.Rise, 0))
		k = max(k, dt*gravity*math.Abs(slope)*face.Crest/(weir*weir))
	}
	had, along, across := f.brought[source], f.leaving(source, axis), f.leaving(source, 1-axis)
	if neck := f.necks[axis][from]; neck > 0 {
		// What the water had paid for beyond its speed before a slanting channel's neck grows with that speed's square.
		had += max(had-neck*u*neck*u, 0) * (1/(neck*neck) - 1)
	}
	if drop := math.Copysign(1, free) * (near - far); had > 0 && had < along+across && drop > 0 {
		// Bernoulli limits the whole velocity, and no face is taken to have less than half of its square.
		critical := 2.0 / 3 * (h + had/(2*gravity)) // a depth
		allowed := min(had+2*gravity*drop, gravity*critical*critical*critical/(h*h)) * max(along/(along+across), 0.5)
		k = max(k, dt*gravity*math.Abs(slope)/allowed)
	}
	u = 2 * free / (linear + math.Sqrt(linear*linear+4*k*math.Abs(free)))
	return u, u * h
}

// leaving returns the square of the speed at which water leaves a cell along an axis.
func (f *Flood) leaving(cell, axis int) float64 {
	speed := max(f.speed[axis][cell], 0)
	if behind := cell - [2]int{1, f.river.Terrain.Columns}[axis]; behind >= 0 {
		speed = max(speed, -f.speed[axis][behind])
	}
	return speed * speed
}

// carrySpeeds gives each cell the mean, by flow, of what the water that enters it has paid for.
func (f *Flood) carrySpeeds() {
	t := &f.river.Terrain
	cells := make([]struct {
		in, out, sum float64
		fed          float64
		came         [2]float64 // the square of the fastest inflow on each axis
	}, len(t.Bed))
	own := func(cell int) float64 { return f.leaving(cell, 0) + f.leaving(cell, 1) }
	for axis, ahead := range [2]int{1, t.Columns} {
		for cell, q := range f.flow[axis] {
			if q == 0 {
				continue
			}
			from, to, face := cell, cell+ahead, f.faces[axis][cell]
			if q < 0 {
				from, to, q = to, from, -q
			}
			coasting, had := coastingDepths*max(f.Depth[from], 0), cmp.Or(f.brought[from], freeGain*own(from))
			paid := max((had*coasting+freeGain*own(from)*t.CellSize)/(coasting+t.CellSize), own(from))
			if level := t.Bed[from] + f.Depth[from]; face.Crest > 0 {
				head := level - max(t.Bed[from], t.Bed[to]) - face.Above - f.river.Settings.DryDepth
				paid += 2 * gravity * max(min(level-t.Bed[to]-f.Depth[to], head/3), 0)
			}
			cells[from].out, cells[to].in, cells[to].sum = cells[from].out+q, cells[to].in+q, cells[to].sum+q*paid
			cells[to].came[axis] = max(cells[to].came[axis], f.speed[axis][cell]*f.speed[axis][cell])
		}
	}
	added := func(cell int) float64 { return max(cells[cell].out-cells[cell].in, 0) }
	for _, source := range f.sources {
		fed := f.streamOf(source, added)
		for _, cell := range source.Cells {
			cells[cell].fed = fed
		}
	}
	for cell, c := range cells {
		f.brought[cell] = 0
		if added := added(cell); c.in > added || c.fed > 0 && c.in+added > 0 {
			f.brought[cell] = min((c.sum+added*freeGain*cmp.Or(c.fed, own(cell)))/(c.in+added), mostBrought*(c.came[0]+c.came[1]+c.fed))
		}
	}
}

// streamOf returns the square of the speed at which a source's water arrives.
func (f *Flood) streamOf(source hydro.Source, added func(cell int) float64) float64 {
	sum := func(cells []int, of func(cell int) float64) (total float64) {
		for _, cell := range cells {
			total += of(cell)
		}
		return total
	}
	depth, film := func(cell int) float64 { return max(f.Depth[cell], 0) }, f.river.Settings.DryDepth
	held := sum(source.Cells, depth)
	section := max(held/float64(len(source.Cells))*source.Length, sum(source.Around, depth)/source.Side)
	speed, aside := sum(source.Cells, added)/(section+film), 0.0
	if source.Around == nil {
		aside = sum(source.Cells, func(cell int) float64 { return f.flow[source.Along][cell] }) / (held + film)
	}
	return speed*speed + slantShare*min(aside*aside, speed*speed)
}

// weirSpeed returns the most flow, ÷ the head, that can pass a crest from water of some depth.
func weirSpeed(head, drop, approach float64) float64 {
	over := max(head-drop, 2*head/3)
	gained := min(1-over*over/(approach*approach), 4*(1-head/approach))
	return min(over/head*math.Sqrt(2*gravity*(head-over)/gained), math.Sqrt(gravity*head))
}
