package launch

import (
	"os"
	"syscall"
)

// endWithParent leaves no node behind to hold the pool's ports if its starter is killed.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// wake lets a paused process see the signal that was sent to it.
func wake(process *os.Process) { _ = process.Signal(syscall.SIGCONT) }

// holdForks starts no process until release. One that started would keep a copy of
// any socket until it had loaded its program, and so hold a port that seemed free.
func holdForks() (release func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
