package rewrite

import "github.com/tidepool-compute/tidepool/sandbox/internal/wasm"

const (
	// StackUnits bounds the sum of the frames on the call stack. A unit is one
	// value, so even 16 bytes for each fit a thread's usual 8 MiB.
	StackUnits = 400_000

	// frameOverheadUnits stands for a return address and saved registers.
	frameOverheadUnits = 4
	// freeLeafUnits is the largest frame that goes uncounted if its function
	// calls no other. Only one such frame is ever on the stack.
	freeLeafUnits = 1024
)

// guards holds the indexes of what admission adds to a module.
type guards struct {
	stack  uint32 // global: the units left for the function being called
	pages  uint32 // global: PagesExport
	status uint32 // global: StatusExport
	grow   uint32 // function: stands in for memory.grow
}

func addGuards(m *wasm.Module) guards {
	g := guards{stack: m.AddVariable(StackUnits), pages: m.AddVariable(wasm.MaxPages), status: m.AddVariable(int32(Fine))}
	i32 := []wasm.Type{wasm.I32}
	g.grow = m.AddFunction(wasm.Signature{Params: i32, Results: i32}, nil, g.growBody(m.Memory.Max))
	return g
}

func (g guards) report(c wasm.Code, s Status) wasm.Code {
	return c.I32(int32(s)).Op(wasm.GlobalSet, g.status)
}

// growBody returns -1 only at a limit, so that a host's shortage cannot pass for one.
func (g guards) growBody(declaredMax uint32) wasm.Code {
	const delta = 0
	c := wasm.Code{}
	c = c.Op(wasm.LocalGet, delta).Op(wasm.GlobalGet, g.pages).Op(wasm.MemorySize, 0).Op(wasm.I32Sub).Op(wasm.I32GtU)
	c = g.report(c.If(), MemoryRefused).I32(-1).Op(wasm.Return).Op(wasm.End)

	c = c.Op(wasm.LocalGet, delta).I32(int32(declaredMax)).Op(wasm.MemorySize, 0).Op(wasm.I32Sub).Op(wasm.I32GtU)
	c = c.If().I32(-1).Op(wasm.Return).Op(wasm.End)

	c = c.Op(wasm.LocalGet, delta).Op(wasm.MemoryGrow, 0).Op(wasm.LocalTee, delta).I32(-1).Op(wasm.I32Eq)
	c = g.report(c.If(), HostShort).Op(wasm.Unreachable).Op(wasm.End)
	return c.Op(wasm.LocalGet, delta).Op(wasm.End)
}

func frameUnits(m *wasm.Module, f *wasm.Function, body wasm.Body) int32 {
	return int32(frameOverheadUnits + len(m.Types[f.Type].Params) + len(f.Locals) + body.MaxOperands)
}

// enter keeps in the local left what this frame leaves for its callees. Each
// call hands that on afresh, so nothing has to be undone on the way out.
func (g guards) enter(c wasm.Code, left uint32, cost int32) wasm.Code {
	c = c.Op(wasm.GlobalGet, g.stack).I32(cost).Op(wasm.I32Sub).Op(wasm.LocalTee, left).I32(0).Op(wasm.I32LtS)
	return g.report(c.If(), TooDeep).Op(wasm.Unreachable).Op(wasm.End)
}

func (g guards) beforeCall(c wasm.Code, left uint32) wasm.Code {
	return c.Op(wasm.LocalGet, left).Op(wasm.GlobalSet, g.stack)
}

// addEntry moves the start function into _start, so that no code runs before
// the host has set the memory limit.
func (g guards) addEntry(m *wasm.Module, entry uint32) uint32 {
	c := wasm.Code{}
	if m.Start != nil {
		c = c.Op(wasm.Call, *m.Start).I32(StackUnits).Op(wasm.GlobalSet, g.stack)
		m.Start = nil
	}
	return m.AddFunction(wasm.Signature{}, nil, c.Op(wasm.Call, entry).Op(wasm.End))
}
