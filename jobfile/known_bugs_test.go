//go:build knownbugs

package jobfile

import (
	"bytes"
	"testing"
)

func TestKnownBug_unknown_total_runs_as_a_case(t *testing.T) {
	const cases = "district,rain\nnorth,40\neast,90\nsouth,50\n"
	without, err := rowsOf(cases, "{rain}")
	if err != nil {
		t.Skip(err)
	}
	if with, err := rowsOf(cases+"basin,180\n", "{rain}"); err == nil && !bytes.Equal(with, without) {
		t.Error("the sum of the three districts runs as a fourth")
	}
}
