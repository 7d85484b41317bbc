package hydro

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Watch asks a flood for its history and its speeds, which cost too much to keep for every year.
type Watch struct {
	Seconds float64 // between the rows of the history; zero for none, and no speeds
	Cells   []int
}

// shallowest is the depth under which water has no speed worth a map: a film on a slope runs fast, and harms nothing.
const shallowest = 0.03

// Record is what a Watch saw.
type Record struct {
	// History has rows of the time, each cell's depth, and the flow through each breach and then each culvert.
	History [][]float64
	fastest []float32 // for each place
	steps   int
}

// Speed returns a watched flood's greatest in a cell, or a steady one's at its end.
func (f *Flood) Speed(cell int) float64 {
	if f.river.Steady {
		return f.solver.speedAt(f.solver.place(cell))
	}
	return float64(f.fastest[f.solver.place(cell)])
}

func (f *Flood) watch(now float64) {
	w, s := &f.river.Watch, f.solver
	if w.Seconds == 0 {
		return
	}
	if now >= float64(len(f.History))*w.Seconds {
		row := []float64{now}
		for _, cell := range w.Cells {
			row = append(row, float64(positive(s.depth[s.place(cell)])))
		}
		for _, breach := range f.Breaches {
			row = append(row, breach.Flow)
		}
		for _, culvert := range f.Culverts {
			row = append(row, culvert.Flow)
		}
		f.History = append(f.History, row)
	}
	if f.fastest == nil {
		f.fastest = make([]float32, len(s.depth))
	}
	if f.steps++; f.river.Steady || f.steps%stepsPerLook != 0 {
		return
	}
	for _, block := range s.reached.list() {
		for at := int(block); at < int(block)+vec.Lanes; at++ {
			f.fastest[at] = max(f.fastest[at], float32(s.speedAt(at)))
		}
	}
}

// speedAt returns the speed in the middle of a cell. A face counts by its flow, so that one against a bank does not.
func (s *solver) speedAt(at int) float64 {
	if s.depth[at] < shallowest {
		return 0
	}
	along := func(axis, before int) float64 {
		in, out := math.Abs(float64(s.flow[axis][before])), math.Abs(float64(s.flow[axis][at]))
		return (in*float64(s.speed[axis][before]) + out*float64(s.speed[axis][at])) / max(in+out, thinnest)
	}
	return math.Hypot(along(eastward, at-1), along(southward, at-s.stride))
}
