//go:build knownbugs

package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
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

// No contract shows how many rows a concat gets, so no room is kept for them, on the disks or in a quota.
func TestKnownBug_accepted_jobs_lack_room(t *testing.T) {
	const jobs = 8
	p := startPool(t, smallPool(0))
	p.operator.run("account", "quota", "analyst", "32MiB")
	path := writeJob(t, kernels.Job{Shards: 1000, Sums: 1000})
	must(0, os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), "'sum'", "'concat'", 1)), 0o600))
	for range jobs {
		if _, err := p.analyst.Submit(t.Context(), must(jobfile.Load(path)), client.SubmitOptions{}); err != nil {
			contains(t, err.Error(), "quota")
			return
		}
	}
	t.Errorf("%d jobs with 8 MB of rows each were accepted", jobs)
}
