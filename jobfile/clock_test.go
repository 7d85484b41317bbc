package jobfile_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// compileGo builds a kernel that writes the number x, which some statements set.
func compileGo(t *testing.T, imports, statements string, flags ...string) []byte {
	t.Helper()
	source := filepath.Join(t.TempDir(), "main.go")
	text := fmt.Sprintf(`package main; import ("encoding/binary"; "os"; %s)
		func main() { var x int64; %s; out, _ := os.Create("/out/x"); binary.Write(out, binary.LittleEndian, x) }`, imports, statements)
	if err := os.WriteFile(source, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	build := exec.Command("go", slices.Concat([]string{"build", "-o", source + ".wasm"}, flags, []string{source})...)
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return readKernel(t, source+".wasm")
}

func TestAKernelInGoThatUsesTheTimeMustChooseItsClocks(t *testing.T) {
	const seeded = `x = rand.NewSource(time.Now().Unix()).Int63()`
	spec := specOf(compileGo(t, `"math/rand"; "time"`, seeded))
	for name, kernel := range map[string][]byte{
		"seconds":                spec.Kernel,
		"stripped":               compileGo(t, `"time"`, `x = int64(time.Now().Nanosecond())`, "-ldflags=-s"),
		"beside a log":           compileGo(t, `"log"; "time"`, `x = int64(time.Now().Nanosecond()); log.Print(x)`),
		"through a function too": compileGo(t, `"log"; "time"`, `now := map[int]func() time.Time{0: time.Now}; x = now[0]().UnixNano(); log.Print(x)`),
	} {
		if _, err := jobfile.New(specOf(kernel)); !errors.Is(err, jobfile.ErrClocksNotChosen) {
			t.Errorf("%s: %v", name, err)
		}
	}
	spec.ShardClocks = new(true)
	if draws := distinctDraws(t, spec); draws != 50 {
		t.Errorf("50 shards drew %d different numbers", draws)
	}
}

func TestAKernelInGoThatOnlyLogsKeepsItsHashes(t *testing.T) {
	job, err := jobfile.New(specOf(compileGo(t, `"log"; "math/rand"`, `x = rand.Int63(); log.Print(x)`)))
	if err != nil || job.Contract.Version() != 1 {
		t.Errorf("%+v, %v", job, err)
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
