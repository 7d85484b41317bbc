//go:build knownbugs

package api_test

import (
	"os"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
)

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
