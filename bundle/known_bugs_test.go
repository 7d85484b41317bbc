//go:build knownbugs

package bundle_test

import (
	"io"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
)

func TestKnownBug_old_chain_has_too_many_files(t *testing.T) {
	if err := bundle.Write(io.Discard, exporttest.ChainOverFolder(800, 400, true).Source(t, nil)); err != nil {
		t.Error(err)
	}
}
