package api_test

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestARetriedExtensionFindsItsJobThoughTheBaseIsDeleted(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	base := p.analyst.finish(kernels.Job{Shards: 2})
	extend := []string{"job", "extend", base.ID, "--key", "longer", "--shards"}
	first := must(p.analyst.Wait(t.Context(), p.analyst.job(append(extend, "4")...).ID, nil))
	p.analyst.run("job", "delete", base.ID)
	if again := p.analyst.job(append(extend, "4")...); again.ID != first.ID {
		t.Errorf("the retry gave %+v", again)
	}
	p.analyst.refused("no job", append(extend, "5")...)
}

func TestAJobThatRanOutOfTimeGoesOnWithALongerLimit(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	slow := kernels.Job{Shards: 2, Input: make([]byte, 200<<20), Timeout: time.Millisecond}
	job := p.analyst.finish(slow)
	if job.State != client.Failed || !job.WorkKept {
		t.Fatalf("got %+v", job)
	}
	contains(t, job.Err().Error(), "ran out of time", "job resume "+job.ID)
	p.analyst.refused("timeout must be", "job", "resume", job.ID, "--timeout", "long")
	p.analyst.run("job", "resume", job.ID, "--timeout", "1h")
	slow.Timeout = 0
	if got, want := must(p.analyst.Wait(t.Context(), job.ID, nil)), p.analyst.job("run", writeJob(t, slow)); got.ResultHash != want.ResultHash {
		t.Errorf("got %+v, want the hash %v", got, want.ResultHash)
	}
	contains(t, p.operator.run("audit-log"), "changed paused, timeout of job "+job.ID)
}
