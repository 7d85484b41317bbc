//go:build !linux

package faults

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const canStrike, canShiftClocks = false, false

func startWithClockError(command *exec.Cmd, _ time.Duration) error { return command.Start() }

func endWithParent() *syscall.SysProcAttr  { return nil }
func freeze(*os.Process)                   {}
func thaw(*os.Process)                     {}
func farInode(net.Conn) uint32             { return 0 }
func holdsSocket(*os.Process, uint32) bool { return false }
