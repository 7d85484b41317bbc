package rewrite

import (
	"bytes"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Processors disagree on the sign and payload of a NaN that arithmetic makes.
// Cleaning every result would cure that, but slows float code by a half or more. But more
// arithmetic, a comparison or a truncation cannot tell NaNs apart, so a result
// needs cleaning only on its way to a use that sees bits. A NaN that was loaded
// or is a constant must keep its bits, so it must never be cleaned.
//
// flow.go builds a graph of where each float in a function may come from. This
// file works back through it from the uses, and cleans at the last point where
// a value is sure to be a result of arithmetic.

// A source is the set of things that a value may be. Its low bits are
// [wasm.Shape]s: a result of arithmetic in that shape, whose NaNs are not
// canonical yet. The empty set is a value that is never NaN.
type source uint8

const (
	arithmetic = source(wasm.ShapeF32 | wasm.ShapeF64 | wasm.ShapeF32x4 | wasm.ShapeF64x2)
	exact      = arithmetic + 1 // bits that must be kept
)

// A value is an index into a graph's nodes.
type value int32

// The values that need no node of their own.
const (
	neverNaN value = iota
	exactValue
)

const noSite = -1

type node struct {
	source source
	// site is the instruction that leaves just this value on top of the stack.
	site int32
	// carries is set for an instruction such as neg, which makes a new value of
	// this shape from its operands' bits. Otherwise the value is one of its inputs.
	carries wasm.Shape
	inputs  []value
	users   []value
	handled uint16 // the blind shapes that demand has been called with
}

// A use reads a value, and cannot tell NaNs of the blind shape apart.
type use struct {
	of    value
	blind wasm.Shape
}

type graph struct {
	nodes []node
	uses  []use
}

func newGraph() graph { return graph{nodes: []node{neverNaN: {}, exactValue: {source: exact}}} }

func (g *graph) add(n node, inputs ...value) value {
	g.nodes = append(g.nodes, n)
	v := value(len(g.nodes) - 1)
	for _, input := range inputs {
		g.link(input, v)
	}
	return v
}

func (g *graph) link(from, to value) {
	if from != to && from != neverNaN {
		g.nodes[to].inputs = append(g.nodes[to].inputs, from)
		g.nodes[from].users = append(g.nodes[from].users, to)
	}
}

func (g *graph) use(v value, blind wasm.Shape) {
	if v > exactValue {
		g.uses = append(g.uses, use{v, blind})
	}
}

// spread gives every node the sources of its inputs.
func (g *graph) spread() {
	pending := make([]value, len(g.nodes))
	for i := range pending {
		pending[i] = value(len(pending) - 1 - i)
	}
	for len(pending) > 0 {
		from := &g.nodes[pending[len(pending)-1]]
		pending = pending[:len(pending)-1]
		for _, user := range from.users {
			to, gained := &g.nodes[user], from.source
			if to.carries != 0 && gained&arithmetic != 0 {
				gained = source(to.carries)
			}
			if gained&^to.source != 0 {
				to.source |= gained
				pending = append(pending, user)
			}
		}
	}
}

// demand marks enough sites that no use sees a NaN that is not canonical.
func (g *graph) demand(cleanings []wasm.Shape) {
	for pending := g.uses; len(pending) > 0; {
		u := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		n := &g.nodes[u.of]
		if n.source&arithmetic&^source(u.blind) == 0 || n.handled&(1<<u.blind) != 0 {
			continue
		}
		n.handled |= 1 << u.blind
		if oneShape := n.source&(n.source-1) == 0; oneShape && n.site != noSite {
			cleanings[n.site] = wasm.Shape(n.source)
			continue
		}
		for _, input := range n.inputs {
			pending = append(pending, use{input, u.blind})
		}
	}
}

// findCleanings returns, for each instruction, the shape in which its result
// must be cleaned, or zero.
func findCleanings(m *wasm.Module, f *wasm.Function, body wasm.Body, mode NaNMode) []wasm.Shape {
	cleanings := make([]wasm.Shape, len(body.Instructions))
	found := false
	for i, in := range body.Instructions {
		if info := in.Op.Info(); mode != Nowhere && info != nil && makesNaN(info) {
			cleanings[i], found = info.ResultShape, true
		}
	}
	if found && mode == WhereVisible {
		if g, ok := trace(m, f, body); ok {
			clear(cleanings)
			g.spread()
			g.demand(cleanings)
		}
	}
	return cleanings
}

func makesNaN(info *wasm.Info) bool {
	return info.ResultShape != 0 && !info.KeepsNaN && info.ParamShapes[0] != 0
}

var (
	nan32 = []byte{0, 0, 0xc0, 0x7f}
	nan64 = []byte{0, 0, 0, 0, 0, 0, 0xf8, 0x7f}
)

// clean makes the value on top of the stack canonical, if it is NaN.
func (e *editor) clean(shape wasm.Shape) {
	switch shape {
	case wasm.ShapeF32:
		e.cleanScalar(e.local(wasm.F32), wasm.F32Ge, wasm.F32Const, nan32)
	case wasm.ShapeF64:
		e.cleanScalar(e.local(wasm.F64), wasm.F64Ge, wasm.F64Const, nan64)
	case wasm.ShapeF32x4:
		e.cleanVector(wasm.F32x4Eq, bytes.Repeat(nan32, 4))
	case wasm.ShapeF64x2:
		e.cleanVector(wasm.F64x2Eq, bytes.Repeat(nan64, 2))
	}
}

// cleanScalar branches, which the processor predicts, so that the value's users
// need not wait for the test. x >= x is one jump on amd64, where x == x is two.
func (e *editor) cleanScalar(x uint32, atLeast, constant wasm.Op, nan []byte) {
	c := e.code.Op(wasm.LocalSet, x).Block()
	c = c.Op(wasm.LocalGet, x).Op(wasm.LocalGet, x).Op(atLeast).Op(wasm.BrIf, 0)
	e.code = c.Op(constant).Bytes(nan...).Op(wasm.LocalSet, x).Op(wasm.End).Op(wasm.LocalGet, x)
}

func (e *editor) cleanVector(equal wasm.Op, nans []byte) {
	x := e.local(wasm.V128)
	c := e.code.Op(wasm.LocalTee, x).Op(wasm.V128Const).Bytes(nans...)
	e.code = c.Op(wasm.LocalGet, x).Op(wasm.LocalGet, x).Op(equal).Op(wasm.V128Bitselect)
}
