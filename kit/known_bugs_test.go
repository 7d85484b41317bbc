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
