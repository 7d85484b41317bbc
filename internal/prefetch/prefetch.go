// Package prefetch asks the processor for memory that is about to be used.
//
// A large pool's leader has a gigabyte of small records, and each vote touches a few dozen of them at
// random. On a virtual machine each such read waits for about 400 ns, which is most of what a vote costs.
// But the processor can wait for dozens at once, if it is told of them all before it needs the first.
//
// So code that is about to handle a batch first goes over all of it once for each pointer that it
// will follow: for the agents, then for their lists of leases, then for those leases. That changes
// nothing but the time, and neither does leaving something out.
package prefetch

import (
	"iter"
	"unsafe"
)

// Of asks for all of a record. A nil one does no harm.
func Of[T any](record *T) { lines(unsafe.Pointer(record), unsafe.Sizeof(*record)) }

// Items asks for a slice's items, but not for what they point to.
func Items[T any](items []T) {
	if len(items) > 0 {
		lines(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

// As asks for a record that is usually the first field of a Whole, and for the rest of that.
func As[Whole, T any](record *T) {
	var whole *Whole
	lines(unsafe.Pointer(record), unsafe.Sizeof(*whole))
}

// Ahead yields a list's items, and passes each batch of them to ask before it yields the first.
func Ahead[T any](items []T, ask func(batch []T)) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i, item := range items {
			if i%Batch == 0 {
				ask(items[i:min(i+Batch, len(items))])
			}
			if !yield(i, item) {
				return
			}
		}
	}
}

// Batch is how many votes or agents to ask for at a time. More would push each other out of the caches.
const Batch = 32

// Few agents stay in the caches anyway, with all that they work on.
const Few = 1024
