//go:build unix

package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// openPage signs in to the page, at an address such as "job=ID".
func openPage(t *testing.T, u user, address string) (b browser, url string) {
	b = openBrowser(t)
	url, _ = serve(t, u.Client)
	b.do(chromedp.Navigate(url + "/#" + address))
	b.signIn(u.Config().Token)
	return b, url
}

// clickAgain is the second click of a double click. It returns how many changes the page then asked for.
func (b browser) clickAgain(selector string) string {
	return b.evaluate(fmt.Sprintf(`((changes) => {
		addEventListener("submit", () => changes++, true);
		document.querySelector(%q).dispatchEvent(new MouseEvent("click", { bubbles: true, cancelable: true, detail: 2 }));
		return changes;
	})(0)`, selector))
}

func (p testPool) signal(signal syscall.Signal, role string) {
	for _, n := range p.Nodes {
		if n.Role == role {
			_ = syscall.Kill(n.PID, signal)
		}
	}
}

func TestControlsActOnlyOnWhatTheScreenShowed(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	first, second := p.analyst.submit(kernels.Job{Name: "first", Shards: 1}), p.analyst.submit(kernels.Job{Name: "second", Shards: 2})
	for _, name := range []string{"one", "two"} {
		p.addAccount(name)
		p.analyst.run("job", "share", first.ID, name)
	}
	b, _ := openPage(t, p.analyst, "job="+first.ID)
	b.submit("pause", "")
	b.submit("unshare", "")
	b.finds(`[...document.querySelectorAll("[data-action=resume], [data-action=unshare]")].map((form) => form.innerText)`, "Resume,Stop sharing with two")
	for _, action := range []string{"resume", "unshare"} {
		if changes := b.clickAgain("[data-action=" + action + "] button"); changes != "0" {
			t.Errorf("a double click asked for %q changes by %s", changes, action)
		}
	}

	// The address names the second job, but the pool has yet to answer for it.
	release := b.holdAnswer("GET", second.ID, func() { b.evaluate(`window.confirm = () => true, location.hash = "job=` + second.ID + `"`) })
	b.submit("cancel", "")
	p.analyst.await(first.ID, func(job client.Job) bool { return job.State == client.Cancelled })
	release()
	b.finds(`document.querySelector("h1 bdi").innerText`, "second")
	if job := must(p.analyst.Status(t.Context(), second.ID)); job.State != client.Running {
		t.Errorf("the job that was not on the screen is %s", job.State)
	}
}

func TestTwoLocalPagesHaveTheirOwnSessions(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	b, analysts := openPage(t, p.analyst, "")
	b.shows("analyst · analyst")
	operators, _ := serve(t, p.operator.Client)
	b.do(chromedp.Navigate(operators))
	b.signIn(p.Operator.Token)
	b.shows("operator · operator")
	b.do(chromedp.Navigate(analysts))
	b.shows("analyst · analyst")
}

func TestAnAnalystsOwnReportIsWholeAndPrints(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	job, reviewer := p.analyst.submit(kernels.Job{Shards: 1}), p.addAccount("reviewer")
	p.analyst.run("job", "share", job.ID, "reviewer")
	const shared, sheets = "<p>One scenario", 3
	private := strings.Repeat(`<p style="break-before: page">Every scenario`, sheets)
	must(p.analyst.AttachReport(t.Context(), job.ID, []byte(shared)))
	must(p.analyst.AttachPrivateReport(t.Context(), job.ID, []byte(private)))
	download := func(u user) string {
		return u.send(http.MethodGet, "/jobs/"+job.ID+"/report?raw=true&private=true", "").body
	}
	if own, others := download(p.analyst), download(reviewer); own != private || others != shared {
		t.Errorf("the analyst gets %q, and the reviewer %q", own, others)
	}

	b, _ := openPage(t, p.analyst, "job="+job.ID)
	b.finds(`document.querySelector("a[href$='report?raw=true']").innerText`, "Download the report")
	b.click("a.primary")
	b.shows("The pool has not checked this page", "Every scenario")
	if printed := bytes.Count(must(chromedp.Run(b.ctx, chromedp.PrintToPDF())), []byte("/Type /Page\n")); printed < sheets {
		t.Errorf("%d sheets were printed", printed)
	}

	must(p.analyst.AttachReport(t.Context(), job.ID, []byte("<p>New")))
	if own := download(p.analyst); own != "<p>New" {
		t.Errorf("after a new report the analyst gets %q", own)
	}
}

