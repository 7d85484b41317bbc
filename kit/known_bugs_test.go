//go:build knownbugs

package kit_test

import (
	"strings"
	"testing"
)

func TestKnownBug_kit_differs_in_corners(t *testing.T) {
	if got, _ := logOf(t, build(t, "./cc", "testdata/stops.c"), "read null", false); strings.Contains(got, "it gave") {
		t.Errorf("a read through a null pointer should fail the shard, but %s", got)
	}
}

func TestKnownBug_rust_cuts_a_usize(t *testing.T) {
	if got, _ := logOf(t, buildRust(t), "cast", false); strings.Contains(got, "it gave") && got != "it gave 7500000000\n" {
		t.Errorf("the shard should give 7500000000 or fail, but %s", got)
	}
}
