package launch

import (
	"os"
	"syscall"
)

// endWithParent leaves no node behind to hold the pool's ports if its starter is killed.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// wake lets a paused process see the signal that was sent to it.
func wake(process *os.Process) { _ = process.Signal(syscall.SIGCONT) }
