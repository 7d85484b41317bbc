package api_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestASharedReportPrintsWholeAndStaysInItsBox(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	job, reviewer := p.analyst.submit(kernels.Job{Shards: 1}), p.addAccount("reviewer")
	p.analyst.run("job", "share", job.ID, "reviewer")
	const sheets = 4
	report := `<style>:root { --ink: rgb(1, 2, 3) } body{ color: var(--ink) }</style><h1>First</h1><template></template></TeMPLate
		></div></div></body><body hidden><html hidden><style>p { display: none }</style>` +
		strings.Repeat(" ", 1<<20-10) + `</template>` + strings.Repeat(`<h2 style="break-before: page">Next</h2>`, sheets-1)
	must(p.analyst.AttachReport(t.Context(), job.ID, []byte(report)))

	b, _ := openPage(t, reviewer, "job="+job.ID)
	b.click("a.primary")
	b.shows("The pool has not checked this page")
	b.finds(`document.readyState`, "complete")
	b.finds(`[document.styleSheets.length, document.querySelectorAll("h1, h2, [hidden]").length, document.querySelector(".paper").checkVisibility()]`, "1,0,false")
	b.finds(`getComputedStyle(document.querySelector(".paper div").shadowRoot.querySelector("h1")).color`, "rgb(1, 2, 3)")
	if printed := bytes.Count(must(chromedp.Run(b.ctx, chromedp.PrintToPDF())), []byte("/Type /Page\n")); printed != sheets {
		t.Errorf("%d sheets were printed", printed)
	}
}
