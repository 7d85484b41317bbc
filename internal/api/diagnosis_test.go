package api_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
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

func TestTheDoctorNamesAnOwnerWhoseSlotsTheOthersCannotKeepBusy(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	fleetLine := func() string {
		findings := must(p.operator.Diagnose(t.Context())).Findings
		f := findings[slices.IndexFunc(findings, func(f client.Finding) bool { return f.Subject == "fleet" })]
		return string(f.Severity) + ": " + f.Message
	}
	says := func(want string) {
		pooltest.Eventually(t, "the doctor said "+want, func() bool { return strings.Contains(fleetLine(), want) })
		t.Log(fleetLine())
	}
	profile := paced(*officeSize, time.Second)
	profile.Lean = true
	office := must(pki.ParseInvite(p.operator.run("invite", "create", "head office", "--uses", "5000")))
	t.Cleanup(must(fleet.Start(t.Context(), fleet.Config{Profile: profile, Invite: office})).Stop)
	profile.Agents /= 20
	p.join(profile, "")
	says(fmt.Sprintf("ok: %d of", 21*profile.Agents))

	p.analyst.submit(kernels.Job{Shards: 1 << 20})
	says(fmt.Sprintf(`because each owner has one vote on a shard: "head office" has %d of the %d slots`, *officeSize, 21*profile.Agents))
	time.Sleep(3 * time.Second) // it must still say so once the first votes are in
	says("warning: only")
	contains(t, fleetLine(), "Invite more machines of other owners")

	profile.Agents = *officeSize
	p.join(profile, "")
	says("ok: ")
}

var officeSize = flag.Int("office-size", 100, "how many machines the large owner has in the doctor's test")
