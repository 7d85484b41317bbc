package rewrite

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Tracing costs a step for each float local at each branch. A function that
// would take more than these allow has every result cleaned instead, which keeps
// admission's time linear and its memory bounded.
const (
	traceStepsPerByte = 32
	maxTraceSteps     = 1 << 21
)

// A tracer follows floats through one function's stack, locals and branches.
// Compilers reuse a local for unrelated values, so it follows each assignment,
// and not each local.
type tracer struct {
	graph
	m      *wasm.Module
	slots  []int   // for each local, its index in locals, or -1 if it cannot hold a float
	locals []value // what the float locals hold now
	stack  []value
	blocks []block
	ended  bool // control does not reach the next instruction
	steps  int  // that are left
}

// A state is the float locals, then the operands that a branch carries.
type state []value

type block struct {
	op      wasm.Op
	height  int
	results int
	arity   int    // operands that a branch to it carries
	target  state  // where branches arrive; nil until one does
	joins   []bool // which values of target are nodes of this block
	other   state  // how the else arm starts
}

func trace(m *wasm.Module, f *wasm.Function, body wasm.Body) (g *graph, ok bool) {
	t := tracer{graph: newGraph(), m: m, steps: min(traceStepsPerByte*len(f.Code), maxTraceSteps)}
	signature := m.Types[f.Type]
	for i, local := range m.LocalsOf(f) {
		t.slots = append(t.slots, -1)
		if local.HoldsFloats() {
			t.slots[i] = len(t.locals)
			t.locals = append(t.locals, neverNaN)
			if i < len(signature.Params) {
				t.locals[t.slots[i]] = exactValue
			}
		}
	}
	t.blocks = []block{{op: wasm.Block, arity: len(signature.Results), results: len(signature.Results)}}
	for i, in := range body.Instructions {
		if t.step(int32(i), in); t.steps < 0 {
			return nil, false
		}
	}
	t.consume(len(signature.Results), 0)
	return &t.graph, true
}

func (t *tracer) push(v value) { t.stack = append(t.stack, v) }

// pop returns the top n values, which stay valid until the next push.
func (t *tracer) pop(n int) []value {
	rest := len(t.stack) - n
	popped := t.stack[rest:]
	t.stack = t.stack[:rest]
	return popped
}

// consume stands for an instruction that sees its operands as bits.
func (t *tracer) consume(operands, results int) {
	for _, v := range t.pop(operands) {
		t.use(v, 0)
	}
	for range results {
		t.push(exactValue)
	}
}

// oneOf returns a value that is one of the choices, and can be cleaned at site.
func (t *tracer) oneOf(site int32, choices ...value) value {
	if greatest := slices.Max(choices); greatest <= exactValue {
		return greatest
	}
	return t.add(node{site: site}, choices...)
}

func (t *tracer) step(site int32, in wasm.Instruction) {
	t.steps--
	switch in.Op {
	case wasm.LocalGet, wasm.LocalSet, wasm.LocalTee:
		t.local(site, in)
	case wasm.Drop:
		t.pop(1)
	case wasm.Select, wasm.SelectTyped:
		t.push(t.oneOf(site, t.pop(3)[:2]...))
	case wasm.F32Const, wasm.F64Const, wasm.V128Const:
		t.push(constant(in))
	case wasm.Call:
		s := t.m.SignatureOf(in.A)
		t.consume(len(s.Params), len(s.Results))
	case wasm.CallIndirect:
		s := t.m.Types[in.A]
		t.consume(len(s.Params)+1, len(s.Results))
	case wasm.GlobalGet, wasm.RefNull, wasm.RefFunc:
		t.consume(0, 1)
	case wasm.GlobalSet:
		t.consume(1, 0)
	case wasm.TableGet, wasm.RefIsNull:
		t.consume(1, 1)
	case wasm.TableSet:
		t.consume(2, 0)
	case wasm.TableGrow:
		t.consume(2, 1)
	case wasm.TableFill:
		t.consume(3, 0)
	default:
		if info := in.Op.Info(); info != nil {
			t.operate(site, info)
		} else {
			t.control(in)
		}
	}
}

func (t *tracer) local(site int32, in wasm.Instruction) {
	v, slot := exactValue, t.slots[in.A]
	if in.Op != wasm.LocalGet {
		if assigned := t.pop(1)[0]; slot >= 0 {
			t.locals[slot] = assigned
		}
	}
	if slot >= 0 {
		v = t.locals[slot]
	}
	if in.Op != wasm.LocalSet {
		t.push(t.oneOf(site, v))
	}
}

