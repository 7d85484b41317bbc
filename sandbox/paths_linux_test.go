package sandbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// randomCalls returns arguments for testdata/paths. Their paths never lead above the root, or to a folder that is fixed.
func randomCalls(random *rand.Rand) (args []string) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	path := func() string {
		return pick("", "./", "/", "//", "/out/", "/tmp/../", "/in/../") + pick("", "", "", "input/", "outflow//") +
			pick("inflow", "flow", "outflow", "input", "put", ".workdir", ".workdirflow")
	}
	for step := range 400 {
		switch call := pick("write", "write", "read", "read", "mkdir", "chdir", "unlink", "rename", "stat", "open"); call {
		case "rename":
			args = append(args, "chdir", "/", "", call, path(), path()) // the libraries know their folder only by its name
		case "open":
			args = append(args, "chdir", pick(path(), "/in", "/out", "/tmp"), "", call, "", "", "chdir", "/tmp", "", "read", "../inflow", "")
		default:
			args = append(args, call, path(), fmt.Sprint(step))
		}
	}
	return args
}

// compareWithLinux makes the same calls in a shard's working folder, and in a real folder that stands for its root.
func compareWithLinux(t *testing.T, kernel job, native string, calls []string) {
	t.Helper()
	root := t.TempDir()
	kernel.args, kernel.scratch, kernel.revised = append([]string{"/out/a"}, calls...), 1<<20, true
	cmd := exec.CommandContext(t.Context(), native, slices.Clone(kernel.args)...)
	for i, arg := range kernel.args {
		if strings.HasPrefix(arg, "/") {
			cmd.Args[1+i] = root + arg
		}
	}
	cmd.Dir = root
	if err := errors.Join(os.Mkdir(root+"/in", 0o700), os.Mkdir(root+"/out", 0o700), os.Mkdir(root+"/tmp", 0o700), cmd.Run()); err != nil {
		t.Fatal(err)
	}
	got := strings.Split(string(output(t, kernel.load(t, DefaultEngine), 0)), "\n")
	for i, want := range strings.Split(string(readFile(t, root+"/out/a")), "\n") {
		if got[i] != want {
			t.Fatalf("call %d, %q, gave %q, and on Linux %q", i, calls[3*i:3*i+3], got[i], want)
		}
	}
}

func nativePaths(t *testing.T) string {
	native := filepath.Join(t.TempDir(), "paths")
	execute(t, nil, "go", "build", "-o", native, "./testdata/paths")
	return native
}

func TestAKernelsPathsNameTheFilesThatLinuxsWould(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	native, compiled := nativePaths(t), &CodeCache{Dir: t.TempDir(), LimitBytes: func() uint64 { return 1 << 30 }}
	check := func(t *testing.T, module []byte, first ...string) {
		for seed := range uint64(3) {
			compareWithLinux(t, job{module: module, cache: compiled}, native, append(first, randomCalls(rand.New(rand.NewPCG(seed, 0)))...))
		}
	}
	t.Run("Go", func(t *testing.T) {
		check(t, compileGo(t, "./testdata/paths"), "open", "/", "", "open", ".", "", "stat", "", "")
	})
	t.Run("C", func(t *testing.T) { check(t, compileC(t, "testdata/paths.c"), "open", "", "", "open", "tmp", "") })
}
