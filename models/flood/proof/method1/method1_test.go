package method1

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
)

var update = flag.Bool("update", false, "rebuild method1.wasm.zst")

// Release 0.3.0, and the Go that built it.
const release, toolchain = "9ee8d5f", "GOTOOLCHAIN=go1.26.8"

func command(t *testing.T, dir string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), toolchain, "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=-mod=readonly", "GOWASM=", "GOEXPERIMENT=")
	return cmd
}

func buildProgram(t *testing.T) []byte {
	source, here := t.TempDir(), filepath.Join(must(os.Getwd()), "testdata")
	for _, need := range [][]string{{"go", "version"}, {"git", "cat-file", "-e", release}} {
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
	run("../../../..", "git", "archive", "-o", filepath.Join(source, "release.tar"), release, ":!sandbox", ":!compute")
	run(source, "tar", "-xf", "release.tar")
	run(source, "git", "apply", filepath.Join(here, "release.patch"))
	if err := os.CopyFS(source, os.DirFS(filepath.Join(here, "added"))); err != nil {
		t.Fatal(err)
	}
	run(source, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid= -checklinkname=0", "-o", "method1.wasm", "./driver")
	return must(os.ReadFile(filepath.Join(source, "method1.wasm")))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestProgramMatchesItsSource(t *testing.T) {
	fresh := buildProgram(t)
	if *update {
		encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
		if err := os.WriteFile("method1.wasm.zst", encoder.EncodeAll(fresh, nil), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(fresh, must(unpackProgram())) {
		t.Fatal("method1.wasm.zst is not what release 0.3.0 builds")
	}
}
