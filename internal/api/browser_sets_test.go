//go:build unix

package api_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAStudyIsOneRowInABrowser(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(3)), openBrowser(t)
	done, _ := p.analyst.study("done "+hostile, kernels.Job{Name: "flows", Shards: 2}, kernels.Job{Name: "years", Shards: 3})
	must(p.analyst.AttachReport(t.Context(), done, []byte("<h1>The whole report</h1>")))
	must(p.analyst.Change(t.Context(), done, client.Change{Complete: true}))
	p.analyst.run("wait", done)
	running, jobs := p.analyst.study("river", kernels.Job{Name: "flows", Shards: 1 << 22}, kernels.Job{Name: "maps", Shards: 64})
	url, planted := serve(t, p.analyst.Client)
	b.do(chromedp.Navigate(url))
	b.signIn(p.Analyst.Token)

	b.finds(listedNames, "river,done "+hostile)
	b.finds(`[".jobs .bar", "form[data-action=cancel]", ".jobs a.button"].map((s) => document.querySelectorAll(s).length)`, "2,1,1")
	b.shows("study of 2 jobs so far", "left for its jobs so far", "100%")
	b.click(".jobs a.button")
	b.shows("The whole report", "attached it to study "+done)

	b.do(chromedp.Navigate(url + "/#job=" + running))
	b.finds(listedNames, "flows,maps")
	b.submit("pause", "")
	p.analyst.await(jobs[0], func(job client.Job) bool { return job.State == client.Paused })
	b.click(".name a")
	b.shows("Part of", running)

	b.do(chromedp.Navigate(url + "/#"))
	b.finds(listedNames, "river,done "+hostile)
	b.evaluate("window.confirm = (text) => (window.asked = text, true)")
	b.submit("cancel", "")
	p.analyst.await(jobs[0], func(job client.Job) bool { return job.State == client.Cancelled })
	b.finds(`[...document.querySelectorAll(".jobs .badge")].map((badge) => badge.innerText)`, "cancelled,sealed")
	contains(t, b.evaluate("asked"), `Cancel the study "river"`)
	if planted.Load() > 0 {
		t.Error("a study's name was run as HTML")
	}
}
