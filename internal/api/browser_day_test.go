package api_test

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestTheLastDayHasAxesAndSurvivesItsLeader(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{})
	p.join(fleet.Profile{Agents: 8}, "")
	samples := func() []coordinator.Sample {
		return decode[struct{ Samples []coordinator.Sample }](t, p.operator.send(http.MethodGet, "/pool/activity", "").body).Samples
	}
	pooltest.Eventually(t, "the others have had time to copy the first sample", func() bool { return len(samples()) >= 3 })
	first, leader := samples()[0], p.leader()
	killed := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Name == leader })]
	if err := must(os.FindProcess(killed.PID)).Kill(); err != nil {
		t.Fatal(err)
	}
	pooltest.Eventually(t, "the next leader has it", func() bool {
		return slices.ContainsFunc(samples(), func(s coordinator.Sample) bool { return s.Time.Equal(first.Time) })
	})
	b, _ := openPage(t, p.operator, "")
	b.finds(`[...document.querySelector(".axis.up")?.children ?? []].map((label) => label.textContent)`, "0,4,8")
}

func TestSearchTakesWordsInAnyOrderAndAHashIsCopied(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Name: "muncie-high-levee", Shards: 1})
	for search, want := range map[string]int{"Levee  muncie": 1, "levee " + job.ID[:6]: 1, "levee denver": 0} {
		if found := must(p.analyst.Jobs(t.Context(), client.JobFilter{Search: search})).Jobs; len(found) != want {
			t.Errorf("%q finds %d jobs", search, len(found))
		}
	}
	b, _ := openPage(t, p.analyst, "job="+job.ID)
	b.evaluate(`(navigator.clipboard.writeText = async (text) => { window.copied = text }, 0)`)
	b.submit("copy", "")
	b.finds(`window.copied`, job.ContractHash.String())
}
