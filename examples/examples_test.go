// Package examples_test builds and runs the examples as docs/kernels.md says to.
package examples_test

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
	"github.com/tidepool-compute/tidepool/sheet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// build builds an example in a copy of its folder, and returns the path of its job file.
func build(t *testing.T, name, file, compiler string, args ...string) string {
	if _, err := exec.LookPath(compiler); err != nil {
		t.Skipf("%s is not installed", compiler)
	}
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(name)); err != nil {
		t.Fatal(err)
	}
	build := exec.Command(compiler, append(args, "-o", filepath.Join(dir, name+".wasm"))...)
	build.Dir, build.Env = name, append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=")
	if text, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	return filepath.Join(dir, file)
}

// firstOutput runs an example's shard 0.
func firstOutput(t *testing.T, name, compiler string, args ...string) []byte {
	job := must(jobfile.Load(build(t, name, "job.toml", compiler, args...)))
	p := must(sandbox.Load(sandbox.DefaultEngine, job.Contract, job.Admitted, nil))
	defer p.Close()
	return must(p.Run(t.Context(), 0, sandbox.RunOptions{})).Outputs[0]
}

func TestPi(t *testing.T) {
	tier.Long(t)
	row := firstOutput(t, "pi", "go", "build")
	hits, darts := binary.LittleEndian.Uint64(row), binary.LittleEndian.Uint64(row[8:])
	if pi := 4 * float64(hits) / float64(darts); math.Abs(pi-math.Pi) > 0.01 {
		t.Errorf("π is not %v", pi)
	}
}

func TestHeat(t *testing.T) {
	// Given -O2 itself, clang would also run whatever wasm-opt is on the PATH.
	row := firstOutput(t, "heat", "clang-19", "--target=wasm32-wasi", "-Xclang", "-O2", "-msimd128", "-Wl,--stack-first,-z,stack-size=1048576", "heat.c")
	// One spot alone would have cooled to 1000 ÷ (2π × 200), or 0.8 degrees.
	if hottest := math.Float64frombits(binary.LittleEndian.Uint64(row)); hottest < 0.79 || hottest > 20*0.8 {
		t.Errorf("the hottest cell is at %v", hottest)
	}
}

// TestPond checks each storm's report against the native build's, and against the volume that must run off.
func TestPond(t *testing.T) {
	tier.Long(t)
	native := filepath.Join(filepath.Dir(build(t, "pond", "job.toml", "clang-19", "pond.c", "-lm")), "pond.wasm")
	job := must(jobfile.Load(build(t, "pond", "job.toml", must(filepath.Abs("../kit/cc")), "-O2", "pond.c")))
	runner := must(job.Runner(sandbox.DefaultEngine))
	defer runner.Close()
	storms := must(csv.NewReader(bytes.NewReader(must(os.ReadFile("pond/storms.csv")))).ReadAll())[1:]
	if int(job.Contract.Shards) != len(storms) {
		t.Fatalf("%d storms make %d shards", len(storms), job.Contract.Shards)
	}
	for shard, storm := range storms {
		report := must(runner.Program.Run(t.Context(), uint64(shard), sandbox.RunOptions{})).Outputs[0]
		if want := must(exec.Command(native, "pond/pond.cfg", storm[1], storm[2], "/dev/stdout").Output()); !bytes.Equal(report, want) {
			t.Errorf("the kernel wrote\n%sbut the native build wrote\n%s", report, want)
		}
		var rain, hours, runoff, released, spilled, left, depth float64
		must(fmt.Sscanf(string(report), "Storm of %f mm in %f hours\nrunoff %f m3\nreleased %f m3\nspilled %f m3\nleft %f m3\npeak depth %f", &rain, &hours, &runoff, &released, &spilled, &left, &depth))
		if want := 400 * rain * rain / (rain + 40); math.Abs(released+spilled+left-want) > 0.2 || (spilled > 0) != (depth > 2) {
			t.Errorf("%v m3 must run off, but the report is\n%s", want, report)
		}
	}
}

// TestClaims works the first variant out again from the same random numbers, keeping every year.
func TestClaims(t *testing.T) {
	tier.Long(t)
	variants := must(jobfile.LoadSweep(build(t, "claims", "sweep.toml", "go", "build")))
	job := variants[0].Job
	job.Contract.Shards = 20
	runner := must(job.Runner(sandbox.DefaultEngine))
	defer runner.Close()
	outputs := must(runner.Job(t.Context())).Outputs()

	var years []float64
	var mean, variance float64
	for shard := range job.Contract.Shards {
		random := rand.New(rand.NewChaCha8(job.Contract.ShardSeed(shard)))
		for range 1000 {
			paid := 0.0
			for range 20 {
				paid += min(2000*math.Exp(1.5*random.NormFloat64()), 25_000)
			}
			years, mean = append(years, paid), mean+paid/20_000
		}
	}
	for _, paid := range years {
		variance += (paid - mean) * (paid - mean) / 19_999
	}
	near := func(got, want, within float64) bool { return math.Abs(got/want-1) < within }
	if m := sheet.Means("paid.mean", outputs["paid.mean"])[0]; len(variants) != 50 || !near(m.Mean, mean, 1e-9) || !near(m.Error, math.Sqrt(variance/20_000), 1e-9) {
		t.Errorf("the first of %d variants has %+v, want a mean of %v and a variance of %v", len(variants), m, mean, variance)
	}
	slices.Sort(years)
	for _, share := range sheet.DefaultQuantiles {
		if got, want := sheet.ReadHistogram("paid.histogram", outputs["paid.histogram"]).Quantile(share), years[int(share*20_000)]; !near(got, want, 0.024) {
			t.Errorf("quantile %v is %v, want %v", share, got, want)
		}
	}
}

// TestStorms checks the losses against their exact means: a level is exponential, and damage rises evenly over 2 m.
func TestStorms(t *testing.T) {
	tier.Long(t)
	dir := t.TempDir()
	python, err := os.ReadFile("/opt/python-wasi/python.wasm")
	if err != nil || testing.Short() {
		t.Skip("this compiles CPython for WASI, which .ci/install fetches")
	}
	if err := errors.Join(os.CopyFS(dir, os.DirFS("storms")), os.WriteFile(filepath.Join(dir, "python.wasm"), python, 0o644)); err != nil {
		t.Fatal(err)
	}
	job := must(jobfile.Load(filepath.Join(dir, "job.toml")))
	job.Contract.Shards = 20
	runner := must(job.Runner(sandbox.DefaultEngine))
	defer runner.Close()
	result := must(runner.Job(t.Context()))
	for i, building := range []struct{ floor, value float64 }{{0.5, 200_000}, {1, 350_000}, {2, 800_000}} {
		want := 20_000 * building.value * math.Exp(-2*building.floor) * (1 - math.Exp(-4)) / 4
		if got := result.Outputs()["building_loss"].Float(0, i); math.Abs(got/want-1) > 0.2 {
			t.Errorf("building %d lost %v, want about %v", i, got, want)
		}
	}
	if again := must(runner.Job(t.Context())); runner.AllSame() || !slices.Equal(again.Encode(), result.Encode()) {
		t.Error("its shards are all the same, or a second run differs")
	}
}
