// Package heap fits the garbage collector to servers that handle many small messages.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// smallestHeap is what the runtime takes any smaller heap to be.
const smallestHeap = 4 << 20

// Allow lets the heap grow by bytes between collections, or by percent if that
// is more. A percentage alone collects a small, busy heap dozens of times a
// second, and one that spares a small heap wastes memory on a large one.
// It holds for the whole process, and leaves an operator's GOGC alone.
func Allow(bytes uint64, percent int) {
	if os.Getenv("GOGC") == "" {
		allowance{bytes, percent}.renew()
	}
}

type allowance struct {
	bytes   uint64
	percent int
}

func (a allowance) percentOf(scanned uint64) int {
	return max(a.percent, int(100*a.bytes/max(scanned, smallestHeap)))
}

// renew applies the allowance now, and after every collection.
func (a allowance) renew() {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(sizes)
	debug.SetGCPercent(a.percentOf(sizes[0].Value.Uint64() + sizes[1].Value.Uint64()))
	runtime.AddCleanup(new(*byte), allowance.renew, a)
}
