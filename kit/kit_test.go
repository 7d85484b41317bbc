// Package kit_test builds programs with the kit, and runs them in the sandbox.
package kit_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/diff"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func needsKit(t *testing.T) {
	t.Helper()
	tier.Long(t)
	if _, err := exec.LookPath("llvm-ar-19"); err != nil {
		t.Skip("llvm-19 is not installed")
	}
}

func libraries(t *testing.T, language string) string {
	t.Helper()
	needsKit(t)
	return strings.TrimSpace(string(must(exec.Command("./libraries", language).Output())))
}

func build(t *testing.T, compiler string, args ...string) string {
	t.Helper()
	needsKit(t)
	program, optimise := filepath.Join(t.TempDir(), "program"), "-O2"
	if filepath.Base(compiler) == "rustc" {
		optimise = "-O"
	}
	if text, err := exec.Command(compiler, append(args, optimise, "-o", program)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	return program
}

// logOf runs a kernel, which writes no output, and returns what it printed and why its shard failed.
func logOf(t *testing.T, kernel, arg string, workdir bool) (string, error) {
	t.Helper()
	return logOfJob(t, fmt.Sprintf("kernel = %q\nargs = [%q]\nworkdir = %v", kernel, arg, workdir))
}

func logOfJob(t *testing.T, settings string) (string, error) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "job.toml")
	if err := os.WriteFile(file, []byte(settings+"\nseed = 1\nshards = 1\noutputs.none.reduce = 'files'"), 0o644); err != nil {
		t.Fatal(err)
	}
	job := must(jobfile.Load(file))
	program := must(sandbox.Load(sandbox.DefaultEngine, job.Contract, job.Admitted, job.Local.Set()))
	defer program.Close()
	_, err := program.Run(t.Context(), 0, sandbox.RunOptions{})
	failure, ok := errors.AsType[*sandbox.Failure](err)
	if !ok {
		t.Fatal(err)
	}
	return string(failure.Log), err
}

func TestNamesWorkAsOnLinux(t *testing.T) { compareWithNative(t, "testdata/files.c") }

func TestNumbersAreScannedAsOnLinux(t *testing.T) {
	compareWithNative(t, "testdata/scanning.c")
	compareWithNative(t, "testdata/scanning.c", "-lc-printscan-long-double")
}

func TestIntegersAreAsWideAsOnLinux(t *testing.T) { compareWithNative(t, "testdata/widths.c") }

func TestRandomNumbersAreLinuxs(t *testing.T) { compareWithNative(t, "testdata/random.c") }

func TestMathsSetsErrnoAsOnLinux(t *testing.T) { compareWithNative(t, "testdata/maths.c") }

func TestCornersAreAsOnLinux(t *testing.T) {
	compareWithNative(t, "testdata/corners.c")
	compareWithNative(t, "testdata/corners.c", "-lc-printscan-long-double")
}

func TestDatesAreReadAsOnLinux(t *testing.T) { compareWithNative(t, "testdata/dates.c") }

