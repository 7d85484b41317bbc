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
	fastest []float32 // the square of the speed, for each place
}

// Speed returns a watched flood's greatest in a cell, or a steady one's at its end.
func (f *Flood) Speed(cell int) float64 {
	return math.Sqrt(float64(f.fastest[f.solver.place(cell)]))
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
}

// keepFastest notes the speeds in the middles of some blocks' cells, if the flood is watched.
func (f *Flood) keepFastest(blocks []int32) {
	if f.fastest == nil {
		return
	}
	s := f.solver
	depth, fastest, least, stride := vec.Over(s.depth), vec.Over(f.fastest), vec.Of(shallowest), s.stride
	east, south, eastFlow, southFlow := vec.Over(s.speed[eastward]), vec.Over(s.speed[southward]), vec.Over(s.flow[eastward]), vec.Over(s.flow[southward])
	for _, block := range blocks {
		at := int(block)
		u := middleSpeed(east.Load(at-1), eastFlow.Load(at-1).Abs(), east.Load(at), eastFlow.Load(at).Abs())
		v := middleSpeed(south.Load(at-stride), southFlow.Load(at-stride).Abs(), south.Load(at), southFlow.Load(at).Abs())
		fastest.Store(at, vec.Larger(fastest.Load(at), vec.Keep(depth.Load(at).GreaterEqual(least), u.Mul(u).Add(v.Mul(v)))))
	}
}

// middleSpeed counts each of two faces by its flow, so that one against a bank does not.
func middleSpeed(in, inFlow, out, outFlow vec.F) vec.F {
	return in.Mul(inFlow).Add(out.Mul(outFlow)).Div(inFlow.Add(outFlow).Add(vec.Of(thinnest)))
}
