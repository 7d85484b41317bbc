package flood

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

var update = flag.Bool("update", false, "rebuild kernel.wasm")

// buildKernel builds ./kernel so that only its source and the version of Go decide the bytes.
func buildKernel(t *testing.T) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "kernel.wasm")
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", path, "./kernel")
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=-mod=readonly", "GOWASM=", "GOEXPERIMENT=")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	module, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

// compiler finds the version of Go in a module's "producers" section.
var compiler = regexp.MustCompile(`(?s)producers.*?(go1\.[\w.]+)`)

// Another version of Go cannot give the same bytes. With one, the fresh build must
// instead give the same outputs, in every mode.
func TestKernelMatchesItsSource(t *testing.T) {
	fresh := buildKernel(t)
	if *update {
		if err := os.WriteFile("kernel.wasm", fresh, 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	if bytes.Equal(fresh, Kernel) {
		return
	}
	builtBy, ours := compiler.FindSubmatch(Kernel)[1], compiler.FindSubmatch(fresh)[1]
	if bytes.Equal(builtBy, ours) {
		t.Fatal("kernel.wasm is not what its source builds; run `go generate ./models/flood`")
	}
	t.Logf("kernel.wasm is from %s, not %s, so only outputs are compared; for the bytes, set GOTOOLCHAIN=%s", builtBy, ours, builtBy)
	want := outputsOfEveryMode(t)
	defer func(committed []byte) { Kernel = committed }(Kernel)
	Kernel = fresh
	if !bytes.Equal(outputsOfEveryMode(t), want) {
		t.Fatal("kernel.wasm and its source give different outputs; run `go generate ./models/flood`")
	}
}
