package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestTheDoctorFollowsThePoolsLimit(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	limit := func() string {
		for _, f := range must(p.operator.Diagnose(t.Context())).Findings {
			if f.Subject == "limit" {
				return f.Message
			}
		}
		return ""
	}
	contains(t, limit(), "no work: no job is running")
	job := p.analyst.submit(kernels.Job{Shards: 1000})
	contains(t, limit(), "machines: none is at work")
	p.join(fleet.Profile{Agents: 4, ShardTime: fleet.Duration{Duration: time.Minute}}, "")
	p.analyst.await(job.ID, func(client.Job) bool { return strings.HasPrefix(limit(), "machines: 100% of the slots are busy") })
}
