package heap

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	hugePageBytes = 2 << 20
	// A heap with under smallHeapBytes in use gains less than it costs. A larger one is looked over every gatherInterval.
	smallHeapBytes = 256 << 20
	gatherInterval = 2 * time.Second
)

// KeepInHugePages has Linux move the parts of a large heap that are in use into huge pages, until ctx ends.
//
// With small pages, most reads of a large heap must first look their page up, and on a virtual machine that
// takes longer than the read. Where Linux gives huge pages only to those who ask, as on Ubuntu, Go's runtime does
// not ask. With any other setting this does nothing, and neither does it before Linux 6.1.
//
// It takes only ranges that are wholly in memory, so the process grows no larger. And it
// asks afterwards, not in advance, so that no allocation waits for Linux to find a huge page.
func KeepInHugePages(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	for bytes.Contains(setting, []byte("[madvise]")) && wait.For(ctx, gatherInterval) {
		if metrics.Read(live); live[0].Value.Uint64() >= smallHeapBytes {
			gather(heapRange())
		}
	}
}

// inHeap is any object there.
var inHeap = slices.Clone(make([]byte, 64))

// heapRange returns the addresses of the heap's mapping, or zeros.
func heapRange() (start, end uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	at := uintptr(unsafe.Pointer(&inHeap[0]))
	for line := range bytes.Lines(maps) {
		if _, err := fmt.Sscanf(string(line), "%x-%x", &start, &end); err == nil && start <= at && at < end {
			return start, end
		}
	}
	return 0, 0
}

// gather ignores failures: they leave a range as it was, and one that is huge already costs nothing.
func gather(start, end uintptr) {
	pages := make([]byte, hugePageBytes/os.Getpagesize())
	for at := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); at+hugePageBytes <= end; at += hugePageBytes {
		_, _, failure := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&pages[0])))
		if failure == 0 && !slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 }) {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}
