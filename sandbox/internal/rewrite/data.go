package rewrite

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// maxDataGap is about as many zeros as can be copied in the time that an engine
// needs to start on another segment.
const maxDataGap = 256

// joinData joins neighbouring data segments. Go's linker makes tens of
// thousands, which would be placed one by one for every shard.
func joinData(m *wasm.Module) {
	// No instruction names a segment, so the passive ones have no use.
	m.Data = slices.DeleteFunc(m.Data, func(d wasm.Data) bool { return d.Mode != wasm.Active })
	sorted := slices.SortedStableFunc(slices.Values(m.Data), func(a, b wasm.Data) int { return cmp.Compare(a.Offset, b.Offset) })
	var joined []wasm.Data
	var end uint32
	for i, segment := range sorted {
		switch {
		case segment.Offset < end:
			return // they overlap, so their order matters
		case i > 0 && segment.Offset-end <= maxDataGap:
			last := &joined[len(joined)-1]
			last.Bytes = append(append(last.Bytes, make([]byte, segment.Offset-end)...), segment.Bytes...)
		default:
			joined = append(joined, segment)
		}
		end = segment.Offset + uint32(len(segment.Bytes))
	}
	m.Data = joined
}
