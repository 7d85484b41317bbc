package api_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/web"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

// openBrowser starts a headless Chromium that can reach only this machine.
func openBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(pooltest.Patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// click waits until a pointer could reach an element, and clicks it. Both happen in one
// step of the page, since a refresh may move or replace the element between any two.
func (b browser) click(selector string) {
	b.t.Helper()
	pooltest.Eventually(b.t, selector+" could be clicked", func() bool {
		return b.evaluate(fmt.Sprintf(`((target) => {
			target.scrollIntoView({ block: "nearest" });
			const { x, y, width, height } = target.getClientRects()[0];
			return target.contains(document.elementFromPoint(x + width / 2, y + height / 2)) && (target.click(), true);
		})(document.querySelector(%q))`, selector)) == "true"
	})
}

func (b browser) fill(selector, text string) {
	b.t.Helper()
	pooltest.Eventually(b.t, selector+" could be filled in", func() bool {
		return b.evaluate(fmt.Sprintf("document.querySelector(%q).value = %q", selector, text)) == text
	})
}

func (b browser) signIn(token string) {
	b.t.Helper()
	b.fill("#token", token)
	b.click("#sign-in button")
}

// evaluate returns an empty text while a page is loading.
func (b browser) evaluate(expression string) string {
	text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	return text
}

// shows waits until the page shows all the texts.
func (b browser) shows(wants ...string) {
	b.t.Helper()
	for _, want := range wants {
		b.t.Logf("waiting for %q", want)
		pooltest.Eventually(b.t, "the page said "+want, func() bool { return strings.Contains(b.evaluate("document.body.innerText"), want) })
	}
}

// serve does what the web command does, and counts requests for /planted.
func serve(t *testing.T, pool *client.Client) (url string, planted *atomic.Int64) {
	planted = new(atomic.Int64)
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler(pool.Proxy()))
	mux.HandleFunc("/planted", func(http.ResponseWriter, *http.Request) { planted.Add(1) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL, planted
}

// shoutingKernel returns a module that logs text, of under 110 bytes, and traps.
func shoutingKernel(text string) string {
	sized := func(body string) string { return string(rune(len(body))) + body }
	const start = "\x00\x41\x02\x41\x00\x41\x01\x41\x00\x10\x00\x00\x0b" // fd_write(2, 0, 1, 0); unreachable
	vector := "\x08\x00\x00\x00" + string(rune(len(text))) + "\x00\x00\x00"
	return "\x00asm\x01\x00\x00\x00" +
		"\x01" + sized("\x02\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00") + // types
		"\x02" + sized("\x01"+sized("wasi_snapshot_preview1")+sized("fd_write")+"\x00\x00") + // imports
		"\x03" + sized("\x01\x01") + "\x05" + sized("\x01\x00\x01") + // a function and a memory
		"\x07" + sized("\x02"+sized("_start")+"\x00\x01"+sized("memory")+"\x02\x00") + // exports
		"\x0a" + sized("\x01"+sized(start)) + "\x0b" + sized("\x01\x00\x41\x00\x0b"+sized(vector+text)) // code and data
}

const hostile = `<img src=/planted onerror="document.title='run'"><script>document.title='run'</script>`

func TestThePageInABrowser(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(3)), openBrowser(t)
	sealed := p.analyst.finish(kernels.Job{Name: hostile, Shards: 20, Sums: 30, Top: true})
	p.analyst.run("job", "label", sealed.ID, "<b>"+hostile)
	must(p.analyst.AttachReport(t.Context(), sealed.ID, []byte(`"></iframe><style>p { display: none }</style><h1>Sealed</h1>`+hostile)))
	path := writeJob(t, kernels.Job{Name: "shouting", Shards: 1})
	writeFile(t, filepath.Join(filepath.Dir(path), "sums.wasm"), shoutingKernel("\x1b[2J"+hostile))
	failed := p.analyst.job("submit", path)

	url, planted := serve(t, p.analyst.Client)
	b.do(chromedp.Navigate(url))
	b.signIn("wrong")
	b.shows("does not know this token")
	b.signIn(p.Analyst.Token)
	b.shows("Workers connected", hostile, "<b>"+hostile, "failed at shard 0")
	stayedText := func() {
		t.Helper()
		if got := b.evaluate(`[document.title, document.cookie, document.querySelectorAll("main img, main script, main b").length]`); got != "Tidepool,,0" {
			t.Errorf("the title, the visible cookies and the count of planted elements are %s", got)
		}
	}
	stayedText()
	p.analyst.submit(kernels.Job{Name: "appears by itself", Shards: 1})
	b.shows("appears by itself")

	b.click(`a[href="#job=` + failed.ID + `"]`)
	b.shows("The end of shard 0's log", hostile)
	stayedText()
	if log := p.analyst.run("job", "log", failed.ID); log != `\x1b[2J`+hostile {
		t.Errorf("the terminal got %q", log)
	}

	b.do(chromedp.Navigate(url + "/#job=" + sealed.ID))
	b.shows(hostile, sealed.ResultHash.String(), sealed.Outputs["sums"].Text(0, 1), "Export for replay")
	stayedText()
	b.click("a.primary")
	b.shows("Sealed")
	if got := b.evaluate(`[document.title, origin]`); got != ",null" || planted.Load() > 0 {
		t.Errorf("for its own analyst the report's title and origin are %s, and it made %d requests", got, planted.Load())
	}
	reviewer := p.addAccount("reviewer")
	p.analyst.run("job", "share", sealed.ID, "reviewer")
	b.do(chromedp.Navigate(url + "/#job=" + sealed.ID))
	b.click("#sign-out")
	b.signIn(reviewer.Config().Token)
	b.click("a.primary")
	b.shows("The pool has not checked this page")
	if got := b.evaluate(`[document.title, origin, document.querySelectorAll("h1, img").length, frames.length]`); got != "Unchecked report,null,0,1" || planted.Load() > 0 {
		t.Errorf("the report's title, origin, escaped elements and frames are %s, and it made %d requests", got, planted.Load())
	}

	b.do(chromedp.Navigate(url))
	b.click("#sign-out")
	b.shows("Paste the token")
	if text := b.evaluate("document.body.innerText"); strings.Contains(text, "shouting") {
		t.Errorf("jobs stay after signing out: %s", text)
	}
	b.signIn(p.Operator.Token)
	b.shows("Coordinators", "leader", "none is disputed", "Agent versions")
	p.Stop()
	b.shows("Accepted work is safe")
}

var screenshots = flag.String("screenshots", "", "save pictures of a busy pool's page in this folder")

// The README's picture is web.png from: go test ./internal/api -run Screenshots -screenshots DIR
func TestScreenshots(t *testing.T) {
	if *screenshots == "" {
		t.Skip("-screenshots is not set")
	}
	p, b := startPool(t, launch.Options{}), openBrowser(t)
	profile := paced(1200, 200*time.Millisecond)
	profile.SpeedSigma, profile.CostSigma, profile.Liars = 0.5, 0.5, []fleet.Liars{{Kind: fleet.Always, Share: 0.002}}
	p.join(profile, "")
	analyst := p.addAccount("hydrology")
	submit := func(job kernels.Job, labels ...string) string {
		id := analyst.submit(job).ID
		must(analyst.Change(t.Context(), id, client.Change{AddLabels: labels}))
		return id
	}
	var finished []string
	for _, job := range []kernels.Job{
		{Name: "baseline", Shards: 20_000, Sums: kernels.MainRun, Top: true},
		{Name: "new-damage-curves", Shards: 5000, Trap: []uint64{1207}},
		{Name: "levee-first-look", Shards: 10_000, Assurance: "screening"},
	} {
		finished = append(finished, must(analyst.Wait(t.Context(), submit(job), nil)).ID)
	}
	paused := submit(kernels.Job{Name: "raised-floors", Shards: 40_000}, "draft")
	analyst.await(paused, func(job client.Job) bool { return job.Accepted > 9000 })
	analyst.run("job", "pause", paused)
	analyst.await(submit(kernels.Job{Name: "higher-levee", Shards: 100_000}, "levee", "2027"), func(job client.Job) bool { return job.Accepted > 62_000 })

	url, _ := serve(t, analyst.Client)
	save := func(name, waitFor string) {
		b.shows(waitFor)
		writeFile(t, filepath.Join(*screenshots, name), string(must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))))
	}
	b.do(chromedp.EmulateViewport(1240, 600, chromedp.EmulateScale(1.5)), chromedp.Navigate(url))
	b.signIn(analyst.Config().Token)
	save("web.png", "higher-levee")
	b.do(chromedp.Navigate(url + "/#job=" + finished[0]))
	save("job.png", "Result hash")
	b.do(chromedp.EmulateViewport(375, 700))
	save("phone-job.png", "Result hash")
	b.do(chromedp.Navigate(url))
	save("phone.png", "higher-levee")
	b.do(chromedp.EmulateViewport(1240, 600))
	b.do(chromedp.Navigate(url))
	b.click("#sign-out")
	b.signIn(p.Operator.Token)
	save("operator.png", "Coordinators")
}

func TestNoOtherServerOnTheMachineIsSentThePagesCookie(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(0)), openBrowser(t)
	url, _ := serve(t, p.analyst.Client)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "cookies: ", len(r.Cookies())) }))
	defer other.Close()
	b.do(chromedp.Navigate(url))
	b.signIn(p.Analyst.Token)
	b.shows("analyst · analyst")
	b.do(chromedp.Navigate(other.URL + client.Prefix + "/me"))
	if got := b.evaluate("document.body.innerText"); got != "cookies: 0" {
		t.Errorf("the other server says %q", got)
	}
	b.do(chromedp.Navigate(url + client.Prefix + "/me")) // a saved link
	b.shows(`"role":"analyst"`)
}
