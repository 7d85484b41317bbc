package hydro

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// edges moves water in and out at a river's inflows, outlets and sea. Like the
// solver, it does its costly work once for a few steps.
type edges struct {
	river  *River
	solver *solver
	area   float64 // of a cell
	land   float64 // of all that rain falls on, once some has

	inlets  []inlet
	outlets []outlet
	drains  []drain // the outlets that were wet at the survey
	shore   []shore

	level, levelRise float64 // of the sea after the last step, and in each
}

type inlet struct {
	at   int
	gain float32 // metres in a step
}

type outlet struct {
	at         int
	conveyance float64 // √slope ÷ n, for each metre of a cell's side
}

// A drain loses rate × the square of its depth in a step.
type drain struct {
	at         int
	rate, loss float32
}

type shore struct {
	at  int
	bed float64
}

func newEdges(r *River, s *solver) edges {
	e := edges{river: r, solver: s, area: r.Terrain.CellSize * r.Terrain.CellSize}
	watch := func(cell int) int {
		s.reached.add(s.place(cell))
		return s.place(cell)
	}
	for _, inflow := range r.Inflows {
		for _, cell := range inflow.Cells {
			e.inlets = append(e.inlets, inlet{at: watch(cell)})
		}
	}
	for _, o := range r.Outlets {
		e.outlets = append(e.outlets, outlet{s.place(o.Cell), math.Sqrt(o.Slope) / r.Settings.manning(o.Cell) / r.Terrain.CellSize})
	}
	for _, cell := range r.Sea.Cells {
		e.shore = append(e.shore, shore{watch(cell), r.Terrain.Bed[cell]})
	}
	return e
}

// expectedDepth returns how deep the inflows will soon make their cells: at least the
// critical depth. Without it, a long first step could pile a tower of water on one.
func (e *edges) expectedDepth(soon, size float64) float64 {
	perMetre := 0.0
	for _, inflow := range e.river.Inflows {
		perMetre = max(perMetre, inflow.Flow.At(soon, size)/float64(len(inflow.Cells))/e.river.Terrain.CellSize)
	}
	return cubeRoot(perMetre * perMetre / gravity)
}

func cubeRoot(x float64) float64 {
	return float64(vec.CubeRoot(vec.Of(float32(x) + thinnest)).GetElem(0))
}

// survey prepares some steps of dt.
func (e *edges) survey(now, dt float64, steps int, size float64) {
	span := dt * float64(steps)
	inlets := e.inlets
	for _, inflow := range e.river.Inflows {
		count := len(inflow.Cells)
		gain := float32(max(inflow.Flow.At(now+span/2, size), 0) * dt / e.area / float64(count))
		for i := range count {
			inlets[i].gain = gain
		}
		inlets = inlets[count:]
	}
	e.drains = e.drains[:0]
	for _, o := range e.outlets {
		if depth := e.solver.depth[o.at]; depth > e.solver.dry {
			e.drains = append(e.drains, drain{at: o.at, rate: float32(o.conveyance * dt / cubeRoot(float64(depth)))})
		}
	}
	e.level = e.river.Sea.Level.At(now, size)
	e.levelRise = (e.river.Sea.Level.At(now+span, size) - e.level) / float64(steps)
}

// beforeStep reads the drains' depths where the faces read them, so that a steady flood does not depend on the step.
func (e *edges) beforeStep() {
	for i := range e.drains {
		d := &e.drains[i]
		depth := positive(e.solver.depth[d.at])
		d.loss = d.rate * depth * depth
	}
}

func (e *edges) afterStep(balance *Balance) {
	depth := e.solver.depth
	var entered, exited float64
	for _, in := range e.inlets {
		e.solver.pour(in.at, in.gain)
		entered += float64(in.gain)
	}
	for _, d := range e.drains {
		loss := positive(depth[d.at])
		if d.loss < loss {
			loss = d.loss
		}
		e.solver.pour(d.at, -loss)
		exited += float64(loss)
	}
	e.level += e.levelRise
	fromSea := 0.0
	for _, cell := range e.shore {
		held := positive(float32(e.level - cell.bed))
		fromSea += float64(held - depth[cell.at])
		depth[cell.at] = held
	}
	if fromSea > 0 {
		entered += fromSea
	} else {
		exited -= fromSea
	}
	balance.Entered += entered * e.area
	balance.Exited += exited * e.area
}

// positive is max(x, 0), which would be a call.
func positive(x float32) float32 {
	if x > 0 {
		return x
	}
	return 0
}
