package loopback

import "syscall"

// holdForks starts no process until release. One that started would keep a copy of
// any socket until it had loaded its program, and so hold a port that seemed free.
func holdForks() (release func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
