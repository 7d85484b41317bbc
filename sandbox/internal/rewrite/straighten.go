package rewrite

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

const (
	// maxLoopDepth bounds how often the table is repeated. Deeper functions are left as they are.
	maxLoopDepth = 16
	// A function is also left if it is longer than maxStraightenBytes, or would
	// grow more than maxGrowth times. Compiled code that runs often is neither.
	maxStraightenBytes, maxGrowth = 1 << 19, 4
	// maxQuickEntries is how many comparisons are cheaper than a br_table.
	maxQuickEntries = 4
	// maxClearedLocals is more than Go's compiler has registers.
	maxClearedLocals = 64
)

// A region is a run of steps that becomes a loop, or the whole function.
//
// A branch cannot enter a loop in the middle. So such a jump still sets pc, and
// the region starts by sending it on to the right part.
type region struct {
	first, last int
	parent      *region
	parts       []part
	entries     []int // the steps that jumps from outside go to
	base        int   // labels that are open outside the region's blocks, while it is written
	open        int   // its blocks that are not closed yet
}

// A part is one step of a region, or a loop in it.
type part struct {
	first int
	loop  *region
}

func (r *region) holds(step int) bool { return r.first <= step && step <= r.last }

func (r *region) partOf(step int) int {
	i, exact := slices.BinarySearchFunc(r.parts, step, func(p part, step int) int { return p.first - step })
	if exact {
		return i
	}
	return i - 1
}

// straighten returns f's code with real branches in place of its dispatch loop, or nil.
func straighten(m *wasm.Module, f *wasm.Function, body wasm.Body) wasm.Code {
	if len(f.Code) > maxStraightenBytes {
		return nil
	}
	d := findDispatch(body.Instructions)
	if d == nil {
		return nil
	}
	s := straightener{dispatch: d, innermost: make([]*region, len(d.steps)), clear: clearLocals(m, f, d)}
	whole := &region{last: len(d.steps) - 1}
	if !s.divide(whole, loopEnds(d), 0) {
		return nil
	}
	for _, j := range d.jumps {
		for r := s.innermost[j.to]; !r.holds(j.from); r = r.parent {
			if len(r.entries) <= maxQuickEntries && !slices.Contains(r.entries, j.to) {
				r.entries = append(r.entries, j.to)
			}
		}
	}
	s.copy(d.before)
	s.writeRegion(whole, 0)
	if s.copy(d.after); len(s.code) > maxGrowth*len(f.Code) {
		return nil
	}
	return s.code
}

// loopEnds returns, for each step, the last step of the loop that starts there, or -1.
// Loops that would overlap are lengthened until they nest.
func loopEnds(d *dispatch) []int {
	ends := slices.Repeat([]int{-1}, len(d.steps))
	for _, j := range d.jumps {
		if j.to <= j.from {
			ends[j.to] = max(ends[j.to], j.from)
		}
	}
	for first := len(ends) - 1; first >= 0; first-- {
		for step := first + 1; step <= ends[first]; step = max(step, ends[step]) + 1 {
			ends[first] = max(ends[first], ends[step])
		}
	}
	return ends
}

// clearLocals returns code that zeroes the locals which are still zero as the
// table is first entered. It changes nothing there, but tells the engine that
// their values need not be kept alive around each loop for that path's sake.
func clearLocals(m *wasm.Module, f *wasm.Function, d *dispatch) (c wasm.Code) {
	for i, t := range f.Locals[:min(len(f.Locals), maxClearedLocals)] {
		local := uint32(len(m.Types[f.Type].Params) + i)
		assigns := func(in wasm.Instruction) bool {
			return (in.Op == wasm.LocalSet || in.Op == wasm.LocalTee) && in.A == local
		}
		if zero, ok := zeros[t]; ok && local != d.pc && !slices.ContainsFunc(d.before, assigns) {
			c = c.Bytes(zero...).Op(wasm.LocalSet, local)
		}
	}
	return c
}

