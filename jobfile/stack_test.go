package jobfile_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const stackFlags = "-Wl,--stack-first,-z,stack-size=8388608"

func TestAKernelWhoseStackCanOverflowIsRefused(t *testing.T) {
	const prelude = `
		#include <alloca.h>
		#include <stdio.h>
		#include <stdlib.h>
		#include <time.h>
		#define APART __attribute__((noinline))
		volatile int n = 5;
		APART void use(volatile char *p) { p[n] = 1; }
		APART int half(void) { char a[40000]; use(a); return a[n]; }
		int order(const void *a, const void *b) { return *(char *)a - *(char *)b; }
		int (*volatile pointer)(void);
	`
	for name, c := range map[string]struct {
		source      string
		canOverflow bool
	}{
		"a large array":             {`int main(void) { char a[72 << 10]; use(a); }`, true},
		"one in a leaf":             {`APART int f(void) { volatile char a[72 << 10]; a[n] = 1; return a[n]; } int main(void) { return f(); }`, true},
		"two that add up":           {`int main(void) { char a[40000]; use(a); return half() + a[n]; }`, true},
		"two through a pointer":     {`int main(void) { char a[40000]; use(a); pointer = half; return pointer() + a[n]; }`, true},
		"an array of any size":      {`int main(void) { char a[n * n]; use(a); }`, true},
		"such an array in a leaf":   {`APART int f(int k) { volatile char a[k]; a[n] = 1; return a[n]; } int main(void) { return f(n); }`, true},
		"alloca in a loop":          {`int main(void) { while (n--) use(alloca(64)); }`, true},
		"recursion with an array":   {`APART int f(int k) { char a[8]; use(a); return k ? f(k - 1) + a[n] : 0; } int main(void) { return f(n); }`, true},
		"two arrays one after one":  {`int main(void) { return half() + half(); }`, false},
		"large arrays in the data":  {`char a[1 << 20]; int main(void) { use(a); use(malloc(1 << 20)); }`, false},
		"what models ask a library": {`int main(void) { char s[99]; double x; srand(time(0)); fscanf(fopen("a", "r"), "%lf", &x); snprintf(s, 99, "%g", x); qsort(s, 9, 1, order); printf("%s %f", s, atof(s)); }`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, level := range []string{"-O0", "-O2"} {
				kernel := compileC(t, prelude+c.source, "-Xclang", level)
				if _, err := jobfile.New(specOf(kernel)); (err != nil) != c.canOverflow || err != nil && !strings.HasSuffix(err.Error(), stackFlags) {
					t.Errorf("with %s, got %v", level, err)
				}
				if _, err := sandbox.Admit(kernel); err != nil {
					t.Errorf("a stored job's kernel gave %v", err)
				}
			}
			if _, err := jobfile.New(specOf(compileC(t, prelude+c.source, stackFlags))); err != nil {
				t.Errorf("with the flags, got %v", err)
			}
		})
	}
}

func TestSmallKernelsWithTheDefaultStackPass(t *testing.T) {
	vectors, _ := filepath.Glob("../docs/vectors/kernel/*.wasm")
	harness, _ := filepath.Glob("../scenarios/harness/kernels/*.wasm")
	for _, path := range append(append(vectors, harness...), "../sandbox/selftest.wasm") {
		recurses := filepath.Base(path) == "tree.wasm"
		if _, err := sandbox.AdmitNew(readKernel(t, path)); (err != nil) != recurses {
			t.Errorf("%s: %v", path, err)
		}
	}
}
