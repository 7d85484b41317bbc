package rewrite

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// poll traps if the first word of the second memory is not zero. The load is
// atomic, so that no compiler can move it out of a loop.
var poll = wasm.Code{}.I32(0).Bytes(atomicLoadFromSecondMemory...).If().Op(wasm.Unreachable).Op(wasm.End)

// i32.atomic.load, aligned to 4, in memory 1, at offset 0.
var atomicLoadFromSecondMemory = []byte{0xfe, 0x10, 0x40 | 2, 1, 0}

// ForWasmtime lets the host stop an admitted module, by setting a word in a
// second memory that the kernel's own code cannot name. On amd64 it also takes the
// shortcuts of cranelift.go. Very many data segments are placed by [placeDataByCode],
// and very many globals are reached through [accessors].
//
// wasmtime's epochs do the same, but by a call that may return. The compiler then
// keeps a loop's floats on the stack, which cost a Go solver a third of its speed.
func ForWasmtime(m *wasm.Module, goarch string) error {
	m.HasStopMemory = true
	accessors := newAccessors(m)
	for i := range m.Functions {
		body, err := m.Check(&m.Functions[i])
		if err != nil {
			return err
		}
		accessors.thin(body.Instructions)
		f := withPolls(m, m.Functions[i], body, goarch == "amd64")
		// Admission has left room for the polls, but not for the shortcuts.
		if bodyBytes(&f) > wasm.MaxBodyBytes || len(m.Types[f.Type].Params)+len(f.Locals) > wasm.MaxLocals {
			f = withPolls(m, m.Functions[i], body, false)
		}
		m.Functions[i] = f
	}
	accessors.moveReferences()
	placeDataByCode(m)
	return nil
}

func withPolls(m *wasm.Module, f wasm.Function, body wasm.Body, shortcuts bool) wasm.Function {
	e := newEditor(m, &f)
	for at, polls := range checkpoints(body) {
		if polls {
			e.code = e.code.Bytes(poll...)
		}
		if in := body.Instructions[at]; shortcuts {
			e.emitShortcut(in)
		} else {
			e.code = e.code.Bytes(in.Raw...)
		}
	}
	f.Code = e.code
	return f
}

// bodyBytes bounds the size of f once encoded: a group of locals takes at most four bytes.
func bodyBytes(f *wasm.Function) int { return len(f.Code) + 4*(1+len(f.Locals)) }

// checkBodySize refuses a guarded function that would be too large once [ForWasmtime] has added to it.
func checkBodySize(m *wasm.Module, f *wasm.Function) error {
	size := bodyBytes(f)
	if size+len(f.Code)*len(poll) <= wasm.MaxBodyBytes {
		return nil // even with a poll before every byte
	}
	body, err := m.Check(f)
	if err != nil {
		return err
	}
	for _, polls := range checkpoints(body) {
		if polls {
			size += len(poll)
		}
	}
	if size > wasm.MaxBodyBytes {
		return fmt.Errorf("has %d bytes in one function once it is guarded, and the limit is %d", size, wasm.MaxBodyBytes)
	}
	return nil
}
