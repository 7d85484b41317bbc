package flood

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

var update = flag.Bool("update", false, "rebuild kernel.wasm")

// toolchain is the first Go that has vectors for WebAssembly. The go command fetches it.
const toolchain = "GOTOOLCHAIN=go1.27.0"

// buildKernel builds ./kernel so that only its source decides the bytes.
func buildKernel(t *testing.T) []byte {
	t.Helper()
	version := exec.CommandContext(t.Context(), "go", "version")
	version.Env = append(os.Environ(), toolchain)
	if output, err := version.CombinedOutput(); err != nil && !*update {
		t.Skipf("%s is not to be had: %s", toolchain, output)
	}
	path := filepath.Join(t.TempDir(), "kernel.wasm")
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", path, "./kernel")
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=-mod=readonly", "GOWASM=", "GOEXPERIMENT=simd", toolchain)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	module, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func TestKernelMatchesItsSource(t *testing.T) {
	t.Parallel()
	fresh := buildKernel(t)
	if *update {
		if err := os.WriteFile("kernel.wasm", fresh, 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(fresh, Kernel) {
		t.Fatal("kernel.wasm is not what its source builds; run `go generate ./models/flood`")
	}
}
