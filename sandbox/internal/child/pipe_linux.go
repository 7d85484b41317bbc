package child

import "golang.org/x/sys/unix"

// widen lets a megabyte cross a pipe without waking the other side sixteen times.
func widen(pipe uintptr) { _, _ = unix.FcntlInt(pipe, unix.F_SETPIPE_SZ, 1<<20) }
