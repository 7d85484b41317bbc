package rewrite

import "github.com/tidepool-compute/tidepool/sandbox/internal/wasm"

// StopExport is a global that [ForWazero] adds. Once the host sets it, the module soon traps.
const StopExport = "tidepool_stop"

const (
	// paceSteps is how many calls and turns of loops may pass between visits to
	// Go: about a millisecond's worth.
	paceSteps = 1 << 16
	// bulkStepShift counts 64 bytes or entries of a bulk instruction as one step.
	bulkStepShift = 6
)

// ForWazero adapts an admitted module to wazero, without changing what it computes.
//
// Go cannot preempt wazero's machine code, so a long kernel would stall the
// collector, and with it the whole process. wazero's own cure leaves the machine
// code on every turn of every loop. Ours counts down, and leaves only at zero.
//
// It also steps around two faults in the compiler of wazero 1.12. On arm64 an
// integer remainder may be wrong, unless it has a function to itself. On amd64 a
// select of floats or vectors may read a stale register, so it becomes an if.
func ForWazero(m *wasm.Module, goarch string) error {
	original := *m // so that no body can be valid by naming what is added here
	p := addPacer(m)
	remainders := map[wasm.Op]uint32{}
	if goarch == "arm64" {
		remainders = addRemainders(m)
	}
	for i := range original.Functions {
		body, err := original.Check(&m.Functions[i])
		if err != nil {
			return err
		}
		e := newEditor(m, &m.Functions[i])
		if uses(body, wasm.Call, wasm.CallIndirect) {
			e.code = p.step(e.code)
		}
		for _, in := range body.Instructions {
			switch helper, isRemainder := remainders[in.Op]; {
			case isRemainder:
				e.code = e.code.Op(wasm.Call, helper)
			case goarch == "amd64" && (in.Op == wasm.Select || in.Op == wasm.SelectTyped) && wasm.Type(in.A).HoldsFloats():
				e.selectByBranch(wasm.Type(in.A))
			default:
				p.emit(e, in)
			}
		}
		e.f.Code = e.code // wazero has no limit on its size
	}
	return nil
}

type pacer struct {
	left  uint32 // global: steps before the next visit
	visit uint32 // function
}

func addPacer(m *wasm.Module) pacer {
	p, stop := pacer{left: m.AddVariable(paceSteps)}, m.AddVariable(0)
	m.Exports = append(m.Exports, wasm.Export{Name: StopExport, Kind: wasm.ExportGlobal, Index: stop})
	// wazero runs memory.grow in Go, even by zero pages. An import would do as
	// well, but would renumber every function.
	c := wasm.Code{}.I32(0).Op(wasm.MemoryGrow, 0).Op(wasm.Drop)
	c = c.Op(wasm.GlobalGet, stop).If().Op(wasm.Unreachable).Op(wasm.End)
	p.visit = m.AddFunction(wasm.Signature{}, nil, c.I32(paceSteps).Op(wasm.GlobalSet, p.left).Op(wasm.End))
	return p
}

func (p pacer) emit(e *editor, in wasm.Instruction) {
	switch in.Op {
	case wasm.Loop:
		e.code = p.step(e.code.Bytes(in.Raw...))
	case wasm.MemoryCopy, wasm.MemoryFill, wasm.MemoryInit, wasm.TableCopy, wasm.TableFill, wasm.TableInit:
		// The next step notices if this one has used up the count.
		length := e.local(wasm.I32)
		c := e.code.Op(wasm.LocalTee, length).Bytes(in.Raw...)
		c = c.Op(wasm.GlobalGet, p.left).Op(wasm.LocalGet, length).I32(bulkStepShift).Op(wasm.I32ShrU)
		e.code = c.Op(wasm.I32Sub).Op(wasm.GlobalSet, p.left)
	default:
		e.code = e.code.Bytes(in.Raw...)
	}
}

func (p pacer) step(c wasm.Code) wasm.Code {
	c = c.Op(wasm.GlobalGet, p.left).I32(1).Op(wasm.I32Sub).Op(wasm.GlobalSet, p.left)
	return c.Op(wasm.GlobalGet, p.left).I32(0).Op(wasm.I32LtS).If().Op(wasm.Call, p.visit).Op(wasm.End)
}

func (e *editor) selectByBranch(t wasm.Type) {
	condition, first, second := e.local(wasm.I32), e.local(t), e.nthLocal(t, 1)
	c := e.code.Op(wasm.LocalSet, condition).Op(wasm.LocalSet, second).Op(wasm.LocalSet, first)
	c = c.Op(wasm.LocalGet, condition).Op(wasm.If, uint32(t))
	e.code = c.Op(wasm.LocalGet, first).Op(wasm.Else).Op(wasm.LocalGet, second).Op(wasm.End)
}

func addRemainders(m *wasm.Module) map[wasm.Op]uint32 {
	helpers := map[wasm.Op]uint32{}
	for _, op := range []wasm.Op{wasm.I32RemS, wasm.I32RemU, wasm.I64RemS, wasm.I64RemU} {
		helpers[op] = m.AddFunction(op.Info().Signature, nil, wasm.Code{}.Op(wasm.LocalGet, 0).Op(wasm.LocalGet, 1).Op(op).Op(wasm.End))
	}
	return helpers
}
