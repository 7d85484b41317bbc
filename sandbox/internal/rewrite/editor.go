package rewrite

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// An editor builds the new body of a function.
type editor struct {
	f      *wasm.Function
	params int
	code   wasm.Code
	added  map[wasm.Type][]uint32
}

func newEditor(m *wasm.Module, f *wasm.Function) *editor {
	return &editor{f: f, params: len(m.Types[f.Type].Params), added: map[wasm.Type][]uint32{}}
}

// local returns the editor's own local of type t, which it adds on first use.
func (e *editor) local(t wasm.Type) uint32 { return e.nthLocal(t, 0) }

func (e *editor) nthLocal(t wasm.Type, n int) uint32 {
	for len(e.added[t]) <= n {
		e.added[t] = append(e.added[t], uint32(e.params+len(e.f.Locals)))
		e.f.Locals = append(slices.Clip(e.f.Locals), t)
	}
	return e.added[t][n]
}
