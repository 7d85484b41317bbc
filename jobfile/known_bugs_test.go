//go:build knownbugs

package jobfile_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestKnownBug_go_kernel_shares_its_clock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "kernel.wasm")
	build := exec.Command("go", "build", "-o", path, "testdata/clock_seeded.go")
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Skipf("%v\n%s", err, output)
	}
	spec := specOf(readKernel(t, path))
	if draws := distinctDraws(t, spec); draws < 50 {
		t.Errorf("50 shards drew %d different numbers", draws)
	}
}
