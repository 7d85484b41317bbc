package main

import "unsafe"

// On WebAssembly, Go gives function n the address 0x1000_0000 + n<<16, which a heap of over 256 MiB also has. Package reflect
// keeps such addresses as pointers, and so a collection during a template can die of "a bad pointer in Go heap". The
// collector ignores addresses that it never had, so the heap goes on after the last function's.
const pastFunctions = 0x3800_0000 // for up to 0x2800 of them, of which method 2 has 0x271a

//go:linkname sbrk runtime.sbrk
func sbrk(bytes uintptr) unsafe.Pointer

func init() { sbrk(pastFunctions - uintptr(sbrk(0))) }
