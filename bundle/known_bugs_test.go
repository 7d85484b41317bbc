//go:build knownbugs

package bundle_test

import (
	"archive/zip"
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

func TestKnownBug_old_seal_misses_a_sources_kernel(t *testing.T) {
	job := exporttest.Chain(t, 2, 2, 0)
	part, entries := job.Open(t).Sources[0].Folder+"kernel-submitted.wasm", exporttest.Unpack(t, job.Export(t, exporttest.Key))
	altered := entries.With(part, append(entries.Get(part), exporttest.CustomSection...)).Pack(t, zip.Store)
	if _, err := exporttest.Read(altered, nil); err == nil {
		t.Errorf("%s was altered, and the export passes", part)
	}
}