func constant(in wasm.Instruction) value {
	// The bits follow an opcode of one or two bytes. A vector may be read in either shape.
	data := in.Raw[len(in.Raw)%4:]
	for lane := range slices.Chunk(data, 4) {
		if in.Op != wasm.F64Const && math.IsNaN(float64(math.Float32frombits(binary.LittleEndian.Uint32(lane)))) {
			return exactValue
		}
	}
	for lane := range slices.Chunk(data, 8) {
		if in.Op != wasm.F32Const && math.IsNaN(math.Float64frombits(binary.LittleEndian.Uint64(lane))) {
			return exactValue
		}
	}
	return neverNaN
}

func (t *tracer) operate(site int32, info *wasm.Info) {
	operands := t.pop(len(info.Params))
	for i, v := range operands {
		t.use(v, info.ParamShapes[i])
	}
	switch {
	case info.KeepsNaN:
		t.push(t.add(node{source: exact, site: noSite, carries: info.ResultShape}, operands...))
	case makesNaN(info):
		t.push(t.add(node{source: source(info.ResultShape), site: site}))
	case info.ResultShape != 0:
		t.push(neverNaN) // converted from an integer
	case len(info.Results) > 0:
		t.push(exactValue)
	}
}

func (t *tracer) control(in wasm.Instruction) {
	switch in.Op {
	case wasm.Block, wasm.Loop, wasm.If:
		t.open(in)
	case wasm.Else:
		b := &t.blocks[len(t.blocks)-1]
		t.fallInto(b)
		t.resume(b, b.other)
		b.other = nil
	case wasm.End:
		t.close()
	case wasm.Return:
		t.branch(&t.blocks[0], t.snapshot(t.blocks[0].arity))
	case wasm.Br, wasm.BrIf, wasm.BrTable:
		if in.Op != wasm.Br {
			t.pop(1)
		}
		for _, depth := range in.Targets() {
			if b := &t.blocks[len(t.blocks)-1-int(depth)]; t.steps >= 0 {
				t.branch(b, t.snapshot(b.arity))
			}
		}
	}
	t.ended = in.Op == wasm.Unreachable || in.Op == wasm.Return || in.Op == wasm.Br || in.Op == wasm.BrTable
}

func (t *tracer) snapshot(operands int) state {
	t.steps -= len(t.locals) + operands
	return append(append(state{}, t.locals...), t.stack[len(t.stack)-operands:]...)
}

func (t *tracer) resume(b *block, s state) {
	copy(t.locals, s)
	t.stack = append(t.stack[:b.height], s[len(t.locals):]...)
}

func (t *tracer) open(in wasm.Instruction) {
	if in.Op == wasm.If {
		t.pop(1)
	}
	s := t.m.BlockSignature(in)
	b := block{op: in.Op, height: len(t.stack) - len(s.Params), arity: len(s.Results), results: len(s.Results)}
	switch in.Op {
	case wasm.If:
		b.other = t.snapshot(len(s.Params))
	case wasm.Loop:
		// The branches back are not known yet, so every value needs its join now.
		b.arity = len(s.Params)
		t.branch(&b, t.snapshot(b.arity))
		for i := range b.target {
			t.join(&b, i)
		}
		t.resume(&b, b.target)
	}
	t.blocks = append(t.blocks, b)
}

func (t *tracer) close() {
	b := &t.blocks[len(t.blocks)-1]
	t.blocks = t.blocks[:len(t.blocks)-1]
	if b.op == wasm.Loop && !t.ended {
		return
	}
	t.fallInto(b)
	if b.other != nil {
		t.branch(b, b.other) // an if with no else
	}
	if b.op == wasm.Loop || b.target == nil {
		// What follows never runs, but it must find its operands.
		t.stack = append(t.stack[:b.height], make([]value, b.results)...)
		return
	}
	t.resume(b, b.target)
}

func (t *tracer) fallInto(b *block) {
	if !t.ended {
		t.branch(b, t.snapshot(b.arity))
	}
}

func (t *tracer) branch(b *block, s state) {
	if b.target == nil {
		b.target, b.joins = s, make([]bool, len(s))
		return
	}
	for i, v := range s {
		if v != b.target[i] {
			t.link(v, t.join(b, i))
		}
	}
}

// join returns the node that stands for all that branches bring to b.target[i].
func (t *tracer) join(b *block, i int) value {
	if !b.joins[i] {
		b.target[i], b.joins[i] = t.add(node{site: noSite}, b.target[i]), true
	}
	return b.target[i]
}
