//go:build !linux

package launch

import (
	"os"
	"syscall"
)

func endWithParent() *syscall.SysProcAttr { return nil }

func wake(*os.Process) {}
