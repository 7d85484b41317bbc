package rewrite

import "github.com/tidepool-compute/tidepool/sandbox/internal/wasm"

// fragile lists, for each processor, the instructions that wazero 1.12 may get wrong when registers are scarce.
//
// It makes each of several steps, which change a temporary value in place. Its allocator saves a value only
// as it was first made, so one that loses its register between two steps comes back stale. Alone in a
// function, an instruction has registers to spare, and the same machine code for every caller.
//
// The lists do not come from failures that were seen. TestWazeroCanLoseNoValue reads wazero's steps for
// every instruction, and fails if it finds one with such a gap that is not here.
var fragile = map[string][]wasm.Op{
	"amd64": {
		0x96, 0x97, 0x98, 0xa4, 0xa5, 0xa6, // min, max, copysign
		0xa8, 0xa9, 0xaa, 0xab, 0xae, 0xaf, 0xb0, 0xb1, 0x100, 0x101, 0x102, 0x103, 0x104, 0x105, 0x106, 0x107, // trunc
		0xb5, 0xba, // convert_i64_u
		0x207, 0x20d, 0x20f, 0x214, 0x21f, 0x221, 0x222, // moves between lanes
		0x224, 0x226, 0x228, 0x22e, 0x230, 0x232, 0x238, 0x23a, 0x23c, 0x2d7, 0x2da, 0x2db, // comparisons of lanes
		0x252, 0x262, 0x26b, 0x26c, 0x26d, 0x2cc, // bitselect, popcnt, shifts
		0x27f, 0x2d5, 0x2dc, 0x2dd, 0x2de, 0x2df, // extadd, mul, extmul
		0x2e8, 0x2e9, 0x2f4, 0x2f5, // min and max of lanes
		0x2f8, 0x2f9, 0x2fb, 0x2fc, 0x2fd, 0x2ff, // trunc and convert of lanes
	},
	"arm64": {
		0x6f, 0x70, 0x81, 0x82, // rem
		0x220, 0x222, 0x264, 0x2c4, // replace_lane, bitmask
		0x265, 0x266, 0x285, 0x286, // narrow
		0x2ba, 0x2d5, 0x2dc, 0x2dd, 0x2de, 0x2df, // dot, mul, extmul
	},
}

// standIn returns the function that holds nothing but in.
func (w wazeroAdapter) standIn(in wasm.Instruction) uint32 {
	function, ok := w.standIns[string(in.Raw)]
	if !ok {
		signature, c := in.Op.Info().Signature, wasm.Code{}
		for i := range signature.Params {
			c = c.Op(wasm.LocalGet, uint32(i))
		}
		function = w.m.AddFunction(signature, nil, c.Bytes(in.Raw...).Op(wasm.End))
		w.standIns[string(in.Raw)] = function
	}
	return function
}

// absBySteps spells out i64x2.abs. On amd64 it is fragile even alone, as it needs the register that its operand comes in.
func (e *editor) absBySteps() {
	x, sign := e.local(wasm.V128), e.nthLocal(wasm.V128, 1)
	c := e.code.Op(wasm.LocalTee, x).Op(wasm.LocalGet, x).Op(wasm.V128Const).Bytes(make([]byte, 16)...).Op(wasm.I64x2LtS)
	e.code = c.Op(wasm.LocalTee, sign).Op(wasm.V128Xor).Op(wasm.LocalGet, sign).Op(wasm.I64x2Sub)
}
