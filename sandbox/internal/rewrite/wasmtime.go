package rewrite

import "github.com/tidepool-compute/tidepool/sandbox/internal/wasm"

// poll traps if the first word of the second memory is not zero. The load is
// atomic, so that no compiler can move it out of a loop.
var poll = wasm.Code{}.I32(0).Bytes(atomicLoadFromSecondMemory...).If().Op(wasm.Unreachable).Op(wasm.End)

// i32.atomic.load, aligned to 4, in memory 1, at offset 0.
var atomicLoadFromSecondMemory = []byte{0xfe, 0x10, 0x40 | 2, 1, 0}

// ForWasmtime lets the host stop an admitted module, by setting a word in a
// second memory that the kernel's own code cannot name.
//
// wasmtime's epochs do the same, but by a call that may return. The compiler then
// keeps a loop's floats on the stack, which cost a Go solver a third of its speed.
func ForWasmtime(m *wasm.Module) error {
	m.HasStopMemory = true
	for i := range m.Functions {
		body, err := m.Check(&m.Functions[i])
		if err != nil {
			return err
		}
		var code wasm.Code
		for at, polls := range checkpoints(body) {
			if polls {
				code = code.Bytes(poll...)
			}
			code = code.Bytes(body.Instructions[at].Raw...)
		}
		m.Functions[i].Code = code
	}
	return nil
}

// pollBytes bounds what [ForWasmtime] adds to a body once it is guarded, which may make a short one long.
func pollBytes(body wasm.Body) int {
	total := shortBody * len(poll)
	for _, polls := range checkpoints(body) {
		if polls {
			total += len(poll)
		}
	}
	return total
}
