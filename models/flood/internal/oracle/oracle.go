// Package oracle is hydro's equations written plainly, for tests to compare it with: float64,
// levels instead of differences, and everything found afresh at every step.
package oracle

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const gravity = 9.80665

// Flood is the water on a river that has one roughness, and no sea or rain.
type Flood struct {
	Depth           []float64
	Entered, Exited float64

	river             *hydro.River
	speed, next, flow [2][]float64 // through each cell's east face, and its south face
	faces             [2][]hydro.Face
	isThroat          map[int]bool
}

// New returns the dry river.
func New(r *hydro.River) *Flood {
	field := func() []float64 { return make([]float64, len(r.Terrain.Bed)) }
	f := &Flood{Depth: field(), river: r, isThroat: map[int]bool{}, speed: [2][]float64{field(), field()}, flow: [2][]float64{field(), field()}, next: [2][]float64{field(), field()}}
	for axis := range f.faces {
		for cell := range r.Terrain.Bed {
			face, _ := r.Terrain.Face(cell, axis, &r.Settings)
			f.faces[axis] = append(f.faces[axis], face)
		}
	}
	for _, opening := range r.Terrain.Openings() {
		for _, face := range opening[0].Faces {
			f.faces[face%2][face/2].Crest = max(f.faces[face%2][face/2].Crest, opening[0].Slant)
			f.faces[face%2][face/2].Relief, f.isThroat[face] = 1, true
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
	free, upwind := u-gravity*slope*dt, far
	if free > 0 {
		upwind = near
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
		if f.isThroat[2*from+axis] {
			weir = min(weir, 2.0/3*math.Sqrt(2.0/3*gravity*h))
		}
		k = max(k, dt*gravity*math.Abs(slope)*face.Crest/(weir*weir))
	}
	u = 2 * free / (linear + math.Sqrt(linear*linear+4*k*math.Abs(free)))
	return u, u * h
}

// weirSpeed returns the most flow, ÷ the head, that can pass a crest from water of some depth.
func weirSpeed(head, drop, approach float64) float64 {
	over := max(head-drop, 2*head/3)
	gained := min(1-over*over/(approach*approach), 4*(1-head/approach))
	return min(over/head*math.Sqrt(2*gravity*(head-over)/gained), math.Sqrt(gravity*head))
}
