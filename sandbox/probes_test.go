package sandbox

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// The memory of a built module: the operands, then what it writes.
const operandsAt, resultsAt = 1024, 4096

// operands holds awkward numbers. Any of them can be read as any type.
var operands = func() []byte {
	var data []byte
	for _, bits := range []uint64{
		0, 1 << 63, 1, math.MaxUint64, math.MaxInt64,
		0x7ff0000000000000, 0xfff0000000000000, 0x7ff8000000000000, // infinities, NaN
		0x7ff0000000000001, 0xfff8000000001234, // signalling NaN, negative NaN
		0x7f800000ff800000, 0xff8000007f800000, 0x7fa00001ffc01234, 0xffc000007f800001, // the same as f32
		0x3ff000003f800000, 0xbff00000bf800000, 0x4004000040200000, 0xbfe00000bf000000, // about ±1, 2.5, -0.5
		0x43e000004f000000, 0xc1e00000cf000001, 0x0010000080000000, 0x7fefffff7f7fffff, // edges of ranges
		0x0123456789abcdef, 0x8000800080008000, 0x000000210000003f, 0x0f0e0d0c03020100,
	} {
		data = binary.LittleEndian.AppendUint64(data, bits)
	}
	return data
}()

// The instructions that built modules need, beyond those that the rewriter names.
const (
	i32Add, i32LtU, i32GtS, i64ShrU = wasm.Op(0x6a), wasm.Op(0x49), wasm.Op(0x4a), wasm.Op(0x88)
	noResult                        = 0x40
)

var loads, stores = map[wasm.Type]wasm.Op{wasm.I32: 0x28, wasm.I64: 0x29, wasm.F32: 0x2a, wasm.F64: 0x2b, wasm.V128: wasm.V128Const - 12},
	map[wasm.Type]wasm.Op{wasm.I32: 0x36, wasm.I64: 0x37, wasm.F32: 0x38, wasm.F64: 0x39, wasm.V128: wasm.V128Const - 1}

// A builder adds functions to a command, which calls each and outputs what they wrote.
type builder struct {
	*wasm.Module
	calls wasm.Code
}

// cursor is the global that holds the address of the next result.
const cursor = 0

func newBuilder(t testing.TB) *builder {
	m, err := wasm.Decode(wat(t, command(`(memory 100) (global (mut i32) (i32.const 4096))
		(data (i32.const 1024) `+escaped(operands)+`)
		(func $all)
		(func $main (param i32) (call $all) (call $output (i32.const 4096) (i32.sub (global.get 0) (i32.const 4096))))`)))
	if err != nil {
		t.Fatal(err)
	}
	return &builder{Module: m}
}

func (b *builder) add(locals []wasm.Type, code wasm.Code) {
	b.calls = b.calls.Op(wasm.Call, b.AddFunction(wasm.Signature{}, locals, code.Op(wasm.End)))
}

func (b *builder) finish() []byte {
	b.Functions[0].Code = b.calls.Op(wasm.End)
	return b.Encode()
}

func advance(c wasm.Code) wasm.Code {
	return c.Op(wasm.GlobalGet, cursor).I32(16).Op(i32Add).Op(wasm.GlobalSet, cursor)
}

// computations lists every instruction that makes a value from values, except
// the truncations that trap, whose saturating twins are here.
func computations() []wasm.Op {
	var ops []wasm.Op
	for op := range wasm.OpCount {
		info, truncates := op.Info(), op >= 0xa8 && op <= 0xb1 && op != 0xac && op != 0xad
		if info != nil && len(info.Params) > 0 && len(info.Results) > 0 && info.AccessBytes == 0 && op != wasm.MemoryGrow && !truncates {
			ops = append(ops, op)
		}
	}
	return ops
}

// apply appends op, with the given lane if it takes one, and a divisor made safe.
func apply(c wasm.Code, op wasm.Op, lane byte) wasm.Code {
	switch {
	case op >= 0x6d && op <= wasm.I32RemU:
		c = c.I32(1).Op(wasm.I32ShrU).I32(1).Op(wasm.I32Or)
	case op >= 0x7f && op <= wasm.I64RemU:
		c = c.Op(wasm.I64Const, 1).Op(i64ShrU).Op(wasm.I64Const, 1).Op(wasm.I64Or)
	}
	c = c.Op(op)
	if lanes := op.Info().Lanes; lanes > 0 {
		c = c.Bytes(lane % lanes)
	}
	for i := 0; op == wasm.I8x16Shuffle && i < 16; i++ {
		c = c.Bytes((lane + byte(i)*5) % 32)
	}
	return c
}

// probes applies every computation to every pair of operands.
func probes(t testing.TB) []byte {
	b := newBuilder(t)
	next := func(c wasm.Code, local uint32) wasm.Code {
		c = c.Op(wasm.LocalGet, local).I32(8).Op(i32Add).Op(wasm.LocalTee, local)
		return c.I32(int32(len(operands))).Op(i32LtU).Op(wasm.BrIf, 0).Op(wasm.End)
	}
	for _, op := range computations() {
		c := wasm.Code{}.Op(wasm.Loop, noResult).I32(0).Op(wasm.LocalSet, 1).Op(wasm.Loop, noResult).Op(wasm.GlobalGet, cursor)
		for i, param := range op.Info().Params {
			c = c.Op(wasm.LocalGet, uint32(i%2)).Op(loads[param], 0, operandsAt+uint32(i/2*8))
		}
		c = advance(apply(c, op, 255).Op(stores[op.Info().Results[0]], 0, 0))
		b.add([]wasm.Type{wasm.I32, wasm.I32}, next(next(c, 1), 0))
	}
	return b.finish()
}

// differingProbes names the instructions whose results differ.
func differingProbes(a, b []byte) (ops []wasm.Op) {
	size := len(a) / len(computations())
	for i, op := range computations() {
		if !bytes.Equal(a[i*size:][:size], b[i*size:][:size]) {
			ops = append(ops, op)
		}
	}
	return ops
}

func checkHash(t *testing.T, data []byte, want string) {
	t.Helper()
	if got := contract.HashOf(data).String(); got != want {
		t.Errorf("the output's hash is %s, want %s", got, want)
	}
}

// The tests whose names start with TestBits also run on arm64.
func TestBitsOfEveryInstruction(t *testing.T) {
	module := probes(t)
	first := output(t, job{module: module}.load(t, DefaultEngine), 0)
	checkHash(t, first, "555b0f75dc9c22b3d513e1b7c025ba73a5a5eda00ba0acfbea3a32c3e701b532")
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		if ops := differingProbes(first, output(t, job{module: module}.load(t, e), 0)); ops != nil {
			t.Errorf("instructions %#x differ from %s", ops, DefaultEngine)
		}
		// Without the rewrite they differ, which shows that the probes can tell.
		raw := output(t, job{module: module, mode: rewrite.Nowhere}.load(t, e), 0)
		ops := differingProbes(first, raw)
		if len(ops) == 0 || slices.ContainsFunc(ops, func(op wasm.Op) bool { return op.Info().ResultShape == 0 }) {
			t.Errorf("without the rewrite, instructions %#x differ: want some, and only of floats", ops)
		}
		t.Logf("without the rewrite %d of %d differ: raw %s %v", len(ops), len(computations()), e, contract.HashOf(raw))
	})
}
