package frozen

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

var update = flag.Bool("update", false, "rebuild the programs")

// toolchain built the releases.
const toolchain = "GOTOOLCHAIN=go1.26.8"

func command(t *testing.T, dir string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), toolchain, "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=-mod=readonly", "GOWASM=", "GOEXPERIMENT=")
	return cmd
}

func buildProgram(t *testing.T, m Method) []byte {
	source, here := t.TempDir(), filepath.Join(must(os.Getwd()), "testdata")
	for _, need := range [][]string{{"go", "version"}, {"git", "cat-file", "-e", m.commit}} {
		output, err := command(t, ".", need...).CombinedOutput()
		if err != nil && !*update {
			t.Skipf("it needs %s and the repository's history: %s", toolchain, output)
		}
	}
	run := func(dir string, args ...string) {
		if output, err := command(t, dir, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, output)
		}
	}
	run("../../../..", "git", "archive", "-o", filepath.Join(source, "release.tar"), m.commit, ":!sandbox", ":!compute")
	run(source, "tar", "-xf", "release.tar")
	run(source, "git", "apply", filepath.Join(here, "every-method.patch"), filepath.Join(here, fmt.Sprintf("method%d.patch", m.Number)))
	if err := os.CopyFS(source, os.DirFS(filepath.Join(here, "added"))); err != nil {
		t.Fatal(err)
	}
	run(source, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid= -checklinkname=0", "-o", "program.wasm", "./driver")
	return must(os.ReadFile(filepath.Join(source, "program.wasm")))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestProgramsMatchTheirSources(t *testing.T) {
	tier.Long(t)
	for _, m := range Methods {
		fresh := buildProgram(t, m)
		if *update {
			encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
			if err := os.WriteFile(m.programFile(), encoder.EncodeAll(fresh, nil), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if !bytes.Equal(fresh, must(m.program())) {
			t.Errorf("%s is not what release %s builds", m.programFile(), m.Release)
		}
	}
}
