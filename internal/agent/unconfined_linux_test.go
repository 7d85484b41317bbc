package agent

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// loseSeccomp has this process and its children act as on a Linux that cannot filter system calls.
func loseSeccomp(t *testing.T) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SECCOMP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Fatal(errno)
	}
}

func TestWasmtimeRunsKernelsOnlyWhereTheSystemConfinesThem(t *testing.T) {
	const inChild = "TIDEPOOL_TEST_UNCONFINED" // since no process gets seccomp back
	if os.Getenv(inChild) == "" {
		if engines := openKernels(t, t.TempDir(), 1<<30).Engines(); !slices.Equal(engines, sandbox.AllEngines()) {
			t.Errorf("a confined agent has only %v", engines)
		}
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	loseSeccomp(t)
	k := openKernels(t, t.TempDir(), 1<<30)
	if !slices.Equal(k.Engines(), []sandbox.Engine{sandbox.Wazero, sandbox.Interpreter}) {
		t.Errorf("an unconfined agent has %v", k.Engines())
	}
	if platform := New(Config{Engines: k.Engines}).platform(); !strings.HasSuffix(platform, sandbox.Wazero.Version()) {
		t.Errorf("its class is %s", platform)
	}
	job, source := jobWithInput(1)
	wantRightResult(t, k, job, source)

	// An analyst's commands load a kernel in this way. The second load finds the code of the first.
	commandsCache := &sandbox.CodeCache{Dir: t.TempDir(), LimitBytes: func() uint64 { return 1 << 30 }}
	for _, engine := range []sandbox.Engine{sandbox.DefaultEngine, sandbox.Wazero} {
		fetched := false
		loader := sandbox.Loader{Engine: engine, Cache: commandsCache}
		runner, unconfined, err := loader.IsolateIfAble(t.Context(), job.Contract(), func(context.Context) ([]byte, error) {
			fetched = true
			return kernels.Admitted(), nil
		}, inputs.Memory(job.Contract(), job.Inputs()))
		if err != nil || unconfined == nil {
			t.Fatalf("got %v, and %v", err, unconfined)
		}
		if runner.Close(); fetched && engine != sandbox.DefaultEngine {
			t.Error("the first load did not compile the kernel for wazero")
		}
	}
}
