//go:build unix && !linux

package priority

import "golang.org/x/sys/unix"

// Lower gives this process the lowest priority.
func Lower() error {
	const nicest = 20
	return unix.Setpriority(unix.PRIO_PROCESS, 0, nicest)
}

// Follow has nothing to do, since a child inherits all that counts.
func Follow() {}
