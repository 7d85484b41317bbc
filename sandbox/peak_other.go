//go:build !linux

package sandbox

func peakResidentBytes() uint64 { return 0 }
