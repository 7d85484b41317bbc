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
