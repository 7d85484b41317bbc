package sandbox

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

const childVariable = "SANDBOX_TEST_CHILD"

func inChild() bool { return os.Getenv(childVariable) != "" }

// child runs the current test again, in a process that can be stopped or starved.
func selfAsChild(t *testing.T) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), childVariable+"=1")
	return cmd
}

// The machine sleeps five times in one shard, each time for longer than the whole time-out.
func TestSleepUsesUpNoTime(t *testing.T) {
	const timeout, naps = 300 * time.Millisecond, 5
	onEachEngine(t, func(t *testing.T, e Engine) {
		t.Parallel()
		if inChild() {
			p := job{module: wat(t, endless)}.load(t, e)
			fmt.Println("running")
			before := processorTime()
			_, err := p.Run(t.Context(), 1, RunOptions{Timeout: timeout})
			if used := processorTime() - before; !errors.Is(err, ErrTimeout) || used < timeout {
				t.Fatalf("got %v after %v of work", err, used)
			}
			return
		}
		cmd := selfAsChild(t)
		stdout, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		lines := bufio.NewReader(stdout)
		_, _ = lines.ReadString('\n')
		for range naps {
			time.Sleep(2 * watchPeriod)
			_ = cmd.Process.Signal(syscall.SIGSTOP)
			time.Sleep(timeout + watchPeriod)
			_ = cmd.Process.Signal(syscall.SIGCONT)
		}
		rest, _ := lines.ReadString(0)
		if err := cmd.Wait(); err != nil {
			t.Errorf("%v\n%s", err, rest)
		}
	})
}

// allowOnly limits a resource to what the process has now, and a little more.
func allowOnly(t *testing.T, resource int, field string) (restore func()) {
	var old syscall.Rlimit
	_ = syscall.Getrlimit(resource, &old)
	kib, _ := strconv.ParseUint(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(readFile(t, "/proc/self/status"))[1]), 10, 64)
	if err := syscall.Setrlimit(resource, &syscall.Rlimit{Cur: kib<<10 + 1<<30, Max: old.Max}); err != nil {
		t.Fatal(err)
	}
	return func() { _ = syscall.Setrlimit(resource, &old) }
}

func TestShortageIsTheHostsFault(t *testing.T) {
	onEachEngine(t, func(t *testing.T, e Engine) {
		if !inChild() {
			if text, err := selfAsChild(t).CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, text)
			}
			return
		}
		// It would take -1 for an answer.
		module := wat(t, script(`(call $answer (i64.extend_i32_s (memory.grow (i32.const 40000))))`))
		for field, resource := range map[string]int{"VmSize": syscall.RLIMIT_AS, "VmData": syscall.RLIMIT_DATA} {
			p := job{module: module, memory: 3 << 30}.load(t, e)
			restore := allowOnly(t, resource, field)
			_, err := p.Run(t.Context(), 0, RunOptions{})
			restore()
			if !errors.Is(err, ErrHost) {
				t.Errorf("short of %s: got %v", field, err)
			}
			if got := answer(t, p); got != 1 {
				t.Errorf("after the shortage of %s: got %d", field, got)
			}
		}
	})
}

func TestASmallStackChangesNoAnswer(t *testing.T) {
	tier.Long(t)
	if !inChild() {
		execute(t, []string{childVariable + "=1"}, "sh", "-c", `ulimit -s 1024 && exec "$0" -test.run="^$1\$"`, os.Args[0], t.Name())
		return
	}
	TestDepthStopsAtTheSameFrameOnEveryEngine(t)
}

// Where no memory may become executable, wazero interprets unasked.
func TestADeepShardBooksTheInterpretersStackWhereWazeroCannotCompile(t *testing.T) {
	tier.Long(t)
	if _, err := unix.PrctlRetInt(unix.PR_GET_MDWE, 0, 0, 0, 0); err != nil {
		t.Skip("this kernel cannot refuse executable memory:", err)
	}
	if !inChild() {
		if text, err := selfAsChild(t).CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, text)
		}
		return
	}
	if err := unix.Prctl(unix.PR_SET_MDWE, unix.PR_MDWE_REFUSE_EXEC_GAIN, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	wantStackBooked(t, deepStackBytes[Interpreter])
}

func TestFewAddressesMeanFewerShardsAtOnce(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector takes gigabytes of addresses for itself")
	}
	if !inChild() {
		execute(t, []string{childVariable + "=1", "GOMAXPROCS=4"}, "sh", "-c", `ulimit -v 16777216 && exec "$0" -test.run="^$1\$"`, os.Args[0], t.Name())
		return
	}
	onEachEngine(t, func(t *testing.T, e Engine) {
		p := job{module: wat(t, endless)}.load(t, e)
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				if _, err := p.Run(t.Context(), 1, RunOptions{Timeout: 50 * time.Millisecond}); !errors.Is(err, ErrTimeout) {
					t.Error(err)
				}
			})
		}
		if group.Wait(); e.MostShards() != map[Engine]int{Wasmtime: 2, Wazero: 1}[e] {
			t.Errorf("16 GiB hold %d shards", e.MostShards())
		}
	})
}
