package faults

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const canStrike = true

// endWithParent leaves no node behind if the lab is killed. A group of its own keeps a
// shell's signals from it, such as the hang-up for a stopped process, which would pass for a crash.
func endWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// freeze returns once every thread of a child has stopped.
func freeze(child *os.Process) {
	if child.Signal(syscall.SIGSTOP) != nil {
		return
	}
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, child.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
}

func thaw(child *os.Process) { _ = child.Signal(syscall.SIGCONT) }

// farInode returns the inode of the other end of an IPv4 loopback connection, or zero.
// It asks for that one socket, with the structures of sock_diag(7).
func farInode(conn net.Conn) uint32 {
	const requestBytes, inodeOffset = 72, unix.NLMSG_HDRLEN + 68
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	request, order := make([]byte, requestBytes), binary.NativeEndian
	order.PutUint32(request[0:], requestBytes)
	order.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	order.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[16], request[17] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[24:], uint16(far.Port))
	binary.BigEndian.PutUint16(request[26:], uint16(near.Port))
	copy(request[28:], far.IP.To4())
	copy(request[44:], near.IP.To4())
	order.PutUint64(request[64:], ^uint64(0)) // any cookie

	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(kernel)
	if _, err := unix.Write(kernel, request); err != nil {
		return 0
	}
	reply := make([]byte, os.Getpagesize())
	if _, err := unix.Read(kernel, reply); err != nil || order.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return order.Uint32(reply[inodeOffset:])
}

// holdsSocket reports whether a child has the socket with that inode open.
func holdsSocket(child *os.Process, inode uint32) bool {
	folder, socket := fmt.Sprintf("/proc/%d/fd", child.Pid), fmt.Sprintf("socket:[%d]", inode)
	files, _ := os.ReadDir(folder)
	for _, file := range files {
		if target, _ := os.Readlink(filepath.Join(folder, file.Name())); target == socket {
			return true
		}
	}
	return false
}
