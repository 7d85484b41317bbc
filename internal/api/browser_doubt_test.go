package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/web"
)

// A stallingLink serves the page, and can keep its changes from the pool.
type stallingLink struct {
	pool    http.Handler
	stalled atomic.Bool
	// first is the first change that was kept back.
	first atomic.Pointer[http.Request]
}

func (l *stallingLink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPatch || !l.stalled.Load() {
		l.pool.ServeHTTP(w, r)
		return
	}
	kept := httptest.NewRequest(r.Method, "http://"+r.Host+r.RequestURI, strings.NewReader(string(must(io.ReadAll(r.Body)))))
	kept.Header = r.Header.Clone()
	l.first.CompareAndSwap(nil, kept)
	http.Error(w, `{"error": "no answer"}`, http.StatusBadGateway)
}

func (l *stallingLink) deliverLate() { l.pool.ServeHTTP(httptest.NewRecorder(), l.first.Swap(nil)) }

func TestThePagesLateChangeUndoesNoLaterOne(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(0)), openBrowser(t)
	job := p.analyst.submit(kernels.Job{Shards: 1}).ID
	p.addAccount("reviewer")
	link := &stallingLink{pool: web.Handler(p.analyst.Proxy())}
	server := httptest.NewServer(link)
	t.Cleanup(server.Close)
	b.do(chromedp.Navigate(server.URL + "/#job=" + job))
	b.signIn(p.Analyst.Token)
	share := `"Share" on job ` + job
	shareInVain := func() {
		b.finds(`localStorage.getItem("undecided-change")`, "null")
		link.stalled.Store(true)
		b.submit("share", "reviewer")
		b.finds(failureText, share+" got no answer, so it may or may not have been done.")
	}
	staysPrivate := func() {
		t.Helper()
		link.deliverLate()
		if readers := must(p.analyst.Status(t.Context(), job)).SharedWith; len(readers) > 0 {
			t.Fatalf("the job is shared with %v", readers)
		}
	}

	shareInVain()
	b.do(chromedp.Reload())
	link.stalled.Store(false)
	b.submit("share", "reviewer")
	b.submit("unshare", "")
	b.finds(`document.querySelector("[data-action=unshare]")`, "null")
	staysPrivate()

	// The page itself makes no change that its analyst has stopped waiting for.
	shareInVain()
	b.submit("pause", "")
	b.shows(`"Pause" on job ` + job + " was not sent, because " + share)
	link.stalled.Store(false)
	b.finds(failureText, share+" was not done. Try it again.")
	staysPrivate()

	shareInVain()
	link.deliverLate()
	link.stalled.Store(false)
	b.finds(failureText, share+" was done after all.")
}

func TestAClickThatWaitsItsTurnIsNotOvertaken(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Shards: 1}).ID
	p.addAccount("reviewer")
	b, _ := openPage(t, p.analyst, "job="+job)
	b.shows("Manage")

	// Two clicks on "Share". The second request is slow, and the analyst stops sharing meanwhile.
	b.evaluate(`((usual, form, changes) => {
		const slow = new Promise((resolve) => window.release = resolve);
		window.answered = new Set();
		window.fetch = async (url, options) => {
			if (!options.method) return usual(url, options);
			if (++changes === 2) await slow;
			return usual(url, options).finally(() => answered.add(options.headers["Tidepool-Request"]));
		};
		form.querySelector("input").value = "reviewer";
		form.requestSubmit();
		form.requestSubmit();
	})(fetch, document.querySelector("[data-action=share]"), 0)`)
	b.submit("unshare", "")
	b.evaluate("release()")
	b.finds("answered.size", "3")
	if readers := must(p.analyst.Status(t.Context(), job)).SharedWith; len(readers) > 0 {
		t.Errorf("the job is shared with %v", readers)
	}
}

func TestOneTabsLateChangeUndoesNoneOfAnothers(t *testing.T) {
	tier.Long(t)
	p, first := startPool(t, smallPool(0)), openBrowser(t)
	job := p.analyst.submit(kernels.Job{Shards: 1}).ID
	p.addAccount("reviewer")
	link := &stallingLink{pool: web.Handler(p.analyst.Proxy())}
	server := httptest.NewServer(link)
	t.Cleanup(server.Close)
	first.do(chromedp.Navigate(server.URL + "/#job=" + job))
	first.signIn(p.Analyst.Token)
	first.shows("Manage")
	link.stalled.Store(true)
	first.submit("share", "reviewer")
	first.shows("got no answer")
	ctx, closeTab := chromedp.NewContext(first.ctx)
	t.Cleanup(closeTab)
	second := browser{t, ctx}
	second.do(chromedp.Navigate(server.URL + "/#job=" + job))
	second.submit("pause", "")
	second.shows("was not sent, because")
	link.stalled.Store(false)
	second.submit("share", "reviewer")
	second.submit("unshare", "")
	second.finds(`document.querySelector("[data-action=unshare]")`, "null")
	link.deliverLate()
	if readers := must(p.analyst.Status(t.Context(), job)).SharedWith; len(readers) > 0 {
		t.Fatalf("the job is shared with %v", readers)
	}
}