var zeros = map[wasm.Type]wasm.Code{
	wasm.I64: wasm.Code{}.Op(wasm.I64Const, 0),
	wasm.F32: wasm.Code{}.Op(wasm.F32Const).Bytes(make([]byte, 4)...),
	wasm.F64: wasm.Code{}.Op(wasm.F64Const).Bytes(make([]byte, 8)...),
}

type straightener struct {
	*dispatch
	innermost []*region // of each step
	clear     wasm.Code
	code      wasm.Code
}

func (s *straightener) divide(r *region, ends []int, depth int) bool {
	for step := r.first; step <= r.last; step++ {
		p := part{first: step}
		s.innermost[step] = r
		if ownStart := step == r.first && r.parent != nil; ends[step] >= 0 && !ownStart {
			p.loop = &region{first: step, last: ends[step], parent: r, entries: []int{step}}
			if depth == maxLoopDepth || !s.divide(p.loop, ends, depth+1) {
				return false
			}
			step = p.loop.last
		}
		r.parts = append(r.parts, p)
	}
	return true
}

func (s *straightener) copy(code []wasm.Instruction) {
	for _, in := range code {
		s.code = s.code.Bytes(in.Raw...)
	}
}

func (s *straightener) setPC(step int) {
	s.code = s.code.I32(int32(s.firstPC[step])).Op(wasm.LocalSet, s.pc)
}

// writeRegion writes a loop, with a block for each part that ends where the
// part starts. The whole function's loop is a block, since nothing jumps to it.
func (s *straightener) writeRegion(r *region, labels int) {
	if r.parent == nil {
		s.code, r.entries = s.code.Block(), []int{0}
	} else {
		s.code = s.code.Loop()
	}
	r.base, r.open = labels+1, len(r.parts)
	for range r.parts {
		s.code = s.code.Block()
	}
	s.writeEntry(r)
	for i, p := range r.parts {
		if p.loop != nil && i > 0 {
			s.setPC(p.first) // for falling into it
		}
		s.code = s.code.Op(wasm.End)
		if r.open--; p.loop != nil {
			s.writeRegion(p.loop, r.base+r.open)
		} else {
			s.writeStep(p.first)
		}
	}
	s.code = s.code.Op(wasm.End)
}

func (s *straightener) writeEntry(r *region) {
	for _, step := range r.entries[:min(len(r.entries), maxQuickEntries)] {
		s.code = s.code.Op(wasm.LocalGet, s.pc).I32(int32(s.firstPC[step])).Op(wasm.I32Eq).Op(wasm.BrIf, uint32(r.partOf(step)))
	}
	if len(r.entries) <= maxQuickEntries && r.parent != nil {
		s.code = s.code.Bytes(s.clear...) // no jump gets here
	}
	var table []uint32
	for _, step := range s.stepOf[s.firstPC[r.first]:] {
		if !r.holds(step) {
			break
		}
		table = append(table, uint32(r.partOf(step)))
	}
	s.code = s.code.Op(wasm.LocalGet, s.pc).I32(int32(s.firstPC[r.first])).Op(wasm.I32Sub)
	s.code = s.code.Op(wasm.BrTable, append([]uint32{uint32(len(table) - 1)}, table...)...)
}

func (s *straightener) writeStep(step int) {
	r := s.innermost[step]
	labels := uint32(r.base + r.open)
	for _, in := range s.steps[step] {
		switch in.Op {
		case jumpOp:
			s.writeJump(jump{step, int(in.A)}, labels)
		case leaveOp:
			s.code = s.code.Op(wasm.Br, labels+in.A)
		case leaveIfOp:
			s.code = s.code.Op(wasm.BrIf, labels+in.A)
		default:
			s.code, labels = s.code.Bytes(in.Raw...), nest(labels, in)
		}
	}
}

func (s *straightener) writeJump(j jump, labels uint32) {
	r := s.innermost[j.from]
	for !r.holds(j.to) {
		r = r.parent
	}
	// Labels count from 1 at the outside. A jump back can only be to the start of r.
	label := r.base
	if j.to > j.from {
		label += len(r.parts) - r.partOf(j.to)
	}
	if j.to <= j.from || s.innermost[j.to] != r {
		s.setPC(j.to)
	}
	s.code = s.code.Op(wasm.Br, labels-uint32(label))
}
