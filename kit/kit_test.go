// Package kit_test builds programs with the kit, and runs them in the sandbox.
package kit_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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

func build(t *testing.T, compiler string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath("clang-19"); err != nil {
		t.Skip("clang-19 is not installed")
	}
	program := filepath.Join(t.TempDir(), "program")
	if text, err := exec.Command(compiler, append(args, "-O2", "-o", program)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	return program
}

// logOf runs a kernel, which writes no output, and returns what it printed and why its shard failed.
func logOf(t *testing.T, kernel, arg string, workdir bool) (string, error) {
	t.Helper()
	text := fmt.Appendf(nil, "kernel = %q\nargs = [%q]\nworkdir = %v\nseed = 1\nshards = 1\noutputs.none.reduce = 'files'", kernel, arg, workdir)
	if err := os.WriteFile(kernel+".toml", text, 0o644); err != nil {
		t.Fatal(err)
	}
	job := must(jobfile.Load(kernel + ".toml"))
	program := must(sandbox.Load(sandbox.DefaultEngine, job.Contract, job.Admitted, nil))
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
	compareWithNative(t, "testdata/scanning.c", "-fwrapv", "-lc-printscan-long-double")
}

func TestDatesAreReadAsOnLinux(t *testing.T) { compareWithNative(t, "testdata/dates.c") }

func TestAModelsLibraryComesBeforeTheKits(t *testing.T) {
	tier.Long(t)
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
	compareWithNative(t, "testdata/options.c", "-lc", "-l", "c", "-Wl,-lc", "-Wl,-lm,-lc", "-Xlinker", "-lc")
	source := filepath.Join(t.TempDir(), "model.c")
	const late = `int main(void) { char *args[] = {"model", "town.cfg", "-v", 0}; printf("%d\n", getopt(3, args, "v")); }`
	for _, text := range []string{
		"#define _POSIX_C_SOURCE 200809L\n#include <unistd.h>\n" + late,
		"int optind = 1; __attribute__((noinline)) int getopt(int count, char *const *args, const char *letters) { return optind; }" + late,
		`int optind = 7; int main(void) { printf("%d\n", optind); }`,
	} {
		must(0, os.WriteFile(source, []byte("int printf(const char *, ...);\n"+text), 0o600))
		compareWithNative(t, source)
	}
	own := filepath.Join(t.TempDir(), "own.c")
	for caller, text := range map[string]string{
		"#define _POSIX_C_SOURCE 200809L\n#include <unistd.h>\n" + late:        "int optind; int getopt(int count, char *const *args, const char *letters) { return 7; }",
		`double getopt(double); int main(void) { printf("%g\n", getopt(6)); }`: "double getopt(double rain) { return rain + 1; }",
	} {
		must(0, errors.Join(os.WriteFile(source, []byte("int printf(const char *, ...);\n"+caller), 0o600), os.WriteFile(own, []byte(text), 0o600)))
		if got, err := logOf(t, build(t, "./cc", source, own), "", false); got != "7\n" {
			t.Errorf("with %s, it gave %q and %v", text, got, err)
		}
	}
}

func compareWithNative(t *testing.T, source string, kitFlags ...string) {
	t.Helper()
	tier.Long(t)
	native := exec.Command(build(t, "clang-19", source, "-lm"))
	native.Dir = t.TempDir()
	want := string(must(native.Output()))
	if got, err := logOf(t, build(t, "./cc", append([]string{source}, kitFlags...)...), "", true); got != want {
		t.Errorf("the kernel printed\n%s%v\nbut the native build printed\n%s", got, err, want)
	}
}

func TestAModelIsRightOrFails(t *testing.T) {
	tier.Long(t)
	// It is built in two steps, as by a strict makefile.
	object := build(t, "./cc", "-Wall", "-Werror", "-c", "testdata/stops.c")
	kernel := build(t, "./cc", "-std=c89", "-pedantic", "-Wall", "-Wextra", "-Werror", object)
	for arg, want := range map[string]string{
		"empty":             "it gave 1\n",
		"sort":              "it gave 0\n",
		"sort with no room": "it gave 0\n",
		"deep":              "it gave 7\n",
		"deeper":            "out-of-bounds",
		"sum":               "A signed integer overflowed",
		"shift":             "A shift overflowed at stops.c:",
		"narrow":            "did not fit a long",
		"fast":              "did not fit a long",
		"add wider":         "did not fit a long",
		"unsigned":          "did not fit a long",
		"truncate":          "did not fit a long",
		"round":             "did not fit a long",
		"3000000000":        "did not fit a long",
		"scan":              "did not fit a long",
		"-nan(ind)":         "cannot read as Linux does",
		"-0x.g":             "cannot read as Linux does",
		"harmless":          "it gave 5\n",
		"hoard":             "ran out of memory",
		"null":              "through a null pointer",
		"null and quit":     "through a null pointer",
		"append":            "it gave 4\n",
		"jump":              "called longjmp",
	} {
		if got := fmt.Sprint(logOf(t, kernel, arg, false)); !strings.Contains(got, want) || strings.Contains(got, "it gave") != strings.Contains(want, "it gave") {
			t.Errorf("%s: got %q, want %q", arg, got, want)
		}
	}
	if got, err := logOf(t, build(t, "./cc", "-fwrapv", "testdata/stops.c"), "sum", false); got != "it gave -1089934592\n" {
		t.Errorf("with -fwrapv: got %q and %v", got, err)
	}
}

func TestAConstantThatALongLosesIsRefused(t *testing.T) {
	tier.Long(t)
	source := filepath.Join(t.TempDir(), "model.c")
	must(0, os.WriteFile(source, []byte("char c = 200; int top = 1 << 31; long half = 2.5, all = -1UL; unsigned long hash = 14695981039346656037ULL;"), 0o600))
	object := build(t, "./cc", "-c", source)
	for _, text := range []string{
		"const long x = 100L * 365 * 24 * 3600;", "long x = 3000L << 20;", "long x = 5000L << 20;", "long long x = 1L << 40;",
		"typedef long money; const money x = 3000000000;", "long x = 3e9;", "const volatile long x = 3000000000;",
	} {
		must(0, os.WriteFile(source, []byte(text), 0o600))
		if said, err := exec.Command("./cc", "-w", "-c", source, "-o", object).CombinedOutput(); err == nil || !strings.Contains(string(said), "does not fit") {
			t.Errorf("%s gave %v: %s", text, err, said)
		}
	}
}

func TestAFormatOfAnotherSizeIsRefused(t *testing.T) {
	tier.Long(t)
	source := filepath.Join(t.TempDir(), "model.c")
	must(0, os.WriteFile(source, []byte("#include <inttypes.h>\n#include <stdio.h>\nvoid f(int64_t wide, long plain) { CALL; }"), 0o600))
	object := build(t, "./cc", "-c", `-DCALL=printf("%" PRId64 "%d %lu", wide, plain, sizeof wide)`, source)
	for _, call := range []string{`printf("%ld", wide)`, `scanf("%ld", &wide)`, `printf("%lld", plain)`} {
		if said, err := exec.Command("./cc", "-w", "-c", "-DCALL="+call, source, "-o", object).CombinedOutput(); err == nil || !strings.Contains(string(said), "wrong size") {
			t.Errorf("%s gave %v: %s", call, err, said)
		}
	}
}

func TestOpenMPKeepsItsMeaning(t *testing.T) {
	tier.Long(t)
	const want = "2 300.5 27 5 104 1215 24\n" // as gcc's build prints on one thread
	kernel := build(t, "./cc", "-fopenmp", "-Wl,--fatal-warnings", "testdata/openmp.c")
	if got, _ := logOf(t, kernel, "overflow", false); !strings.Contains(got, "overflowed at openmp.c") {
		t.Errorf("an atomic sum that overflows gave %q", got)
	}
	if got, err := logOf(t, kernel, "", false); got != want {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func TestCPlusPlus(t *testing.T) {
	tier.Long(t)
	if _, err := os.Stat("/usr/lib/wasm32-wasi/libc++.a"); err != nil {
		t.Skip("libc++-19-dev-wasm32 is not installed")
	}
	source := filepath.Join(t.TempDir(), "model.cpp")
	must(0, os.WriteFile(source, []byte("typedef long money; int main(int count, char **) { DECLARATION * count; return cents == 1; }"), 0o600))
	for _, declaration := range []string{"const long cents = 1500000000LL", "volatile money cents = 1.5e9"} {
		if got, _ := logOf(t, build(t, "./c++", "-DDECLARATION="+declaration, source), "", false); !strings.Contains(got, "did not fit a long") {
			t.Errorf("%s gave %q", declaration, got)
		}
	}
	must(0, os.WriteFile(source, []byte(`#include <iostream>
		#include <sstream>
		int main(int, char **args) { long a = 7; size_t b = 7; std::istringstream(args[1]) >> a >> b; std::cout << a << " " << b; }`), 0o600))
	reader := build(t, "./c++", source)
	for arg, want := range map[string]string{"-5 3000000000": "-5 3000000000", "": "7 7", "x": "0 7", "3000000000": "did not fit a long", "1 5000000000": "did not fit a long"} {
		if got, _ := logOf(t, reader, arg, false); !strings.Contains(got, want) {
			t.Errorf("reading %q gave %q, want %q", arg, got, want)
		}
	}
	kernel := build(t, "./c++", "-std=c++17", "-fopenmp", "testdata/model.cpp")
	for arg, want := range map[string]string{
		"10":    "sum 45, threads 1, opens 0\n",
		"3.0ft": "\nThe model read \"3.0f\" as a number, which a kernel's C++ library cannot do. Put a space before the unit.\n",
		"-1":    "\nThe model threw an exception, which a kernel cannot catch. Its type is St13runtime_error\n",
	} {
		if got, err := logOf(t, kernel, arg, true); got != want {
			t.Errorf("%s: got %q and %v, want %q", arg, got, err, want)
		}
	}
}
