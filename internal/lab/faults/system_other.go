//go:build !linux

package faults

import (
	"net"
	"os"
	"syscall"
)

const canStrike = false

func endWithParent() *syscall.SysProcAttr  { return nil }
func freeze(*os.Process)                   {}
func thaw(*os.Process)                     {}
func farInode(net.Conn) uint32             { return 0 }
func holdsSocket(*os.Process, uint32) bool { return false }
