//go:build !amd64

package prefetch

import "unsafe"

// Other processors get no hints, since we have none on which to measure them.
func lines(unsafe.Pointer, uintptr) {}
