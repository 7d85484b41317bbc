package main

import (
	"os"
	"strconv"
	"unsafe"
)

//go:linkname sbrk runtime.sbrk
func sbrk(bytes uintptr) unsafe.Pointer

// The heap goes on at the address that the host gives, and package frozen says why.
func init() {
	start, _ := strconv.ParseUint(os.Getenv("HEAP_START"), 10, 64)
	sbrk(uintptr(start) - uintptr(sbrk(0)))
}
