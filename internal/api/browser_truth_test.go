package api_test

import (
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

const failureText = `document.querySelector("#failure").textContent`

func TestAFailureNamesItsDeedAndIsNotLeftForTheNextPerson(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(0)), openBrowser(t)
	job := p.analyst.submit(kernels.Job{Name: "  ", Shards: 1}).ID
	url, _ := serve(t, p.operator.Client)
	b.do(chromedp.Navigate(url))
	b.signIn(p.Analyst.Token)
	b.finds(listedNames, job)
	b.click(".name a")
	b.shows("Manage")

	b.evaluate(`((usual) => window.fetch = (url, options) => options.method === "PATCH" ? Promise.reject(new TypeError()) : usual(url, options))(fetch)`)
	b.submit("pause", "")
	doubt := `"Pause" on job ` + job + " got no answer, so it may or may not have been done."
	b.finds(failureText, doubt)
	b.click(".title > a")
	b.finds(listedNames, job)
	b.finds(failureText, "")

	b.click(".name a")
	b.submit("pause", "")
	b.shows("was not sent")
	p.operator.run("account", "token", "analyst")
	b.signIn(p.Operator.Token)
	b.shows("Health")
	b.finds(failureText+"+location.hash", "")
}

func TestAJobsPageNeitherWaitsForItsOutputsNorMakesUpItsRuns(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(3)), openBrowser(t)
	base := p.analyst.finish(kernels.Job{Shards: 8})
	longer := must(p.analyst.Wait(t.Context(), p.analyst.job("job", "extend", base.ID, "--shards", "9").ID, nil))
	url, _ := serve(t, p.analyst.Client)
	b.do(chromedp.Navigate(url + "/#job=" + longer.ID))
	b.shows("Sign in")
	release := b.holdAnswer("GET", "/preview", func() { b.signIn(p.Analyst.Token) })
	b.shows("Manage", "The outputs are on their way")
	b.finds(`document.querySelectorAll(".tile strong")[2].textContent`, "–")
	release()
	b.shows("CSV")
}

func TestTheOperatorsPageNamesAGatewayThatIsDown(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, launch.Options{Coordinators: 1, Gateways: 2}), openBrowser(t)
	url, _ := serve(t, p.operator.Client)
	b.do(chromedp.Navigate(url))
	b.signIn(p.Operator.Token)
	b.shows("Health")
	dead := p.Nodes[slices.IndexFunc(p.Nodes, func(node launch.Node) bool { return node.Role == "gateway" })]
	kill(t, dead)
	b.finds(`[...document.querySelectorAll("tr")].some((row) => /^problem\s*gateway `+dead.Address+`/.test(row.textContent))`, "true")
}

func TestTypedTextOutlastsAChangeOfItsNeighbours(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(0)), openBrowser(t)
	job := p.analyst.submit(kernels.Job{Name: "levee", Shards: 1}).ID
	p.analyst.submit(kernels.Job{Name: "coast", Shards: 2})
	url, _ := serve(t, p.analyst.Client)
	b.do(chromedp.Navigate(url))
	b.signIn(p.Analyst.Token)
	b.fill("[data-action=search] input", "lev")
	b.click(`.chip[href*=running]`)
	b.finds(`document.querySelector(".chosen").innerText`, "running")
	if names := b.evaluate(listedNames); names != "levee" {
		t.Fatalf("the list has %q", names)
	}

	const share = `document.querySelector("[data-action=share] input")`
	b.click(".name a")
	b.fill("[data-action=share] input", "revie")
	b.evaluate(share + ".focus()")
	p.analyst.run("job", "cancel", job)
	b.finds(`document.querySelector("[data-action=cancel]")`, "null")
	if got := b.evaluate("[" + share + ".value, " + share + " === document.activeElement]"); got != "revie,true" {
		t.Errorf("the field's text and focus are %q", got)
	}
}

func TestACoordinatorsPortIsWholeOnEveryScreen(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(0)), openBrowser(t)
	url, _ := serve(t, p.operator.Client)
	b.do(chromedp.Navigate(url))
	b.signIn(p.Operator.Token)
	b.shows("Coordinators")
	for width := int64(320); width <= 440; width += 8 {
		b.do(chromedp.EmulateViewport(width, 700))
		whole := b.evaluate(`((cell) => {
			const texts = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT), port = new Range();
			while (texts.nextNode());
			port.selectNodeContents(texts.currentNode);
			port.setStart(texts.currentNode, texts.currentNode.data.lastIndexOf(":"));
			return port.getClientRects().length === 1 && port.getBoundingClientRect().right <= cell.closest(".scroll").getBoundingClientRect().right + 1;
		})(document.querySelector("td:has(code bdi)"))`)
		if whole != "true" {
			t.Errorf("the port is cut at %d pixels", width)
		}
	}
}