func TestThePageLeadsOnFromEachJob(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	path := writeJob(t, kernels.Job{Name: "levee", Shards: 4, Sums: 2})
	writeFile(t, path, strings.Replace(string(must(os.ReadFile(path))), "[outputs.sums]\n", "[outputs.sums]\ncolumns = ['houses', 'shops']\n", 1))
	sealed := p.analyst.job("submit", path, "--wait")
	endless := p.analyst.submit(kernels.Job{Name: "coast", Shards: 1 << 28})
	kept := p.analyst.job("stop", endless.ID, "--shards", "4")

	b, url := openPage(t, p.analyst, "search=levee")
	b.click(".name a")
	b.finds(`[...document.querySelectorAll(".output th")].map((th) => th.innerText)`, "Row,houses,shops")
	b.click(".title > a")
	b.finds("location.hash", "#search=levee")
	b.finds(listedNames, "levee")

	for range 2 { // the second must be a new job, and not the cancelled one
		b.do(chromedp.Navigate(url + "/#job=" + sealed.ID))
		b.submit("extend", "200,000,000")
		b.shows("Extends")
		b.evaluate("window.confirm = () => true")
		b.submit("cancel", "")
		b.finds(`document.querySelector(".badge").innerText`, "cancelled")
	}

	b.do(chromedp.Navigate(url + "/#job=" + endless.ID))
	b.click(`.notice a[href="#job=` + kept.ID + `"]`)
	b.shows("Result hash")

	b.evaluate(`document.body.append(Object.assign(document.createElement("div"), { className: "log" })),
		document.querySelector(".log").append(Object.assign(document.createElement("pre"), { textContent: "line\n".repeat(500) }))`)
	b.finds(`Math.round(document.querySelector(".log pre").getBoundingClientRect().bottom - document.querySelector(".log").getBoundingClientRect().bottom)`, "0")
}

func TestADisputedJobExportsAsEvidenceInABrowser(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	job := p.analyst.finish(kernels.Job{Shards: 1})
	p.operator.run("worker", "ban", "1")
	p.join(fleet.Profile{Agents: 3, Seed: 1}, "")
	b, _ := openPage(t, p.analyst, "job="+job.ID)
	b.shows("Disputed", "Export as evidence")
	b.evaluate(`fetch(document.querySelector("a[href*=export]").href).then((answer) => window.got = answer.headers.get("Content-Type"))`)
	b.finds("window.got", "application/zip")
}

func TestTheOperatorsPageOnAPhone(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	const workers = 40
	p.join(fleet.Profile{Agents: workers}, "")
	for id := range workers {
		must(p.operator.Ban(t.Context(), uint32(id+1)))
	}
	b, _ := openPage(t, p.operator, "")
	b.do(chromedp.EmulateViewport(390, 700))
	b.finds(`[...document.querySelectorAll(".workers td:last-child")].filter((why) =>
		why.getBoundingClientRect().right <= innerWidth && why.parentNode.offsetHeight < 120).length`, "25")
	b.click(`a[href*="banned="]`)
	b.finds(`[document.querySelectorAll(".workers tbody tr").length, scrollY > 0]`, "15,true")
}

func TestThePageStartsAndSaysWhyWhileGatewaysAreDown(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{Coordinators: 1})
	job := p.analyst.submit(kernels.Job{Name: "coast", Shards: 1})
	b, _ := openPage(t, p.analyst, "job="+job.ID)
	b.do(chromedp.EmulateViewport(390, 400))
	b.shows("Manage")
	b.evaluate("scrollTo(0, 400)")
	p.signal(syscall.SIGKILL, "gateway")
	b.shows("No gateway of the pool answers")
	b.finds(`[scrollY > 300, document.querySelector("#outage").getBoundingClientRect().top]`, "true,0")

	command := exec.CommandContext(t.Context(), pooltest.Program(t, "tidepool"), "web")
	command.Env = append(os.Environ(), client.ConfigVariable+"="+p.analyst.path)
	printed := bufio.NewReader(must(command.StdoutPipe()))
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	b.do(chromedp.Navigate(strings.Fields(must(printed.ReadString('\n')))[1]))
	b.shows("No gateway of the pool answers")
}
