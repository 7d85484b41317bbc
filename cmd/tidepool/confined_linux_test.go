package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// hasConfinedChild compares the numbers of filters, since a container may give every process one.
func hasConfinedChild() bool {
	filters := regexp.MustCompile(`Seccomp.*`)
	own, _ := os.ReadFile("/proc/self/status")
	all, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range all {
		status, _ := os.ReadFile(path)
		isChild := strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", os.Getpid()))
		if isChild && fmt.Sprint(filters.FindAll(status, -1)) != fmt.Sprint(filters.FindAll(own, -1)) {
			return true
		}
	}
	return false
}

// Every command that runs shards of an export or a job file loads it in this way.
func TestKernelsRunInAConfinedProcess(t *testing.T) {
	export := exporttest.Chain(t, 1, 1, 0).Open(t)
	file, err := replay.Job(export)
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range []jobSource{{export: export}, {file: file}} {
		runner, err := (&localFlags{engine: string(sandbox.DefaultEngine)}).load(source)
		if err != nil {
			t.Fatal(err)
		}
		if _, isIsolated := runner.Program.(*sandbox.Isolated); !isIsolated || !hasConfinedChild() {
			t.Errorf("shards would run unconfined, in a %T", runner.Program)
		}
		runner.Close()
	}
}

func TestASampleRunsInAConfinedProcess(t *testing.T) {
	file, err := replay.Job(exporttest.Chain(t, 1, 1, 0).Open(t))
	if err != nil {
		t.Fatal(err)
	}
	wasConfined := false
	_, err = takeSample(t.Context(), file, func(sample) bool {
		wasConfined = hasConfinedChild()
		return false
	})
	if err != nil || !wasConfined {
		t.Errorf("confined: %v, %v", wasConfined, err)
	}
}

// A program that the dynamic loader has started cannot start itself, as under some emulators.
func TestAnExportIsCompiledOnlyIfConfinedOrAskedFor(t *testing.T) {
	program, err := exec.LookPath("tidepool")
	if err != nil {
		t.Fatal(err)
	}
	loaders, _ := filepath.Glob("/lib*/ld-linux*.so.*")
	at := slices.IndexFunc(loaders, func(loader string) bool { return exec.Command(loader, "--verify", program).Run() == nil })
	if at < 0 {
		t.Skip("no dynamic loader can start this program")
	}
	path, fastest := filepath.Join(t.TempDir(), "job.zip"), string(sandbox.DefaultEngine)
	if err := os.WriteFile(path, exporttest.Chain(t, 2, 1, 0).Export(t, nil), 0o600); err != nil {
		t.Fatal(err)
	}
	wantEngine := func(engine, name string, args ...string) {
		t.Helper()
		cmd := exec.Command(name, args...)
		cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
		if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "recomputed on "+engine) {
			t.Errorf("%v should run on %s, but gave %v: %s", cmd, engine, err, said)
		}
	}
	wantEngine(fastest, program, "replay", path)
	wantEngine("interpreter", loaders[at], program, "replay", path)
	wantEngine("wazero", loaders[at], program, "replay", path, "--engine", fastest)
}
