//go:build unix

package api_test

import (
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

type daysSample struct {
	Time   time.Time
	Agents int
	Rate   float64 `json:"shards_per_second"`
}

func (p testPool) killLeader() string {
	coordinators := must(p.operator.Pool(p.t.Context())).Coordinators
	return p.kill(coordinators[slices.IndexFunc(coordinators, func(c client.Coordinator) bool { return c.Role == "leader" })].Name)
}

func (p testPool) kill(name string) string {
	must(0, syscall.Kill(p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Name == name })].PID, syscall.SIGKILL))
	return name
}

func TestTheDaysChartsOutliveALeaderAndAnOutageNamesTheSilent(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{})
	p.join(paced(12, 200*time.Millisecond), "")
	p.analyst.submit(kernels.Job{Shards: 1 << 20})
	b, _ := openPage(t, p.operator, "")
	var day []daysSample
	await := func(what string, holds func() bool) {
		pooltest.Eventually(t, what, func() bool {
			day = decode[struct{ Samples []daysSample }](t, p.operator.send(http.MethodGet, "/pool/activity", "").body).Samples
			return len(day) > 0 && holds()
		})
	}
	await("a sample had the fleet at work", func() bool { return day[len(day)-1].Agents == 12 && day[len(day)-1].Rate > 0 })
	before := day

	first, died := p.killLeader(), time.Now()
	await("the next leader took a sample", func() bool { return day[len(day)-1].Time.After(died) })
	if !slices.Equal(day[:len(before)], before) {
		t.Errorf("the day was %v, and is %v", before, day)
	}
	b.shows("at most 12 at")
	b.finds(`[document.querySelectorAll(".plot svg").length, /^\d\d:\d\d$/.test(document.querySelector(".times span").innerText),
		document.querySelector(".plot path.sealed").getBBox().height]`, "4,true,100")
	b.snap("day.png")

	// A whole day, with an hour in which nobody led, is drawn as two areas on an axis of 24 hours.
	b.evaluate(`import("./day.js").then(({ lastDay }) => {
		const now = Date.now(), samples = Array.from({ length: 1440 }, (_, i) => {
			const agents = Math.round(3000 + 2000 * Math.sin(i / 200));
			return { time: new Date(now - 60_000 * (1439 - i)).toISOString(), seconds: 60, agents, busy_slots: 3 * agents, shards_per_second: agents / (5 + i % 7), stored_bytes: 1e7 * i };
		}).filter((_, i) => i < 600 || i >= 660);
		document.body.append(Object.assign(lastDay(samples, new Date(now).toISOString()), { id: "whole" }));
	})`)
	b.finds(`((path) => [path.getAttribute("d").split("M").length - 1, path.getBBox().width, document.querySelector("#whole .times").children.length])(
		document.querySelector("#whole path.running"))`, "2,100,6")

	second := p.killLeader()
	b.shows(first+" is silent", second+" is silent", "Accepted work is safe")
	b.snap("outage.png")
}
