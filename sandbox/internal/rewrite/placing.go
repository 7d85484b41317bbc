package rewrite

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

const (
	// maxActiveSegments is well below the number, under 33,000, at which wasmtime 48
	// panics as it compiles the one function that places them all.
	maxActiveSegments = 10_000
	// stepsPerFunction keeps each added function cheap to compile.
	stepsPerFunction = 1000
)

// placeDataByCode makes _start copy the active segments into memory, if they are too many for wasmtime.
// They are packed into one passive segment, and copied in their order, since they may overlap.
// After that each is empty, as an active segment is once it has been placed.
func placeDataByCode(m *wasm.Module) {
	isActive := func(d wasm.Data) bool { return d.Mode == wasm.Active }
	var active []wasm.Data
	for _, segment := range m.Data {
		if isActive(segment) {
			active = append(active, segment)
		}
	}
	if len(active) <= maxActiveSegments {
		return
	}
	if !m.CountsData { // no instruction names a segment, so none needs to keep its index
		m.Data, m.CountsData = []wasm.Data{{Mode: wasm.Active}}, true
	}
	pack := uint32(slices.IndexFunc(m.Data, isActive))
	for i, segment := range m.Data {
		if isActive(segment) {
			m.Data[i] = wasm.Data{Mode: wasm.Passive}
		}
	}
	place := m.AddFunction(wasm.Signature{Params: []wasm.Type{wasm.I32, wasm.I32, wasm.I32}}, nil,
		wasm.Code{}.Op(wasm.LocalGet, 0).Op(wasm.LocalGet, 1).Op(wasm.LocalGet, 2).Op(wasm.MemoryInit, pack, 0).Op(wasm.End))
	var steps []wasm.Code
	packed := &m.Data[pack].Bytes
	for _, segment := range active {
		steps = append(steps, wasm.Code{}.I32(int32(segment.Offset)).I32(int32(len(*packed))).I32(int32(len(segment.Bytes))).Op(wasm.Call, place))
		*packed = append(*packed, segment.Bytes...)
	}
	startWith(m, append(steps, wasm.Code{}.Op(wasm.DataDrop, pack)))
}

// startWith makes _start take some steps first, in their order.
func startWith(m *wasm.Module, steps []wasm.Code) {
	var start wasm.Code
	for some := range slices.Chunk(steps, stepsPerFunction) {
		start = start.Op(wasm.Call, m.AddFunction(wasm.Signature{}, nil, slices.Concat(some...).Op(wasm.End)))
	}
	entry := &m.Exports[slices.IndexFunc(m.Exports, func(e wasm.Export) bool { return e.Name == StartExport })]
	entry.Index = m.AddFunction(wasm.Signature{}, nil, start.Op(wasm.Call, entry.Index).Op(wasm.End))
}
