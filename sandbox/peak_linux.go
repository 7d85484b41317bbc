package sandbox

import "syscall"

// peakResidentBytes returns the most memory that this process has had. It needs no /proc.
func peakResidentBytes() uint64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return uint64(usage.Maxrss) << 10
}
