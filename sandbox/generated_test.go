package sandbox

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

var modules = flag.Uint64("modules", 24, "how many modules to generate")

var valueTypes = []wasm.Type{wasm.I32, wasm.I64, wasm.F32, wasm.F64, wasm.V128}

const functionsPerModule = 25

// The first two locals: the parameter, which only a dispatch loop reads, and a count that bounds the loops.
const pc, fuel = 0, 1

// A generator writes random functions in which loaded NaNs, constant NaNs and
// computed NaNs meet in locals, branches, loops, calls and vector lanes.
type generator struct {
	*rand.Rand
	*builder
	perType  int // locals; with many, the engine runs out of registers
	code     wasm.Code
	labels   []label
	makers   map[wasm.Type][]wasm.Op
	identity map[wasm.Type]uint32 // a function from the type to itself
	global   map[wasm.Type]uint32
	reverse  uint32 // a function of many values, which is also the table's only entry
}

type label struct {
	carries wasm.Type // or 0
	loops   bool
}

func generate(t testing.TB, seed uint64) []byte {
	g := generator{
		Rand: rand.New(rand.NewPCG(seed, 0)), builder: newBuilder(t), perType: []int{2, 3, 24}[seed%3],
		makers: map[wasm.Type][]wasm.Op{}, identity: map[wasm.Type]uint32{}, global: map[wasm.Type]uint32{},
	}
	for _, op := range computations() {
		info, weight := op.Info(), 1
		if info.ResultShape != 0 || info.ParamShapes[0] != 0 {
			weight = 10
		}
		g.makers[info.Results[0]] = append(g.makers[info.Results[0]], slices.Repeat([]wasm.Op{op}, weight)...)
	}
	locals := []wasm.Type{wasm.I32}
	for _, t := range valueTypes {
		locals = append(locals, slices.Repeat([]wasm.Type{t}, g.perType)...)
		same := wasm.Signature{Params: []wasm.Type{t}, Results: []wasm.Type{t}}
		g.identity[t] = g.AddFunction(same, nil, wasm.Code{}.Op(wasm.LocalGet, 0).Op(wasm.End))
		g.global[t] = uint32(len(g.Globals))
		g.Globals = append(g.Globals, wasm.Global{Type: t, Mutable: true, Init: wasm.Instruction{Raw: g.constant(t)}})
	}
	g.addReverse()
	for range functionsPerModule {
		entries := g.body(locals)
		function := g.AddFunction(wasm.Signature{Params: []wasm.Type{wasm.I32}}, locals, g.code.Op(wasm.End))
		for entry := range entries {
			g.calls = g.calls.I32(int32(entry-1)).Op(wasm.Call, function)
		}
	}
	return g.finish()
}

// body returns how many values of the parameter are worth trying.
func (g *generator) body(locals []wasm.Type) (entries int) {
	g.code, g.labels, entries = wasm.Code{}.I32(12).Op(wasm.LocalSet, fuel), nil, 1
	crowded := g.perType > 3 && g.IntN(2) == 0
	for i := 1; crowded && i < len(locals); i++ {
		g.code = g.code.I32(int32(g.operand())).Op(loads[locals[i]], 0, operandsAt).Op(wasm.LocalSet, uint32(fuel+i))
	}
	if g.IntN(3) == 0 {
		entries = g.dispatchLoop()
	}
	for range 12 / entries {
		g.statement(4)
	}
	for i := 1; i < len(locals); i++ {
		if crowded || entries > 1 && g.IntN(2) == 0 {
			g.code = advance(g.code.Op(wasm.GlobalGet, cursor).Op(wasm.LocalGet, uint32(fuel+i)).Op(stores[locals[i]], 0, 0))
		}
	}
	return entries
}

