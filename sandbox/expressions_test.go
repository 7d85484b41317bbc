//go:build cgo

package sandbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

const (
	expressionsPerModule = 400
	// expressionBytes is what one writes: a result for each operand.
	expressionBytes = 16 * 24
)

// An algebra writes small expressions of the kind that compilers simplify or fuse: few
// instructions, repeated operands, round constants and loads of every width.
type algebra struct {
	*rand.Rand
	makers map[wasm.Type][]wasm.Op
	// An expression draws on a few instructions and reuses its parts, as the patterns of an optimiser do.
	chosen map[wasm.Type][]wasm.Op
	parts  map[wasm.Type][]wasm.Code
}

// The locals of an expression: where its operands are, then two of each type.
const operandAddress = 0

func variable(t wasm.Type, n int) uint32 { return uint32(1 + 2*slices.Index(valueTypes, t) + n) }

func expressions(t testing.TB, seed uint64) (module []byte, each []wasm.Code) {
	a := algebra{Rand: rand.New(rand.NewPCG(seed, 1)), makers: map[wasm.Type][]wasm.Op{}}
	for _, op := range computations() {
		// Each module stresses some instructions, so that their combinations are common in it.
		weight := []int{1, 1, 1, 1, 1, 1, 1, 20}[a.IntN(8)]
		a.makers[op.Info().Results[0]] = append(a.makers[op.Info().Results[0]], slices.Repeat([]wasm.Op{op}, weight)...)
	}
	locals, prologue := []wasm.Type{wasm.I32}, wasm.Code{}.Loop()
	for _, t := range valueTypes {
		for n := range 2 {
			locals = append(locals, t)
			prologue = prologue.Op(wasm.LocalGet, operandAddress).Op(loads[t], 0, operandsAt+uint32(4*n)).Op(wasm.LocalSet, variable(t, n))
		}
	}
	b := newBuilder(t)
	for range expressionsPerModule {
		a.chosen, a.parts = map[wasm.Type][]wasm.Op{}, map[wasm.Type][]wasm.Code{}
		t := []wasm.Type{wasm.I32, wasm.I32, wasm.I64, wasm.I64, wasm.V128, wasm.V128, wasm.V128, wasm.F32, wasm.F64}[a.IntN(9)]
		expression := a.value(t, 2+a.IntN(5)/2)
		if t == wasm.I32 && a.IntN(2) == 0 { // a comparison is compiled in another way for a branch
			expression = expression.Op(wasm.If, uint32(t)).I32(1).Op(wasm.Else).I32(2).Op(wasm.End)
		}
		c := advance(slices.Concat(prologue, wasm.Code{}.Op(wasm.GlobalGet, cursor), expression).Op(stores[t], 0, 0))
		c = c.Op(wasm.LocalGet, operandAddress).I32(8).Op(i32Add).Op(wasm.LocalTee, operandAddress)
		b.add(locals, c.I32(expressionBytes/2).Op(i32LtU).Op(wasm.BrIf, 0).Op(wasm.End))
		each = append(each, expression)
	}
	return b.finish(), each
}

func (a *algebra) value(t wasm.Type, depth int) (c wasm.Code) {
	defer func() { a.parts[t] = append(a.parts[t], c) }()
	inner := func(t wasm.Type) wasm.Code { return a.value(t, depth-1-a.IntN(3)/2) }
	switch choice := a.IntN(16); {
	case depth <= 0 && choice < 8:
		return c.Op(wasm.LocalGet, variable(t, a.IntN(2)))
	case depth <= 0 && choice < 14:
		return a.constant(t)
	case depth <= 0:
		return a.load(t)
	case choice < 2 && len(a.parts[t]) > 0:
		return slices.Clone(a.parts[t][a.IntN(len(a.parts[t]))])
	case choice == 2:
		return slices.Concat(inner(t), inner(t), inner(wasm.I32)).Op(wasm.Select)
	case choice == 3:
		return slices.Concat(inner(wasm.I32).Op(wasm.If, uint32(t)), inner(t).Op(wasm.Else), inner(t)).Op(wasm.End)
	}
	if len(a.chosen[t]) == 0 || a.IntN(4) > 0 {
		a.chosen[t] = append(a.chosen[t], a.maker(t))
	}
	op := a.chosen[t][max(a.IntN(len(a.chosen[t])), a.IntN(len(a.chosen[t])))]
	for _, param := range op.Info().Params {
		c = append(c, inner(param)...)
	}
	return apply(c, op, byte(a.Uint32()))
}

func (a *algebra) maker(t wasm.Type) wasm.Op { return a.makers[t][a.IntN(len(a.makers[t]))] }

func (a *algebra) load(t wasm.Type) wasm.Code {
	for {
		op := wasm.Op(a.IntN(int(wasm.OpCount)))
		info := op.Info()
		if info == nil || info.AccessBytes == 0 || !slices.Equal(info.Results, []wasm.Type{t}) {
			continue
		}
		c := wasm.Code{}.Op(wasm.LocalGet, operandAddress)
		if info.Lanes == 0 {
			return c.Op(op, 0, operandsAt+a.Uint32N(16))
		}
		return c.Op(wasm.LocalGet, variable(t, 0)).Op(op, 0, operandsAt).Bytes(byte(a.UintN(uint(info.Lanes))))
	}
}

func (a *algebra) constant(t wasm.Type) (c wasm.Code) {
	power := uint64(1) << a.IntN(64)
	if t == wasm.I32 {
		power = 1 << a.IntN(32)
	}
	bits := []uint64{0, 0, 0, 1, ^uint64(0), power, power - 1, -power, a.Uint64N(70), 8 * a.Uint64N(9), a.Uint64(),
		binary.LittleEndian.Uint64(operands[8*a.IntN(len(operands)/8):])}[a.IntN(12)]
	raw := binary.LittleEndian.AppendUint64(nil, bits)
	switch t {
	case wasm.I32:
		return c.I32(int32(bits))
	case wasm.I64:
		c = c.Op(wasm.I64Const)
		for shift := 0; shift < 63; shift += 7 {
			c = c.Bytes(byte(bits>>shift) | 0x80)
		}
		return c.Bytes(byte(int64(bits)>>63) & 0x7f)
	case wasm.F32:
		return c.Op(wasm.F32Const).Bytes(raw[:4]...)
	case wasm.F64:
		return c.Op(wasm.F64Const).Bytes(raw...)
	}
	lane := 1 << a.IntN(4)
	return c.Op(wasm.V128Const).Bytes(bytes.Repeat(raw[:lane], 16/lane)...)
}

func TestBitsOfGeneratedExpressions(t *testing.T) {
	tier.Long(t)
	for seed := range *modules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			module, each := expressions(t, seed)
			a, b := output(t, job{module: module}.load(t, Wasmtime), 0), output(t, job{module: module}.load(t, Wazero), 0)
			for i, expression := range each {
				if at := i * expressionBytes; !bytes.Equal(a[at:][:expressionBytes], b[at:][:expressionBytes]) {
					t.Errorf("the engines differ on % x", []byte(expression))
				}
			}
		})
	}
}
