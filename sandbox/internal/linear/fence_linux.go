package linear

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fence is one of Linux 6.13's guard regions. It frees pages and makes them
// fault, as discard does, but without the lock on the whole address space.

const guardInstall, guardRemove = 102, 103 // MADV_GUARD_*

func fence(b []byte) error { return unix.Madvise(b, guardInstall) }

func unfence(b []byte) error { return unix.Madvise(b, guardRemove) }

// populate gives b its pages now. If it fails, they come when they are touched.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) }

// resident returns a byte for each page of b, whose lowest bit says that it is in memory.
func resident(b []byte) []byte {
	pages := make([]byte, len(b)/systemPageBytes)
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(unsafe.Pointer(&pages[0])))
	return pages
}

// canFence looks at the effect, since emulators accept advice that they ignore.
var canFence = sync.OnceValue(func() bool {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, anonymous)
	if err != nil {
		return false
	}
	defer func() { _ = release(page) }()
	page[0] = 1
	return fence(page) == nil && unfence(page) == nil && page[0] == 0
})
