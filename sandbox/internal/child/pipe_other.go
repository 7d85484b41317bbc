//go:build !linux

package child

func widen(uintptr) {}
