package jobfile_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// compileC builds a kernel as a user would who has read no manual.
func compileC(t *testing.T, source string, flags ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath("clang-19"); err != nil {
		t.Skip("clang-19 is not installed")
	}
	path := filepath.Join(t.TempDir(), "kernel.wasm")
	clang := exec.Command("clang-19", append([]string{"--target=wasm32-wasi", "-x", "c", "-", "-o", path}, flags...)...)
	clang.Stdin = strings.NewReader(source)
	if output, err := clang.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return readKernel(t, path)
}

func readKernel(t *testing.T, path string) []byte {
	t.Helper()
	kernel, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return kernel
}

func specOf(kernel []byte) jobfile.Spec {
	return jobfile.Spec{Kernel: kernel, Shards: 50, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Concat}}}
}

func TestShardsThatSeedFromTheClockDiffer(t *testing.T) {
	spec := specOf(compileC(t, `
		#include <stdio.h>
		#include <stdlib.h>
		#include <time.h>
		int main(void) {
			srand(time(0));
			long long x = rand();
			fwrite(&x, 8, 1, fopen("/out/x", "w"));
		}`))
	for want, clocks := range map[int]*bool{50: nil, 1: new(false)} {
		spec.ShardClocks = clocks
		if draws := distinctDraws(t, spec); draws != want {
			t.Errorf("50 shards drew %d different numbers, not %d", draws, want)
		}
	}
}

func distinctDraws(t *testing.T, spec jobfile.Spec) int {
	t.Helper()
	job, err := jobfile.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	runner, err := job.Runner(sandbox.DefaultEngine)
	if err != nil {
		t.Fatal(err)
	}
	defer runner.Close()
	value, err := runner.Job(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	draws, x := map[float64]bool{}, value.Outputs()["x"]
	for row := range x.Rows() {
		draws[x.Float(row, 0)] = true
	}
	return len(draws)
}

func TestOnlyAKernelThatAsksTheTimeGetsNewHashes(t *testing.T) {
	for path, want := range map[string]bool{"docs/vectors/kernel/kernel.wasm": true, "docs/vectors/kernel/echo.wasm": false, "models/flood/kernel.wasm": false} {
		if got := sandbox.AsksTheTime(readKernel(t, "../"+path)); got != want {
			t.Errorf("%s asks the time: %v", path, got)
		}
	}
}
