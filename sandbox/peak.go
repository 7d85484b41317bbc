package sandbox

import (
	"runtime"
	"runtime/metrics"
)

// meterGrowth returns a reader of how much more memory this process has taken. The peak sees
// wasmtime's too, but only once it has passed any earlier one. Go's heap shows wazero's at once.
func meterGrowth() (grown func() uint64) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	runtime.GC()
	metrics.Read(heap)
	peakBefore, heapBefore := peakResidentBytes(), heap[0].Value.Uint64()
	return func() uint64 {
		metrics.Read(heap)
		return max(peakResidentBytes()-peakBefore, max(heap[0].Value.Uint64(), heapBefore)-heapBefore)
	}
}
