//go:build knownbugs

package kit_test

import (
	"strings"
	"testing"
)

func TestKnownBug_kit_misses_unsigned_overflow(t *testing.T) {
	got, _ := logOf(t, build(t, "./cc", "testdata/unsigned.c"), "", false)
	if strings.Contains(got, "it gave") && got != "it gave 7500000000\n" {
		t.Errorf("the shard should give Linux's 7500000000 or stop, but %s", got)
	}
}

func TestKnownBug_kit_differs_in_corners(t *testing.T) { compareWithNative(t, "testdata/corners.c") }

func TestKnownBug_small_stack_overflows_unseen(t *testing.T) {
	if got, _ := logOf(t, build(t, "clang-19", "--target=wasm32-wasi", "testdata/stack.c"), "", false); got == "0" {
		t.Error("the shard should print 7 or stop, but it printed 0")
	}
}
