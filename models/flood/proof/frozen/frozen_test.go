package frozen

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

func run(t *testing.T, dir string, args ...string) string {
	output, err := command(t, dir, args...).Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		t.Fatalf("%v: %v: %s", args, err, failure.Stderr)
	}
	return strings.TrimSpace(string(must(output, err)))
}

// patchedGo returns a copy of the toolchain. An overlay would not do, since Go allows none on a toolchain that it has fetched.
func patchedGo(t *testing.T) (root string) {
	root = t.TempDir()
	original := run(t, ".", "go", "env", "GOROOT")
	for _, name := range []string{"bin", "pkg", "lib", "VERSION", "go.env"} {
		if err := os.Symlink(filepath.Join(original, name), filepath.Join(root, name)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.CopyFS(filepath.Join(root, "src"), os.DirFS(filepath.Join(original, "src"))); err != nil {
		t.Fatal(err)
	}
	run(t, root, "git", "apply", must(filepath.Abs("testdata/go.patch")))
	return root
}

func buildProgram(t *testing.T, goRoot string, m Method) []byte {
	source, here := t.TempDir(), must(filepath.Abs("testdata"))
	run(t, "../../../..", "git", "archive", "-o", filepath.Join(source, "release.tar"), m.commit, ":!sandbox", ":!compute")
	run(t, source, "tar", "-xf", "release.tar")
	run(t, source, "git", "apply", filepath.Join(here, "every-method.patch"), filepath.Join(here, fmt.Sprintf("method%d.patch", m.Number)))
	if err := os.CopyFS(source, os.DirFS(filepath.Join(here, "added"))); err != nil {
		t.Fatal(err)
	}
	run(t, source, "env", "GOTOOLCHAIN=local", "GOROOT="+goRoot, filepath.Join(goRoot, "bin", "go"), "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid= -checklinkname=0", "-o", "program.wasm", "./driver")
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
	for _, need := range [][]string{{"go", "version"}, {"git", "cat-file", "-e", Methods[0].commit}} {
		if output, err := command(t, ".", need...).CombinedOutput(); err != nil && !*update {
			t.Skipf("it needs %s and the repository's history: %s", toolchain, output)
		}
	}
	goRoot := patchedGo(t)
	for _, m := range Methods {
		fresh := buildProgram(t, goRoot, m)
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
