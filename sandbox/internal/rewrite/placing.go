package rewrite

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

const (
	// maxActiveSegments is well below the number, under 33,000, at which wasmtime 48
	// panics as it compiles the one function that places them all.
	maxActiveSegments = 10_000
	// segmentsPerFunction keeps each added function cheap to compile.
	segmentsPerFunction = 1000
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
	var start wasm.Code
	packed := &m.Data[pack].Bytes
	for segments := range slices.Chunk(active, segmentsPerFunction) {
		var code wasm.Code
		for _, segment := range segments {
			code = code.I32(int32(segment.Offset)).I32(int32(len(*packed))).I32(int32(len(segment.Bytes))).Op(wasm.Call, place)
			*packed = append(*packed, segment.Bytes...)
		}
		start = start.Op(wasm.Call, m.AddFunction(wasm.Signature{}, nil, code.Op(wasm.End)))
	}
	entry := &m.Exports[slices.IndexFunc(m.Exports, func(e wasm.Export) bool { return e.Name == StartExport })]
	entry.Index = m.AddFunction(wasm.Signature{}, nil, start.Op(wasm.DataDrop, pack).Op(wasm.Call, entry.Index).Op(wasm.End))
}
