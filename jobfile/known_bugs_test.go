//go:build knownbugs

package jobfile

import (
	"bytes"
	"fmt"
	"testing"
)

func TestKnownBug_unknown_total_runs_as_a_case(t *testing.T) {
	const cases = "district,rain\nnorth,40\neast,90\nsouth,50\n"
	without, err := rowsOf(cases, "{rain}")
	if err != nil {
		t.Skip(err)
	}
	if with, err := rowsOf(cases+"whole basin,180\n", "{rain}"); err == nil && !bytes.Equal(with, without) {
		t.Error("the sum of the three districts runs as a fourth")
	}
}

func TestKnownBug_inch_mark_joins_rows(t *testing.T) {
	const typed = "rain, note\n40, %sold pipe\n90, new pipe\n50, pipe of 12%s\n60, ditch\n"
	plain, err := rowsOf(fmt.Sprintf(typed, "", ""), "{rain}")
	if err != nil {
		t.Skip(err)
	}
	if marked, err := rowsOf(fmt.Sprintf(typed, `"`, `"`), "{rain}"); err == nil && !bytes.Equal(marked, plain) {
		t.Errorf("the cases are %q, and not %q", marked, plain)
	}
}