// dispatchLoop writes control flow as Go's compiler does, with jumps that make any graph.
func (g *generator) dispatchLoop() (entries int) {
	steps := 1 + g.Uint32N(40)
	var table []uint32
	g.code = g.code.Block().Loop()
	for step := range steps {
		g.code, table = g.code.Block(), append(table, slices.Repeat([]uint32{step}, 1+g.IntN(2))...)
	}
	g.code = g.code.Op(wasm.LocalGet, pc).Op(wasm.BrTable, append([]uint32{uint32(len(table) - 1)}, table...)...).Op(wasm.End)
	for step := range steps {
		toLoop := steps - 1 - step
		for range 1 + g.IntN(2) {
			g.statement(1)
			switch to := g.IntN(len(table) + 1); {
			case g.IntN(12) == 0:
				g.condition()
				g.op(wasm.BrIf, toLoop+1)
			case to < len(table) && table[to] <= step:
				g.hasFuel()
				g.code = g.code.If().I32(int32(to)).Op(wasm.LocalSet, pc).Op(wasm.Br, toLoop+1).Op(wasm.End)
			case toLoop > 0 && g.IntN(6) == 0:
				g.code = g.code.I32(int32(to)).Op(wasm.LocalSet, pc).Op(wasm.Br, toLoop)
			case toLoop > 0 && g.IntN(2) == 0:
				g.condition()
				g.code = g.code.If().I32(int32(to)).Op(wasm.LocalSet, pc).Op(wasm.Br, toLoop+1).Op(wasm.End)
			}
		}
		g.op(wasm.End)
	}
	g.op(wasm.End)
	return len(table) + 2
}

func (g *generator) op(op wasm.Op, immediates ...uint32) { g.code = g.code.Op(op, immediates...) }

func (g *generator) anyType() wasm.Type { return valueTypes[max(g.IntN(5), g.IntN(5))] }

func (g *generator) local(t wasm.Type) uint32 {
	return uint32(fuel + 1 + slices.Index(valueTypes, t)*g.perType + g.IntN(g.perType))
}

func (g *generator) operand() int { return 8 * g.IntN(len(operands)/8-1) }

func (g *generator) constant(t wasm.Type) wasm.Code {
	bits := operands[g.operand():]
	switch t {
	case wasm.F32:
		return wasm.Code{}.Op(wasm.F32Const).Bytes(bits[:4]...)
	case wasm.F64:
		return wasm.Code{}.Op(wasm.F64Const).Bytes(bits[:8]...)
	case wasm.V128:
		return wasm.Code{}.Op(wasm.V128Const).Bytes(bits[:16]...)
	case wasm.I64:
		return wasm.Code{}.Op(wasm.I64Const, g.Uint32N(128))
	}
	return wasm.Code{}.I32(g.Int32N(3) - 1)
}

func (g *generator) inside(l label, body func()) {
	g.labels = append(g.labels, l)
	body()
	g.labels = g.labels[:len(g.labels)-1]
	g.op(wasm.End)
}

// condition is sometimes known only at run time, and sometimes changes as a loop turns.
func (g *generator) condition() {
	g.op(wasm.LocalGet, fuel)
	g.value(wasm.I32, 1)
	g.code = g.code.Op(i32Add).I32(1).Op(wasm.I32And)
}

func (g *generator) hasFuel() {
	g.code = g.code.Op(wasm.LocalGet, fuel).I32(1).Op(wasm.I32Sub).Op(wasm.LocalTee, fuel).I32(0).Op(i32GtS)
	g.code = g.code.Op(wasm.LocalGet, fuel).I32(3).Op(wasm.I32And).I32(0).Op(i32GtS).Op(wasm.I32And)
}

func (g *generator) leaf(t wasm.Type) {
	switch g.IntN(8) {
	case 0:
		g.code = g.code.Bytes(g.constant(t)...)
	case 1, 2:
		g.code = g.code.I32(int32(g.operand())).Op(loads[t], 0, operandsAt)
	case 3:
		g.op(wasm.GlobalGet, g.global[t])
	default:
		g.op(wasm.LocalGet, g.local(t))
	}
}

