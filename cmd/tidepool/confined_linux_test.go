package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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
