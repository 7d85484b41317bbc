package sandbox

import (
	"errors"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// C keeps its arrays in a stack in linear memory, which grows down from where the first global points. If that stack comes
// first, an overflow passes address 0 and traps. But LLVM's linker puts it above the data by default, and an overflow then
// overwrites them unseen. Such a kernel is refused, unless its calls are sure to fit. See journal/bugs/small-stack-overflows-unseen.md.

const (
	// linkersFirstData and linkersStackBytes are the defaults of LLVM's linker. A module does not say where its
	// variables that start as zero end, so a stack that was made larger than that cannot be told from them.
	linkersFirstData  = 1024
	linkersStackBytes = 64 << 10
	stackAlignment    = 16
	stackPointer      = 0
	// unbounded is the size of a frame that depends on a value, as with alloca.
	unbounded = math.MaxUint32
)

var errStackCanOverflow = errors.New("can overflow its stack into its own data, which would give wrong answers with no message. " +
	"Build it with the kit, or add these flags to the command that links it: -Wl,--stack-first,-z,stack-size=8388608")

// checkStack is for a module that [checkCost] has passed.
func checkStack(m *wasm.Module) error {
	if room, isAboveData := stackRoom(m); isAboveData && !newCallGraph(m).fits(room) {
		return errStackCanOverflow
	}
	return nil
}

// stackRoom also reports whether the module has the linker's default layout. A stack that comes
// first has some data above it, though an image of a running program has some within it too.
func stackRoom(m *wasm.Module) (room uint64, isAboveData bool) {
	if len(m.Globals) == 0 || !m.Globals[stackPointer].Mutable || m.Globals[stackPointer].Init.Op != wasm.I32Const {
		return 0, false
	}
	top, dataEnd := uint64(m.Globals[stackPointer].Init.A), uint64(0)
	for _, data := range m.Data {
		if data.Mode != wasm.Active {
			continue
		}
		if data.Offset < linkersFirstData {
			return 0, false
		}
		dataEnd = max(dataEnd, uint64(data.Offset)+uint64(len(data.Bytes)))
	}
	return min(top-dataEnd, linkersStackBytes), dataEnd > 0 && dataEnd < top && top%stackAlignment == 0
}

// A callGraph has a node for each function, and after those one for each type, which stands for an indirect call.
type callGraph struct {
	frames  []uint64
	callees [][]uint32
	roots   []uint32
}

func newCallGraph(m *wasm.Module) callGraph {
	nodes := int(m.FunctionCount()) + len(m.Types)
	g := callGraph{frames: make([]uint64, nodes), callees: make([][]uint32, nodes)}
	bySignature := map[[2]string]uint32{} // since two types may be the same
	indirect := func(s wasm.Signature) uint32 {
		key := [2]string{string(asBytes(s.Params)), string(asBytes(s.Results))}
		if bySignature[key] == 0 {
			bySignature[key] = m.FunctionCount() + uint32(len(bySignature))
		}
		return bySignature[key]
	}
	for _, element := range m.Elements {
		for _, function := range element.Functions {
			if function != wasm.NullReference {
				node := indirect(m.SignatureOf(function))
				g.callees[node] = append(g.callees[node], function)
			}
		}
	}
	for i := range m.Functions {
		node := len(m.Imports) + i
		body, _ := m.Check(&m.Functions[i])
		g.frames[node] = frameBytes(m, body)
		for _, in := range body.Instructions {
			switch in.Op {
			case wasm.Call:
				g.callees[node] = append(g.callees[node], in.A)
			case wasm.CallIndirect:
				g.callees[node] = append(g.callees[node], indirect(m.Types[in.A]))
			}
		}
	}
	for _, export := range m.Exports {
		if export.Kind == wasm.ExportFunction && export.Name == "_start" {
			g.roots = append(g.roots, export.Index)
		}
	}
	if m.Start != nil {
		g.roots = append(g.roots, *m.Start)
	}
	return g
}

func asBytes(types []wasm.Type) (bytes []byte) {
	for _, t := range types {
		bytes = append(bytes, byte(t))
	}
	return bytes
}

// fits follows each call that goes deeper than any before it to the same node. So recursion ends the search at once if it
// has no frames, and otherwise when it has used up the room.
func (g callGraph) fits(room uint64) bool {
	left := slices.Repeat([]uint64{math.MaxUint64}, len(g.frames)) // the least room below each node's frame
	var pending []uint32
	enter := func(nodes []uint32, room uint64) bool {
		for _, node := range nodes {
			if g.frames[node] > room {
				return false
			}
			if below := room - g.frames[node]; below < left[node] {
				left[node], pending = below, append(pending, node)
			}
		}
		return true
	}
	fits := enter(g.roots, room)
	for fits && len(pending) > 0 {
		node := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		fits = enter(g.callees[node], left[node])
	}
	return fits
}