func (g *generator) value(t wasm.Type, depth int) {
	if depth <= 0 {
		g.leaf(t)
		return
	}
	inner := func() { g.value(t, depth-1-g.IntN(2)) }
	switch g.IntN(16) {
	case 0:
		inner()
		inner()
		g.condition()
		g.op(wasm.Select)
	case 1:
		inner()
		g.op(wasm.LocalTee, g.local(t))
	case 2:
		inner()
		g.op(wasm.Call, g.identity[t])
	case 3:
		g.op(wasm.Block, uint32(t))
		g.inside(label{carries: t}, func() { g.statement(depth - 1); inner() })
	case 4:
		g.condition()
		g.op(wasm.If, uint32(t))
		g.inside(label{carries: t}, func() { inner(); g.op(wasm.Else); inner() })
	case 5: // an if with a parameter, and no else
		inner()
		g.condition()
		g.op(wasm.If, g.typeOf(t))
		g.inside(label{carries: t}, func() { g.op(wasm.LocalSet, g.local(t)); inner() })
	case 6: // a loop with a parameter
		inner()
		g.op(wasm.Loop, g.typeOf(t))
		g.inside(label{carries: t, loops: true}, func() { g.op(wasm.LocalSet, g.local(t)); inner(); g.hasFuel(); g.op(wasm.BrIf, 0) })
	case 7, 8:
		g.leaf(t)
	default:
		op := g.makers[t][g.IntN(len(g.makers[t]))]
		for _, param := range op.Info().Params {
			g.value(param, depth-1-g.IntN(2))
		}
		g.code = apply(g.code, op, byte(g.Uint32()))
	}
}

func (g *generator) typeOf(t wasm.Type) uint32 {
	return g.Functions[int(g.identity[t])-len(g.Imports)].Type
}

func (g *generator) statement(depth int) {
	some := func() {
		for range 1 + g.IntN(3) {
			g.statement(depth - 1)
		}
	}
	switch t, choice := g.anyType(), g.IntN(15); {
	case choice == 14:
		g.interruption()
	case choice == 0 && depth > 0:
		g.op(wasm.Block, noResult)
		g.inside(label{}, some)
	case choice == 1 && depth > 0:
		g.condition()
		g.op(wasm.If, noResult)
		g.inside(label{}, func() {
			if some(); g.IntN(2) == 0 {
				g.op(wasm.Else)
				some()
			}
		})
	case choice == 2 && depth > 0:
		g.op(wasm.Loop, noResult)
		g.inside(label{loops: true}, func() { some(); g.hasFuel(); g.op(wasm.BrIf, 0) })
	case choice <= 4 && len(g.labels) > 0:
		g.branch(depth)
	case choice == 5:
		g.value(t, depth)
		g.op(wasm.GlobalSet, g.global[t])
	case choice <= 8:
		g.op(wasm.GlobalGet, cursor)
		g.value(t, g.IntN(3)*depth/2)
		g.code = advance(g.code.Op(stores[t], 0, 0))
	default:
		g.value(t, depth)
		g.op(wasm.LocalSet, g.local(t))
	}
}

func (g *generator) branch(depth int) {
	at := func(depth uint32) label { return g.labels[len(g.labels)-1-int(depth)] }
	first, second := g.Uint32N(uint32(len(g.labels))), g.Uint32N(uint32(len(g.labels)))
	target := at(first)
	if target.carries != 0 {
		g.value(target.carries, depth-1)
	}
	switch {
	case target.loops:
		g.hasFuel()
	case g.IntN(6) == 0:
		g.op(wasm.Br, first)
		return
	case at(second) == target && g.IntN(3) == 0:
		g.condition()
		g.op(wasm.BrTable, 1, first, second)
		return
	default:
		g.condition()
	}
	if g.op(wasm.BrIf, first); target.carries != 0 {
		g.op(wasm.LocalSet, g.local(target.carries))
	}
}

// Cleaning every result is plainly right, so it is the oracle that needs no wasmtime.
func TestBitsOfGeneratedModules(t *testing.T) {
	tier.Long(t)
	for seed := range *modules / 8 {
		module := generate(t, seed)
		want := output(t, job{module: module, mode: rewrite.Everywhere}.load(t, DefaultEngine), 0)
		for _, e := range withSpare {
			if !bytes.Equal(output(t, job{module: module}.load(t, e), 0), want) {
				t.Errorf("seed %d: %s differs", seed, e)
			}
		}
	}
}
