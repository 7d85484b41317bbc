package rewrite

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// To wasmtime 48, each global and each data segment is a kind of memory of its own, and it panics on a
// function that touches about 65,000 kinds. That may be a kernel's function, or the one that it makes
// to set the globals that hold references. maxKinds is well below that.
const maxKinds = 10_000

// An access is an instruction that names a global or a data segment.
type access struct {
	op    wasm.Op
	index uint32
}

// accessors are small functions, each of which stands for one access.
type accessors struct {
	m         *wasm.Module
	functions map[access]uint32
	// slots is empty, unless so many globals hold references that a new table must stand in for them.
	slots map[uint32]int32
	table uint32
}

func newAccessors(m *wasm.Module) *accessors {
	a := &accessors{m: m, functions: map[access]uint32{}, slots: map[uint32]int32{}, table: uint32(len(m.Tables))}
	for i, global := range m.Globals {
		if global.Type == wasm.FuncRef {
			a.slots[uint32(i)] = int32(len(a.slots))
		}
	}
	if len(a.slots) <= maxKinds {
		clear(a.slots)
	}
	return a
}

// thin turns into calls the accesses that one function cannot make itself.
func (a *accessors) thin(body []wasm.Instruction) {
	made := map[access]bool{}
	for _, in := range body {
		if namesGlobal(in.Op) || in.Op == wasm.MemoryInit || in.Op == wasm.DataDrop {
			made[access{in.Op, in.A}] = true
		}
	}
	for i, in := range body {
		key := access{in.Op, in.A}
		if _, moved := a.slots[in.A]; moved && namesGlobal(in.Op) || len(made) > maxKinds && made[key] {
			body[i].Raw = wasm.Code{}.Op(wasm.Call, a.function(key, in.Raw))
		}
	}
}

func namesGlobal(op wasm.Op) bool { return op == wasm.GlobalGet || op == wasm.GlobalSet }

func (a *accessors) function(key access, raw []byte) uint32 {
	if function, made := a.functions[key]; made {
		return function
	}
	var signature wasm.Signature
	var code wasm.Code
	switch key.op {
	case wasm.GlobalGet:
		signature.Results = []wasm.Type{a.m.Globals[key.index].Type}
	case wasm.GlobalSet:
		signature.Params = []wasm.Type{a.m.Globals[key.index].Type}
	case wasm.MemoryInit:
		signature.Params = []wasm.Type{wasm.I32, wasm.I32, wasm.I32}
	}
	if slot, moved := a.slots[key.index]; moved && namesGlobal(key.op) {
		tableOp := map[wasm.Op]wasm.Op{wasm.GlobalGet: wasm.TableGet, wasm.GlobalSet: wasm.TableSet}[key.op]
		code, raw = code.I32(slot), wasm.Code{}.Op(tableOp, a.table)
	}
	for i := range signature.Params {
		code = code.Op(wasm.LocalGet, uint32(i))
	}
	a.functions[key] = a.m.AddFunction(signature, nil, code.Bytes(raw...).Op(wasm.End))
	return a.functions[key]
}

// moveReferences adds the table, once no function names the globals that it stands in for, and has _start fill it.
func (a *accessors) moveReferences() {
	if len(a.slots) == 0 {
		return
	}
	m, declared := a.m, wasm.Element{Mode: wasm.Declarative, Type: wasm.FuncRef}
	var steps []wasm.Code
	for i, global := range m.Globals {
		if global.Type != wasm.FuncRef {
			continue
		}
		if global.Init.Op == wasm.RefFunc {
			declared.Functions = append(declared.Functions, global.Init.A)
			steps = append(steps, wasm.Code{}.I32(a.slots[uint32(i)]).Bytes(global.Init.Raw...).Op(wasm.TableSet, a.table))
		}
		m.Globals[i] = wasm.Global{Type: wasm.I32, Init: wasm.Instruction{Op: wasm.I32Const, Raw: wasm.Code{}.I32(0)}}
	}
	size := uint32(len(a.slots))
	m.Tables = append(slices.Clip(m.Tables), wasm.Table{Type: wasm.FuncRef, Limits: wasm.Limits{Min: size, Max: size}})
	declare(m, declared)
	startWith(m, steps)
}

// declare makes a segment's functions valid targets of ref.func. If there is no room for it, exports do the same.
func declare(m *wasm.Module, declared wasm.Element) {
	if len(m.Elements) < wasm.MaxSegments {
		m.Elements = append(m.Elements, declared)
		return
	}
	slices.Sort(declared.Functions)
	for _, function := range slices.Compact(declared.Functions) {
		m.Exports = append(m.Exports, wasm.Export{Name: fmt.Sprint("tidepool_declared_", function), Kind: wasm.ExportFunction, Index: function})
	}
}
