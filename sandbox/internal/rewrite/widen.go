package rewrite

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Go's pointers have 64 bits on WebAssembly too, and its compiler only cuts each to 32 as it uses it. Apart from
// those addresses, its code has almost no i32 but conditions. So a Go program gets a memory beyond 4 GiB
// if every i32 becomes an i64, and nothing is cut. See journal/frozen-beyond-4-gib.md.

const (
	i32Load, i32Eqz, i64Eqz     = wasm.Op(0x28), wasm.Op(0x45), wasm.Op(0x50)
	i64Load, i32Rotl            = wasm.Op(0x29), wasm.Op(0x77)
	wrap, extendS, extendU, nop = wasm.Op(0xa7), wasm.Op(0xac), wasm.Op(0xad), wasm.Op(0x01)

	// goroutineGlobal is Go's register g. Go loads only two kinds of address as an i32: the limit of g's stack, and an import's arguments.
	goroutineGlobal = 2
)

// wideOps has the i32 instructions that Go uses, but for its rotation. None relies on losing the upper bits.
var wideOps = map[wasm.Op]wasm.Op{
	i32Load: 0x35, 0x2c: 0x30, 0x2d: 0x31, 0x2f: 0x33, 0x36: 0x3e, // loads, and a store
	i32Eqz: i64Eqz, 0x46: 0x51, 0x47: 0x52, 0x4b: 0x56, 0x4d: 0x58, // eq, ne, gt_u, le_u
	0x6a: 0x7c, 0x6b: 0x7d, 0x6c: 0x7e, 0x71: 0x83, 0x73: 0x85, // add, sub, mul, and, xor
}

// Straighten gives a Go program real branches in place of its dispatch loops.
func Straighten(m *wasm.Module) error {
	for i := range m.Functions {
		body, err := m.Check(&m.Functions[i])
		if err != nil {
			return err
		}
		if code := straighten(m, &m.Functions[i], body); code != nil {
			m.Functions[i].Code = code
		}
	}
	return nil
}

// Widen gives a program that Go has built a memory of up to so many pages, with addresses of 64 bits. Its imports then take and
// return i64 only, and the upper half of an argument of 32 bits is noise. It refuses any instruction that Go is not known to use, and only [wasm.Module.Encode] can read what it leaves.
func Widen(m *wasm.Module, pages uint32) error {
	narrow := *m
	m.Functions, m.Types, m.Globals = slices.Clone(m.Functions), slices.Clone(m.Types), slices.Clone(m.Globals)
	for i, s := range m.Types {
		m.Types[i] = wasm.Signature{Params: wideTypes(s.Params), Results: wideTypes(s.Results)}
	}
	for i := range m.Functions {
		body, err := narrow.Check(&narrow.Functions[i])
		if err != nil {
			return err
		}
		f := &m.Functions[i]
		f.Locals = wideTypes(f.Locals)
		e := newEditor(m, f)
		if err := e.widen(body.Instructions, callsImport(m, body)); err != nil {
			return err
		}
		f.Code = e.code
	}
	for i, g := range m.Globals {
		if g.Type == wasm.I32 {
			m.Globals[i].Type, m.Globals[i].Init.Raw = wasm.I64, wideConstant(nil, g.Init)
		}
	}
	m.Memory, m.WideMemory = &wasm.Limits{Min: m.Memory.Min, Max: pages}, true
	return nil
}

func wideTypes(types []wasm.Type) []wasm.Type {
	types = slices.Clone(types)
	for i, t := range types {
		if t == wasm.I32 {
			types[i] = wasm.I64
		}
	}
	return types
}

// wideConstant relies on both kinds having one encoding, with a sign.
func wideConstant(c wasm.Code, in wasm.Instruction) wasm.Code {
	return c.Op(wasm.I64Const).Bytes(in.Raw[1:]...)
}

// takesI32 reports whether an instruction still has an i32 on top of its operands.
func takesI32(op wasm.Op) bool {
	return slices.Contains([]wasm.Op{wasm.If, wasm.BrIf, wasm.BrTable, wasm.Select, wasm.CallIndirect}, op)
}

func compares(op wasm.Op) bool { return op >= i32Eqz && op <= wasm.F64Ge }

// callsImport is true only of the wrapper that Go writes for one, which does nothing but load its arguments.
func callsImport(m *wasm.Module, body wasm.Body) bool {
	return slices.ContainsFunc(body.Instructions, func(in wasm.Instruction) bool { return in.Op == wasm.Call && int(in.A) < len(m.Imports) })
}

func (e *editor) widen(code []wasm.Instruction, wrapsImport bool) error {
	narrowTop := false // whether a comparison has just left an i32, which a branch can take as it is
	for at, in := range code {
		if in.Op == wrap || in.Op == extendS || in.Op == extendU || in.Op == nop {
			continue
		}
		if narrowTop && in.Op == i32Eqz {
			e.code = e.code.Op(i32Eqz)
			continue
		}
		if takes := takesI32(in.Op); takes && !narrowTop {
			e.code = e.code.Op(wrap)
		} else if narrowTop && !takes {
			e.code = e.code.Op(extendU)
		}
		narrowTop = compares(in.Op)
		switch wide, known := wideOps[in.Op]; {
		case in.Op == i32Load && (wrapsImport || at >= 2 && code[at-2].Op == wasm.GlobalGet && code[at-2].A == goroutineGlobal):
			e.code = e.code.Op(i64Load).Bytes(in.Raw[1:]...)
		case known:
			e.code = e.code.Op(wide).Bytes(in.Raw[1:]...)
		case in.Op == wasm.I32Const:
			e.code = wideConstant(e.code, in)
		case in.Op == i32Rotl:
			by := e.local(wasm.I64)
			e.code = e.code.Op(wasm.LocalSet, by).Op(wrap).Op(wasm.LocalGet, by).Op(wrap).Op(i32Rotl).Op(extendU)
		case in.Op == wasm.MemoryFill: // whose byte stays an i32
			size := e.local(wasm.I64)
			e.code = e.code.Op(wasm.LocalSet, size).Op(wrap).Op(wasm.LocalGet, size).Bytes(in.Raw...)
		case (in.Op == wasm.Block || in.Op == wasm.Loop || in.Op == wasm.If) && wasm.Type(in.A) == wasm.I32:
			e.code = e.code.Op(in.Op, uint32(wasm.I64))
		case usesI32(in.Op):
			return fmt.Errorf("has the instruction %#x, which is not known to work on 64 bits", in.Op)
		default:
			e.code = e.code.Bytes(in.Raw...)
		}
	}
	return nil
}

// usesI32 reports whether an instruction has an i32 that is no address, size or condition.
func usesI32(op wasm.Op) bool {
	info := op.Info()
	if info == nil || slices.Contains([]wasm.Op{wasm.MemorySize, wasm.MemoryGrow, wasm.MemoryCopy}, op) {
		return op == wasm.SelectTyped
	}
	params := info.Params
	if info.AccessBytes > 0 {
		params = params[1:]
	}
	return slices.Contains(params, wasm.I32) || slices.Contains(info.Results, wasm.I32) && !compares(op)
}
