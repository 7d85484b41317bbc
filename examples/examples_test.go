// Package examples_test builds and runs the examples as docs/kernels.md says to.
package examples_test

import (
	"encoding/binary"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// firstOutput builds an example beside a copy of its job file, and runs shard 0.
func firstOutput(t *testing.T, name, compiler string, args ...string) []byte {
	if _, err := exec.LookPath(compiler); err != nil {
		t.Skipf("%s is not installed", compiler)
	}
	dir := t.TempDir()
	build := exec.Command(compiler, append(args, "-o", filepath.Join(dir, name+".wasm"))...)
	build.Dir, build.Env = name, append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=")
	if text, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	path := filepath.Join(dir, "job.toml")
	if err := os.WriteFile(path, must(os.ReadFile(filepath.Join(name, "job.toml"))), 0o644); err != nil {
		t.Fatal(err)
	}
	job := must(jobfile.Load(path))
	p := must(sandbox.Load(sandbox.DefaultEngine, job.Contract, job.Admitted, nil))
	defer p.Close()
	return must(p.Run(t.Context(), 0, sandbox.RunOptions{})).Outputs[0]
}

func TestPi(t *testing.T) {
	row := firstOutput(t, "pi", "go", "build")
	hits, darts := binary.LittleEndian.Uint64(row), binary.LittleEndian.Uint64(row[8:])
	if pi := 4 * float64(hits) / float64(darts); math.Abs(pi-math.Pi) > 0.01 {
		t.Errorf("π is not %v", pi)
	}
}

func TestHeat(t *testing.T) {
	// Given -O2 itself, clang would also run whatever wasm-opt is on the PATH.
	row := firstOutput(t, "heat", "clang-19", "--target=wasm32-wasi", "-Xclang", "-O2", "-msimd128", "heat.c")
	// One spot alone would have cooled to 1000 ÷ (2π × 200), or 0.8 degrees.
	if hottest := math.Float64frombits(binary.LittleEndian.Uint64(row)); hottest < 0.79 || hottest > 20*0.8 {
		t.Errorf("the hottest cell is at %v", hottest)
	}
}
