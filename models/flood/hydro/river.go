package hydro

import "math"

// passedThrough is the share of the peak that leaves a reach once it has filled.
const passedThrough = 0.95

// River is a reach with its ways in and out. Cells are indexes of Terrain.Bed.
type River struct {
	Terrain  Terrain
	Settings Settings
	Inlets   []int // share the flow equally
	Outlets  []Outlet
	// The flow rises from nothing for RampSeconds, then holds until Seconds. If it
	// has not yet passed through the reach by then, it holds until it has, or until
	// MostSeconds.
	RampSeconds, Seconds, MostSeconds float64
}

// Outlet is a cell that drains at normal depth, as if the river ran on down Slope.
type Outlet struct {
	Cell  int
	Slope float64
}

// Flood is the water at the end of a run.
type Flood struct {
	*Solver
	Steps           int
	Entered, Exited float64 // cubic metres
}

// Flood runs a peak flow, in cubic metres a second, over the dry terrain.
func (r *River) Flood(peak float64) Flood {
	f := Flood{Solver: NewSolver(r.Terrain, r.Settings)}
	area := r.Terrain.CellSize * r.Terrain.CellSize
	inletArea := area * float64(len(r.Inlets))
	draining := make([]float64, len(r.Outlets))
	for now, filling := 0.0, true; now < r.Seconds || filling && now < r.MostSeconds; f.Steps++ {
		dt := f.StableStep()
		if now < r.Seconds {
			dt = min(dt, r.Seconds-now)
		}
		for i, outlet := range r.Outlets {
			h := max(f.Depth(outlet.Cell), 0)
			draining[i] = h * math.Cbrt(h*h) * math.Sqrt(outlet.Slope) / r.Settings.Manning * dt / r.Terrain.CellSize
		}
		f.Step(dt)
		exiting := 0.0
		for i, outlet := range r.Outlets {
			depth := f.Depth(outlet.Cell)
			drained := min(draining[i], depth)
			f.SetDepth(outlet.Cell, depth-drained)
			exiting += drained * area
		}
		f.Exited += exiting
		filling = exiting < passedThrough*peak*dt
		now += dt
		entering := peak * min(now/r.RampSeconds, 1) * dt
		for _, inlet := range r.Inlets {
			f.SetDepth(inlet, f.Depth(inlet)+entering/inletArea)
		}
		f.Entered += entering
	}
	return f
}
