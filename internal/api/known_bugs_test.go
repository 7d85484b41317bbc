//go:build knownbugs

package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A pack is kept whole while any job needs one of its chunks.
func TestKnownBug_shared_pack_keeps_deleted_files(t *testing.T) {
	const size = 1 << 20
	p, dir := startPool(t, smallPool(0)), t.TempDir()
	must(0, os.Mkdir(filepath.Join(dir, "tiles"), 0o700))
	for name, data := range map[string][]byte{
		"tiles/shared": noise(size, 1),
		"tiles/own":    noise(4*size, 2),
		"tree.wasm":    must(os.ReadFile("../../docs/vectors/kernel/tree.wasm")),
		"job.toml":     []byte("kernel = 'tree.wasm'\nseed = 1\nshards = 1\ninputs.tiles = 'tiles'\noutputs.x = { type = 'i64', length = 1, reduce = 'concat' }"),
	} {
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	first := p.analyst.job("submit", filepath.Join(dir, "job.toml"))
	must(0, os.Remove(filepath.Join(dir, "tiles/own")))
	p.analyst.job("submit", filepath.Join(dir, "job.toml"))
	_, err := p.analyst.Cancel(t.Context(), first.ID)
	must(0, errors.Join(err, p.analyst.Delete(t.Context(), first.ID)))
	if left := p.storedBytes(); left > 2*size {
		t.Errorf("%d bytes are stored, and the job that is left needs %d", left, size)
	}
}
