//go:build amd64 || arm64

package child

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// computing is all that Go, the C library and the engines ask of Linux once a kernel is
// loaded. None of these can open a file or a socket, or reach another process.
var computing = []uint32{
	unix.SYS_FUTEX, unix.SYS_READ, unix.SYS_WRITE, unix.SYS_CLOSE,
	unix.SYS_MADVISE, unix.SYS_MINCORE, unix.SYS_MPROTECT, unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_BRK, unix.SYS_MEMBARRIER,
	unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_CLOCK_GETTIME, unix.SYS_GETRUSAGE, unix.SYS_GETRLIMIT, unix.SYS_RESTART_SYSCALL,
	unix.SYS_EPOLL_CREATE1, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT, unix.SYS_EVENTFD2,
	unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK,
	unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY, unix.SYS_GETRANDOM,
	unix.SYS_RSEQ, unix.SYS_SET_ROBUST_LIST, unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
}

// Confine leaves this process, for good, with its link, its own memory and its own threads.
// Every other system call fails as if Linux lacked it, which libraries know how to bear.
func Confine() error {
	// If memory runs out, we are the one to kill. A core file would hold the job's inputs.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	_ = unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{})

	runtime.LockOSThread() // both calls must come from one thread
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("giving up privileges: %w", err)
	}
	filter := systemCallFilter(uint32(os.Getpid()))
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const everyThread = unix.SECCOMP_FILTER_FLAG_TSYNC
	if thread, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, everyThread, uintptr(unsafe.Pointer(&program))); errno != 0 || thread != 0 {
		return fmt.Errorf("filtering system calls: %w", cmp.Or(errno, unix.ESRCH))
	}
	return nil
}

func systemCallFilter(pid uint32) []unix.SockFilter {
	const callAt, architectureAt, firstArgumentAt = 0, 4, 16 // in struct seccomp_data
	load := func(at uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: at}
	}
	// unless skips so many instructions, unless what was loaded passes the test against k.
	unless := func(test uint16, k uint32, skip uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | test | unix.BPF_K, K: k, Jf: skip}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	deny := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
	allowIf := func(call uint32, test uint16, firstArgument uint32) []unix.SockFilter {
		return []unix.SockFilter{unless(unix.BPF_JEQ, call, 4), load(firstArgumentAt), unless(test, firstArgument, 1), allow, deny}
	}

	calls := []unix.SockFilter{load(callAt)}
	for _, call := range computing {
		calls = append(calls, unless(unix.BPF_JEQ, call, 1), allow)
	}
	calls = append(calls, allowIf(unix.SYS_CLONE, unix.BPF_JSET, unix.CLONE_THREAD)...)
	calls = append(calls, allowIf(unix.SYS_TGKILL, unix.BPF_JEQ, pid)...)
	calls = append(calls, allowIf(unix.SYS_PRLIMIT64, unix.BPF_JEQ, 0)...) // to learn the size of its stacks

	ours := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	filter := []unix.SockFilter{load(architectureAt), unless(unix.BPF_JEQ, ours, uint8(len(calls)))}
	return append(append(filter, calls...), deny)
}
