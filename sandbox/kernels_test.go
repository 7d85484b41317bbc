package sandbox

import (
	"bytes"
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// checkTranscript runs a kernel, and compares what it saw with the file.
func checkTranscript(t *testing.T, module []byte, path string) {
	inParallel(t, func(t *testing.T, e Engine) {
		got := output(t, job{module: module, input: []byte("high water")}.load(t, e), 7)
		if *update {
			_ = os.WriteFile(path, got, 0o644)
		}
		if want := readFile(t, path); !bytes.Equal(got, want) {
			t.Errorf("got\n%s\nwant\n%s", got, want)
		}
	})
}

func TestBitsOfAGoKernel(t *testing.T) {
	tier.Long(t)
	checkTranscript(t, compileGo(t, "./testdata/gokernel"), "testdata/gokernel.txt")
}

func TestBitsOfACKernel(t *testing.T) {
	checkTranscript(t, compileC(t, "testdata/ckernel.c"), "testdata/ckernel.txt")
}

func TestAGoKernelsFailuresAreExplained(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	module, compiled := compileGo(t, "./testdata/gokernel"), &CodeCache{Dir: t.TempDir(), LimitBytes: func() uint64 { return 1 << 30 }}
	for how, want := range map[string]struct{ reason, log string }{
		"fail":    {"exited with code 1", "open /in/absent: No such file or directory\n"},
		"recurse": {"passed the limit on the depth of calls", ""},
		"hoard":   {"exited with code 2, after it reached the memory limit of 32 MiB", "out of memory"},
	} {
		got := failure(t, job{module: module, args: []string{how}, memory: 32 << 20, cache: compiled}.load(t, DefaultEngine), 0)
		if got.Reason != want.reason || !strings.Contains(string(got.Log), want.log) {
			t.Errorf("%s: got %q with the log %q", how, got.Reason, got.Log)
		}
	}
}

func TestACKernelsLogSurvivesATrap(t *testing.T) {
	got := failure(t, job{module: compileC(t, "testdata/ckernel.c"), args: []string{"abort"}}.load(t, DefaultEngine), 0)
	if string(got.Log) != "a line in the log\n" {
		t.Errorf("got the log %q", got.Log)
	}
}

func TestOrdinaryProgramsRunInAWorkingFolder(t *testing.T) {
	tier.Long(t)
	for want, module := range map[string][]byte{
		"high water\n. .. data dev in out output tmp ": compileC(t, "testdata/ordinary.c"),
		"high water[dev in input out output tmp]":      compileGo(t, "./testdata/ordinary"),
	} {
		for _, revised := range []bool{false, true} {
			if got := output(t, job{module: module, input: []byte("high water"), scratch: 100, revised: revised}.load(t, DefaultEngine), 0); string(got) != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
}

func BenchmarkAdmitAGoKernel(b *testing.B) {
	module := compileGo(b, "./testdata/gokernel")
	b.SetBytes(int64(len(module)))
	for b.Loop() {
		if _, err := Admit(module); err != nil {
			b.Fatal(err)
		}
	}
}
