//go:build unix

package node

import (
	"math"
	"syscall"
)

func maxOpenFiles() uint64 {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return limit.Cur
}
