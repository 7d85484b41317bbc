//go:build unix

package api_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// submit fills in the form with an action, if it has a field, and presses its button.
func (b browser) submit(action, value string) {
	b.t.Helper()
	form := fmt.Sprintf("form[data-action=%s]", action)
	if value != "" {
		b.fill(form+" input", value)
	}
	b.click(form + " button")
}

func (b browser) finds(expression, want string) {
	b.t.Helper()
	pooltest.Eventually(b.t, expression+" was "+want, func() bool { return b.evaluate(expression) == want })
}

const listedNames = `[...document.querySelectorAll(".name a")].map((a) => a.innerText)`

func TestSearchingAndManagingJobsInABrowser(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(3)), openBrowser(t)
	sealed := p.analyst.finish(kernels.Job{Name: "Old Levee", Shards: 8, Sums: 30})
	p.analyst.finish(kernels.Job{Name: "broken levee", Shards: 2, Trap: []uint64{1}})
	endless := p.analyst.submit(kernels.Job{Name: "coast", Shards: 1 << 28})
	reviewer := p.addAccount("reviewer")
	url, _ := serve(t, p.analyst.Client)
	b.do(chromedp.EmulateViewport(375, 640), chromedp.Navigate(url+client.Prefix+"/jobs/"+sealed.ID+"/report"))
	b.shows("You are not signed in")
	b.do(chromedp.Navigate(url))
	b.signIn(p.Analyst.Token)

	b.finds(listedNames, "coast,broken levee,Old Levee")
	b.finds(`(({right, bottom}) => right <= innerWidth && bottom <= innerHeight)(document.querySelector(".progress").getBoundingClientRect())`, "true")
	b.finds("document.documentElement.scrollWidth <= innerWidth", "true")
	b.submit("search", "LEVEE")
	b.finds(listedNames, "broken levee,Old Levee")
	b.click(`a.chip[href$="state=failed"]`)
	b.finds(listedNames, "broken levee")

	b.evaluate(`scrollTo(0, 300), location.hash = "job=` + endless.ID + `"`)
	b.shows("Manage")
	b.finds("scrollY", "0")
	for _, step := range []struct {
		action string
		state  client.State
	}{{"pause", client.Paused}, {"resume", client.Running}, {"cancel", client.Cancelled}} {
		b.evaluate("window.confirm = () => true")
		b.submit(step.action, "")
		p.analyst.await(endless.ID, func(job client.Job) bool { return job.State == step.state })
		b.finds(`document.querySelector(".badge").innerText`, string(step.state))
	}
	b.do(chromedp.Navigate(url + client.Prefix + "/jobs/" + endless.ID + "/export"))
	b.shows("The pool cannot give you this", "cancelled")

	b.do(chromedp.Navigate(url + "/#job=" + sealed.ID))
	b.shows("the first 8 of 30 columns")
	b.submit("share", hostile)
	b.finds(`document.querySelector("#failure").hidden + "," + document.querySelectorAll("#failure *").length`, "false,0")
	b.submit("share", "reviewer")
	b.shows("Stop sharing with reviewer")
	if job := must(reviewer.Status(t.Context(), sealed.ID)); job.ResultHash != sealed.ResultHash {
		t.Errorf("the reviewer sees %+v", job)
	}
	b.submit("unshare", "")
	p.analyst.await(sealed.ID, func(job client.Job) bool { return len(job.SharedWith) == 0 })
	b.submit("extend", "1.5")
	b.shows("1.5 is not a whole number")
	b.submit("extend", "12")
	b.shows("Extends", "of 12")
}

// holdAnswer keeps the pool's answer to the next request for a path from the page, until release.
// The page has dealt with the answer when release returns.
func (b browser) holdAnswer(method, path string, ask func()) (release func()) {
	b.t.Helper()
	b.evaluate(fmt.Sprintf(`((usual) => {
		window.release = undefined;
		window.fetch = async (url, options) => {
			if ((options.method ?? "GET") !== %q || !url.replace(/\?jobs=\d+$/, "").endsWith(%q)) return usual(url, options);
			window.fetch = usual;
			const response = await usual(url, options), body = await response.json();
			await new Promise((resolve) => window.release = resolve);
			return { ok: response.ok, status: response.status, headers: response.headers, json: async () => body };
		};
	})(fetch)`, method, path))
	ask()
	b.finds("typeof release", "function")
	return func() { b.evaluate("release()") }
}

func TestALateAnswerUndoesNothingInABrowser(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(0)), openBrowser(t)
	job := p.analyst.submit(kernels.Job{Name: "coast", Shards: 1})
	p.addAccount("reviewer")
	url, _ := serve(t, p.analyst.Client)
	b.do(chromedp.Navigate(url + "/#job=" + job.ID))
	b.signIn(p.Analyst.Token)
	b.shows("Manage")

	release := b.holdAnswer("PATCH", job.ID, func() { b.submit("share", "reviewer") })
	b.submit("share", "nobody")
	release() // the second click has waited for this
	b.shows(`there is no analyst "nobody"`, "Stop sharing with reviewer")
	if b.evaluate(`document.querySelector("#failure").hidden`) != "false" {
		t.Error("an earlier success hid a later failure")
	}

	release = b.holdAnswer("PATCH", job.ID, func() { b.submit("pause", "") })
	b.click(".title > a")
	b.finds(listedNames, "coast")
	if release(); b.evaluate("location.hash") != "" {
		t.Error("the page went back to a job that the analyst had left")
	}

	release = b.holdAnswer("GET", "/me", func() {})
	b.click("#sign-out")
	b.shows("Paste the token")
	if release(); b.evaluate(`document.querySelector("#sign-in").hidden`) != "false" {
		t.Error("the page shows an account that has signed out")
	}
}

func TestThePageThroughAnOutageInABrowser(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, launch.Options{Agents: 1}), openBrowser(t)
	signalMajority := func(signal syscall.Signal) {
		for _, n := range p.Nodes {
			if n.Name == "c1" || n.Name == "c2" {
				_ = syscall.Kill(n.PID, signal)
			}
		}
	}
	t.Cleanup(func() { signalMajority(syscall.SIGCONT) })
	p.operator.run("worker", "ban", "1")
	url, _ := serve(t, p.operator.Client)
	b.do(chromedp.Navigate(url))
	b.signIn(p.Operator.Token)
	b.shows("all 3 are up", "an operator banned it", "The largest owners", "Stored for analysts")

	signalMajority(syscall.SIGSTOP)
	b.shows("The pool is paused", "Accepted work is safe")
	if text := b.evaluate("document.body.innerText"); strings.Contains(text, "all 3 are up") {
		t.Errorf("a stale finding stays: %s", text)
	}
	b.do(chromedp.Reload())
	b.shows("The pool is paused")
	signalMajority(syscall.SIGCONT)
	b.shows("all 3 are up")

	signalMajority(syscall.SIGSTOP)
	b.click("#sign-out")
	b.shows("You are not signed out yet")
	b.do(chromedp.Reload())
	signalMajority(syscall.SIGCONT)
	b.shows("Paste the token")
}
