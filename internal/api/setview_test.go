package api_test

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestASetsRowHidesNeitherAReplacedJobNorOneThatStands(t *testing.T) {
	p := startPool(t, smallPool(0))
	u, reviewer := p.analyst, p.addAccount("reviewer")
	set, jobs := u.study("river", kernels.Job{Name: "flows", Shards: 2}, kernels.Job{Name: "years", Shards: 3})
	u.run("job", "share", jobs[1], "reviewer")
	longer := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 6})))
	must(u.Submit(t.Context(), longer, client.SubmitOptions{Set: set, Place: "years"}))

	if seen := reviewer.job("status", set).Members; !seen.Partial || len(seen.Jobs) != 1 || seen.Jobs[0].ID != jobs[1] {
		t.Errorf("the reader of a replaced job is shown %+v", seen)
	}
	contains(t, reviewer.run("status", set), "not shared with you")
	if found := u.rows("--search", jobs[1]); !slices.Contains(found, jobs[1]) {
		t.Errorf("a search for the replaced job finds %v", found)
	}

	u.run("job", "pause", jobs[0])
	contains(t, u.run("job", "list", "--state", "paused"), set, "1 paused")
}
