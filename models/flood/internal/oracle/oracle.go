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
}

// New returns the dry river.
func New(r *hydro.River) *Flood {
	field := func() []float64 { return make([]float64, len(r.Terrain.Bed)) }
	return &Flood{Depth: field(), river: r, speed: [2][]float64{field(), field()}, flow: [2][]float64{field(), field()}, next: [2][]float64{field(), field()}}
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
			if (f.Depth[from] > 0 || f.Depth[from+ahead] > 0) && (axis == 1 || (from+1)%t.Columns != 0) {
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
	t, settings := &f.river.Terrain, &f.river.Settings
	near, far := t.Bed[from]+f.Depth[from], t.Bed[to]+f.Depth[to]
	u, slope := f.speed[axis][from], (far-near)/t.CellSize
	free, upwind := u-gravity*slope*dt, far
	if free > 0 {
		upwind = near
	}
	h := upwind - max(t.Bed[from], t.Bed[to]) - settings.DryDepth
	if h <= 0 {
		return 0, 0
	}
	var sideways float64
	for _, cell := range [...]int{from, to, from - aside, to - aside} {
		if cell >= 0 {
			sideways += f.speed[1-axis][cell] / 4
		}
	}
	k := dt * gravity * settings.Manning * settings.Manning / math.Cbrt(h) / h
	// The next u solves u·(linear + k·|u|) = free.
	linear := 1 + k*(math.Hypot(u, sideways)-math.Abs(u))
	u = 2 * free / (linear + math.Sqrt(linear*linear+4*k*math.Abs(free)))
	return u, u * h
}