func TestAModelsLibraryComesBeforeTheKits(t *testing.T) {
	source := filepath.Join(t.TempDir(), "model.c")
	must(0, os.WriteFile(source, []byte(`char *strptime(const char *text, const char *format, void *date) { return "own"; }`), 0o600))
	library := "-Wl,--start-lib," + build(t, "./cc", "-c", source) + ",--end-lib"
	must(0, os.WriteFile(source, []byte(`int puts(const char *); char *strptime(const char *, const char *, void *);
		int main(void) { puts(strptime("kit's", "", (char[99]){0})); }`), 0o600))
	if got, err := logOf(t, build(t, "./cc", source, library), "", false); got != "own\n" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestOptionsAreFoundAsOnLinux(t *testing.T) {
	compareWithNative(t, "testdata/options.c", "-lc", filepath.Join(libraries(t, "c"), "lib/wasm64-wasi/libc.a"))
	source := filepath.Join(t.TempDir(), "model.c")
	const late = `int main(void) { char *args[] = {"model", "town.cfg", "-v", 0}; printf("%d\n", getopt(3, args, "v")); }`
	for _, text := range []string{
		"#define _POSIX_C_SOURCE 200809L\n#include <unistd.h>\n" + late,
		"int optind = 1; __attribute__((noinline)) int getopt(int count, char *const *args, const char *letters) { return optind; }" + late,
		`int optind = 1; int getopt_long(int count, char **args, const char *letters, void *options, int *index) { return optind; }
		int main(void) { char *args[] = {"model", "town.cfg", 0}; int (*volatile own)() = getopt_long; printf("%d\n", own(2, args, "v", args, args)); }`,
		`int rand(void); double sqrt(double), random, y1; int main(void) { printf("%g\n", random + y1 + sqrt(rand())); }`,
		`int optind = 7; int main(void) { printf("%d\n", optind); }`,
	} {
		must(0, os.WriteFile(source, []byte("int printf(const char *, ...);\n"+text), 0o600))
		compareWithNative(t, source)
	}
	own := filepath.Join(t.TempDir(), "own.c")
	for caller, text := range map[string]string{
		"#define _POSIX_C_SOURCE 200809L\n#include <unistd.h>\n" + late:                                 "int optind; int getopt(int count, char *const *args, const char *letters) { return 7; }",
		`int rand(void); double random(double); int main(void) { printf("%g\n", random(rand() > 0)); }`: "double random(double most) { return most + 6; }",
		`double getopt(double); int main(void) { printf("%g\n", getopt(6)); }`:                          "double getopt(double rain) { return rain + 1; }",
	} {
		must(0, errors.Join(os.WriteFile(source, []byte("int printf(const char *, ...);\n"+caller), 0o600), os.WriteFile(own, []byte(text), 0o600)))
		if got, err := logOf(t, build(t, "./cc", source, own), "", false); got != "7\n" {
			t.Errorf("with %s, it gave %q and %v", text, got, err)
		}
	}
}

func compareWithNative(t *testing.T, source string, kitFlags ...string) {
	t.Helper()
	nativeCompiler, kitCompiler := "gcc", "./cc"
	switch filepath.Ext(source) {
	case ".cpp":
		nativeCompiler, kitCompiler = "g++", "./c++"
	case ".rs":
		nativeCompiler, kitCompiler = filepath.Join(libraries(t, "rust"), "bin/rustc"), "./rustc"
	}
	native := exec.Command(build(t, nativeCompiler, source, "-lm"))
	native.Dir = t.TempDir()
	want := string(must(native.Output()))
	got, err := logOf(t, build(t, kitCompiler, append([]string{source}, kitFlags...)...), "", true)
	checkSameLog(t, got, want, err)
}

func checkSameLog(t *testing.T, got, want string, err error) {
	t.Helper()
	if got != want {
		t.Errorf("the kernel ended with %v, and differs from the native build:\n%s", err, diff.Diff("native", []byte(want), "kernel", []byte(got)))
	}
}

func TestAModelIsRightOrFails(t *testing.T) {
	// It is built in two steps, as by a strict makefile.
	object := build(t, "./cc", "-Wall", "-Werror", "-c", "testdata/stops.c")
	kernel := build(t, "./cc", "-std=c89", "-pedantic", "-Wall", "-Wextra", "-Werror", object)
	for arg, want := range map[string]string{
		"empty":              "it gave 1\n",
		"sort":               "it gave 0\n",
		"sort with no room":  "it gave 0\n",
		"deep":               "it gave 7\n",
		"deeper":             "out-of-bounds",
		"-nan":               "loses its sign",
		"print 5%":           "not standard C",
		"print %Ld":          "not standard C",
		"print 5%% %ld":      "it gave 4\n",
		"scan %%%Ld":         "not standard C",
		"scan %*[%q]%'ld":    "not standard C",
		"scan %*[%q]%ld":     "it gave 5\n",
		"date %k":            "not standard C",
		"date %^b":           "not standard C",
		"date %10d":          "not standard C",
		"date %%k %-H":       "it gave 4\n",
		"wide":               "not standard C",
		"hoard past 32 bits": "ran out of memory",
		"-nan(ind)":          "cannot read as Linux does",
		"-0x.g":              "cannot read as Linux does",
		"hoard":              "ran out of memory",
		"null":               "through a null pointer",
		"null and quit":      "through a null pointer",
		"append":             "it gave 4\n",
		"jump":               "called longjmp",
	} {
		if got := fmt.Sprint(logOf(t, kernel, arg, false)); !strings.Contains(got, want) || strings.Contains(got, "it gave") != strings.Contains(want, "it gave") {
			t.Errorf("%s: got %q, want %q", arg, got, want)
		}
	}
}

func TestOpenMPKeepsItsMeaning(t *testing.T) {
	const want = "2 300.5 27 5 104 1215 24 3000000000\n" // as gcc's build prints on one thread
	kernel := build(t, "./cc", "-fopenmp", "-Wl,--fatal-warnings", "testdata/openmp.c")
	if got, err := logOf(t, kernel, "", false); got != want {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func TestCPlusPlusAgreesWithGNUs(t *testing.T) { compareWithNative(t, "testdata/library.cpp") }

func TestCPlusPlus(t *testing.T) {
	kernel := build(t, "./c++", "-std=c++17", "-fopenmp", "testdata/model.cpp")
	for arg, want := range map[string]string{
		"10": "sum 45, threads 1, opens 0\n",
		"-1": "\nThe model threw an exception, which a kernel cannot catch. Its type is St13runtime_error\n",
	} {
		if got, err := logOf(t, kernel, arg, true); got != want {
			t.Errorf("%s: got %q and %v, want %q", arg, got, err, want)
		}
	}
}

func TestRustAgreesWithItsNativeBuild(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("a kernel walks a HashSet as x86 does")
	}
	compareWithNative(t, "testdata/model.rs")
}

// A build script runs on this machine, and the crate that it belongs to in the kernel.
func TestCargoBuildsAModelsCrates(t *testing.T) {
	needsKit(t)
	if _, err := exec.LookPath("cargo"); err != nil {
		t.Skip("cargo is not installed")
	}
	folder := t.TempDir()
	must(0, os.CopyFS(folder, os.DirFS("testdata/crates")))
	cargo := exec.Command(must(filepath.Abs("cargo")), "build", "--release", "--offline", "--target-dir", "target")
	cargo.Dir = folder
	if text, err := cargo.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	kernel := filepath.Join(folder, "target/wasm64-wasi/release/model.wasm")
	for arg, want := range map[string]string{
		"7500000000": "it gave 7500000000\n",
		"-1":         "panicked at src/main.rs:",
		"hoard":      "ran out of memory",
	} {
		if got, err := logOf(t, kernel, arg, false); !strings.Contains(got, want) {
			t.Errorf("%s: got %q and %v, want %q", arg, got, err, want)
		}
	}
}

// The lowering treats each kind of access to memory by itself, and a compiler uses the rarer ones only now and then.
func TestEveryAccessToMemoryIsLowered(t *testing.T) {
	if got, err := logOf(t, build(t, "./cc", "-mbulk-memory", "-mnontrapping-fptoint", "testdata/accesses.c"), "", false); got != "0 were wrong\n" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestALongCommandLinks(t *testing.T) {
	args := slices.Repeat([]string{"-L" + strings.Repeat("folder/", 20)}, 1000)
	compareWithNative(t, "testdata/random.c", args...)
}
