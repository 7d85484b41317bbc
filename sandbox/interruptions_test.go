package sandbox

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// These parts of the generator leave compiled code, or pass values on the stack, while registers are in use.

// yield is among the functions that [command] imports.
const yield = 4

// scratchAt is memory that no result reaches.
const scratchAt = 5 << 20

// addReverse adds a function that returns its parameters, last first.
func (g *generator) addReverse() {
	var s wasm.Signature
	var code wasm.Code
	for range 1 + g.IntN(32) {
		s.Params = append(s.Params, g.anyType())
	}
	for i, t := range slices.Backward(s.Params) {
		s.Results, code = append(s.Results, t), code.Op(wasm.LocalGet, uint32(i))
	}
	g.reverse = g.AddFunction(s, nil, code.Op(wasm.End))
	g.Tables = []wasm.Table{{Type: wasm.FuncRef, Limits: wasm.Limits{Min: 1, Max: 100}}}
	g.Elements = []wasm.Element{{Type: wasm.FuncRef, Functions: []uint32{g.reverse}}}
}

func (g *generator) interruption() {
	size := g.Int32N(2 << g.IntN(17))
	switch g.IntN(8) {
	case 0:
		g.code = g.code.I32(scratchAt+g.Int32N(64)).I32(operandsAt+g.Int32N(64)).I32(size).Op(wasm.MemoryCopy, 0, 0)
		g.code = g.code.I32(scratchAt+size/2).Op(loads[wasm.I64], 0, 0).Op(wasm.LocalSet, g.local(wasm.I64))
	case 1:
		g.code = g.code.I32(scratchAt + g.Int32N(64))
		g.value(wasm.I32, 1)
		g.code = g.code.I32(size).Op(wasm.MemoryFill, 0)
	case 2:
		g.code = g.code.I32(g.Int32N(2)).Op(wasm.MemoryGrow, 0).Op(wasm.Drop)
	case 3:
		g.code = g.code.Op(wasm.Call, yield).Op(wasm.Drop)
	case 4:
		g.code = g.code.Op(wasm.RefFunc, g.reverse).I32(3).Op(wasm.TableGrow, 0).Op(wasm.LocalSet, g.local(wasm.I32))
	case 5:
		g.anyStore()
	default:
		g.callReverse()
	}
}

func (g *generator) anyStore() {
	op := wasm.Unreachable
	for info := op.Info(); info == nil || info.AccessBytes == 0 || info.Results != nil; info = op.Info() {
		op = wasm.Op(g.IntN(int(wasm.OpCount)))
	}
	g.op(wasm.GlobalGet, cursor)
	g.value(op.Info().Params[1], 2)
	if g.op(op, 0, 0); op.Info().Lanes > 0 {
		g.code = g.code.Bytes(byte(g.UintN(uint(op.Info().Lanes))))
	}
	g.code = advance(g.code)
}

func (g *generator) callReverse() {
	s := g.SignatureOf(g.reverse)
	for _, t := range s.Params {
		g.leaf(t)
	}
	if g.IntN(2) == 0 {
		g.op(wasm.Call, g.reverse)
	} else {
		g.code = g.code.I32(0).Op(wasm.CallIndirect, g.Functions[int(g.reverse)-len(g.Imports)].Type, 0)
	}
	for _, t := range s.Params {
		g.op(wasm.LocalSet, g.local(t))
	}
}
