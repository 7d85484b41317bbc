package rewrite

import "github.com/tidepool-compute/tidepool/sandbox/internal/wasm"

// Cranelift 48 has slow amd64 code for two common instructions. Each is replaced
// by others that give the same bits, NaNs included.

// emitShortcut emits in, or what stands in for it.
func (e *editor) emitShortcut(in wasm.Instruction) {
	switch isSelect := in.Op == wasm.Select || in.Op == wasm.SelectTyped; {
	case in.Op == wasm.F64ConvertI64U:
		e.convertAsSigned(wasm.F64, wasm.F64ConvertI64S, in.Op)
	case in.Op == wasm.F32ConvertI64U:
		e.convertAsSigned(wasm.F32, wasm.F32ConvertI64S, in.Op)
	case isSelect && wasm.Type(in.A) == wasm.F64:
		e.selectBits(wasm.F64, wasm.I64ReinterpretF64, wasm.F64ReinterpretI64)
	case isSelect && wasm.Type(in.A) == wasm.F32:
		e.selectBits(wasm.F32, wasm.I32ReinterpretF32, wasm.F32ReinterpretI32)
	default:
		e.code = e.code.Bytes(in.Raw...)
	}
}

// convertAsSigned keeps the unsigned conversion for when the top bit is set. That one waits
// for whatever its register held before, which chains the turns of a Monte Carlo loop together.
func (e *editor) convertAsSigned(result wasm.Type, signed, unsigned wasm.Op) {
	x := e.local(wasm.I64)
	c := e.code.Op(wasm.LocalTee, x).Op(wasm.I64Const, 0).Op(wasm.I64GeS).Op(wasm.If, uint32(result))
	e.code = c.Op(wasm.LocalGet, x).Op(signed).Op(wasm.Else).Op(wasm.LocalGet, x).Op(unsigned).Op(wasm.End)
}

// selectBits selects between floats as integers. That is a conditional move,
// where a select of floats is a branch that rough data mispredicts.
func (e *editor) selectBits(t wasm.Type, toBits, fromBits wasm.Op) {
	condition, second := e.local(wasm.I32), e.local(t)
	c := e.code.Op(wasm.LocalSet, condition).Op(wasm.LocalSet, second).Op(toBits)
	e.code = c.Op(wasm.LocalGet, second).Op(toBits).Op(wasm.LocalGet, condition).Op(wasm.Select).Op(fromBits)
}
