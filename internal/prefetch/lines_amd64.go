package prefetch

import "unsafe"

// lines asks for each cache line that holds some of the bytes.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)
