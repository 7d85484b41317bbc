//go:build knownbugs

package proof

import (
	"io"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
)

// Empty lines make a terrain's text as long as that of 130 million cells, which release 0.4.0 took, and change no result.
func TestKnownBug_old_study_cannot_be_exported(t *testing.T) {
	parts := exporttest.Unpack(t, frozenExports(t, 2).Get("coast.zip"))
	site := studyAndResultsOf(parts).Append("terrain.asc", strings.Repeat(strings.Repeat(" ", 998)+"\r\n", 1_070_000))
	if _, err := exportAgain(t, io.Discard, site, parts); err != nil {
		t.Error(err)
	}
}
