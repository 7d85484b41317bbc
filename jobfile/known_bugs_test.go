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
	if _, err := rowsOf(cases+"Average,71\n", "{rain}"); err == nil {
		t.Error("their average by area runs as a fourth")
	}
	if _, err := rowsOf(cases+"Min,40\nMax,90\n", "{rain}"); err == nil {
		t.Error("their least and greatest run as cases")
	}
	if _, err := rowsOf(cases+"Source: Met Office,\n", "{rain}"); err == nil {
		t.Error("a footnote runs as a fourth")
	}
	if _, err := rowsOf("rain,n\nmm,-\n40,0.03\n90,0.05\n", "{n}"); err == nil {
		t.Error("a row of units runs as a case")
	}
}

func TestKnownBug_column_of_units_passes_as_names(t *testing.T) {
	if _, err := rowsOf("storm,duration\nshort,30 min\nlong,2 h\n", "{duration}"); err == nil {
		t.Error("a model that reads numbers gets 30 and 2")
	}
}
