package hydro

import "math"

// plainSolver is the scheme as the papers give it: every cell, three passes and
// math.Pow. It is the oracle for Solver, and its rival in the benchmark.
type plainSolver struct {
	Terrain
	Settings
	depth []float64
	flow  [2][]float64 // through each cell's east face, and its south face
	next  [2][]float64
}

func newPlainSolver(t Terrain, s Settings) *plainSolver {
	field := func() []float64 { return make([]float64, len(t.Bed)) }
	return &plainSolver{t, s, field(), [2][]float64{field(), field()}, [2][]float64{field(), field()}}
}

// eachFace visits the faces between cells, with the stride along their axis.
func (p *plainSolver) eachFace(visit func(axis, from, stride int)) {
	for i := range p.Bed {
		if (i+1)%p.Columns != 0 {
			visit(0, i, 1)
		}
		if i+p.Columns < len(p.Bed) {
			visit(1, i, p.Columns)
		}
	}
}

func (p *plainSolver) Step(dt float64) {
	leaving := make([]float64, len(p.Bed))
	donor := func(axis, from, stride int) int {
		if p.next[axis][from] > 0 {
			return from
		}
		return from + stride
	}
	p.eachFace(func(axis, from, stride int) {
		p.next[axis][from] = p.momentum(p.flow[axis], from, stride, dt)
		leaving[donor(axis, from, stride)] += math.Abs(p.next[axis][from]) * dt / p.CellSize
	})
	p.eachFace(func(axis, from, stride int) {
		if d := donor(axis, from, stride); leaving[d] > max(p.depth[d], 0) {
			p.next[axis][from] *= max(p.depth[d], 0) / leaving[d]
		}
	})
	p.eachFace(func(axis, from, stride int) {
		moved := p.next[axis][from] * dt / p.CellSize
		p.depth[from] -= moved
		p.depth[from+stride] += moved
	})
	p.flow, p.next = p.next, p.flow
}

func (p *plainSolver) momentum(flow []float64, from, stride int, dt float64) float64 {
	to := from + stride
	w1, w2 := p.Bed[from]+p.depth[from], p.Bed[to]+p.depth[to]
	h := math.Max(w1, w2) - math.Max(p.Bed[from], p.Bed[to])
	if h <= p.DryDepth {
		return 0
	}
	q, before, after := flow[from], flow[from], flow[from]
	if from >= stride && flow[from-stride] != 0 {
		before = flow[from-stride]
	}
	if flow[to] != 0 {
		after = flow[to]
	}
	return (p.Theta*q + (1-p.Theta)*(before+after)/2 - gravity*h*dt*(w2-w1)/p.CellSize) /
		(1 + gravity*dt*p.Manning*p.Manning*math.Abs(q)/math.Pow(h, 7.0/3))
}
