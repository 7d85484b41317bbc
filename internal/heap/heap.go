// Package heap fits the garbage collector to servers that handle many small messages.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// smallestHeap is what the runtime takes any smaller heap to be.
	smallestHeap = 4 << 20
	// A collection takes time in proportion to the part of the live heap that has pointers, so garbage may come to garbagePerScanned times that.
	garbagePerScanned = 4
)

// An Allowance bounds the garbage that gathers between collections. A percentage alone collects a small,
// busy heap dozens of times a second, and one that spares a small heap wastes memory on a large one.
type Allowance struct {
	// The heap may always grow by LeastBytes, and by LeastPercent. Past that, it grows by at most MostBytes.
	LeastBytes, MostBytes uint64
	LeastPercent          int
}

// Allow applies an allowance to the whole process. It leaves an operator's GOGC alone.
func Allow(a Allowance) {
	if os.Getenv("GOGC") == "" {
		a.renew()
	}
}

func (a Allowance) percentOf(live, scanned uint64) int {
	garbage := max(a.LeastBytes, min(garbagePerScanned*scanned, a.MostBytes))
	return max(a.LeastPercent, int(100*garbage/max(live, smallestHeap)))
}

// renew applies the allowance now, and after every collection.
func (a Allowance) renew() {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(sizes)
	debug.SetGCPercent(a.percentOf(sizes[0].Value.Uint64()+sizes[1].Value.Uint64(), sizes[2].Value.Uint64()))
	runtime.AddCleanup(new(*byte), Allowance.renew, a)
}
