//go:build unix

package api_test

import (
	"cmp"
	"encoding/csv"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

var sweepSize = flag.Int("sweep-size", 60, "how many variants the web page's sweep has; a multiple of 10")

// snap saves a picture of the page, if -screenshots is set.
func (b browser) snap(name string) {
	if *screenshots != "" {
		writeFile(b.t, filepath.Join(*screenshots, name), string(must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))))
	}
}

// writeLeveeSweep has results that differ by land.
func writeLeveeSweep(t *testing.T, variants int) string {
	dir, heights := t.TempDir(), make([]string, variants/10)
	for i := range heights {
		heights[i] = fmt.Sprint(i + 1)
	}
	for _, land := range "abcde" {
		writeFile(t, filepath.Join(dir, string(land)+".txt"), string(land))
	}
	writeFile(t, filepath.Join(dir, "sums.wasm"), string(kernels.Sums))
	writeFile(t, filepath.Join(dir, "sweep.toml"), fmt.Sprintf(`name = "levees"
kernel = "sums.wasm"
args = ["2", "read=land", "x{note}{height}"]
seed = 1
shards = 2
inputs.land = "{land}.txt"
sweep = { land = ["a", "b", "c", "d", "e"], note = ["=polder", "<img/src=/planted>"], height = [%s] }
outputs.sums = { type = "i64", length = 2, reduce = "sum", columns = ["houses", "shops"] }
`, strings.Join(heights, ", ")))
	return filepath.Join(dir, "sweep.toml")
}

const shownVariants = `[...document.querySelectorAll(".results:not(.pair) tbody td:nth-child(2)")].map((cell) => cell.innerText)`

func TestASweepsPageHasItsTable(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(0)), t.Context()
	leave := p.join(paced(8, time.Millisecond), "")
	p.analyst.run("sweep", "submit", writeLeveeSweep(t, *sweepSize), "--id", "s")
	saved := filepath.Join(t.TempDir(), "table.csv")
	p.analyst.run("sweep", "table", "s", "--wait", "-o", saved)
	sweep, want := must(p.analyst.FindSet(ctx, client.Sweep, "s")), string(must(os.ReadFile(saved)))
	rows := must(csv.NewReader(strings.NewReader(want)).ReadAll())[1:]
	const housesColumn = 6
	houses := func(row []string) int64 { return must(strconv.ParseInt(row[housesColumn], 10, 64)) }

	began := time.Now()
	b, _ := openPage(t, p.analyst, "job="+sweep.ID)
	b.shows("sums.houses", "Variants 1 to 50 of")
	t.Log("the table showed after", time.Since(began))
	b.evaluate(`fetch(document.querySelector("a[href*='table?format=csv']").href).then((answer) => answer.text()).then((text) => window.got = text)`)
	b.finds("window.got", want)

	sorted := slices.Clone(rows)
	slices.SortStableFunc(sorted, func(a, b []string) int { return cmp.Compare(houses(b), houses(a)) })
	b.click(`th a[href*="sort=sums.houses"]`)
	began = time.Now()
	b.click(`th a[href*="down=yes"]`)
	b.finds(shownVariants+".slice(0, 3)", sorted[0][0]+","+sorted[1][0]+","+sorted[2][0])
	t.Log("it was sorted after", time.Since(began))
	b.click(`.results tbody tr:first-child .chip`)
	b.shows("Choose another variant")
	b.click(`a[href*="from=50"]`)
	b.finds(shownVariants+"[0]", sorted[50][0])
	b.click(`.results tbody tr:first-child .chip`)
	b.finds(`document.querySelector(".pair tbody tr:nth-child(6) td:nth-child(4)").innerText.replace(/[,+]/g, "")`, fmt.Sprint(houses(sorted[50])-houses(sorted[0])))
	b.snap("sweep.png")
	b.submit("filter", "height=3 =POLDER b")
	b.shows("Variants 1 to 1 of 1.")
	b.do(chromedp.EmulateViewport(390, 700))
	b.finds(`[document.documentElement.scrollWidth <= innerWidth, document.querySelectorAll("main img").length]`, "true,0")
	b.snap("phone-sweep.png")

	// A reader gets only what is shared.
	reviewer, first := p.addAccount("reviewer"), rows[0][len(rows[0])-2]
	path := "/jobs/" + sweep.ID + "/table?format=csv"
	if got := reviewer.send(http.MethodGet, path, ""); got.StatusCode != http.StatusNotFound {
		t.Errorf("a stranger gets %s", got.body)
	}
	p.analyst.run("job", "share", first, "reviewer")
	if got := reviewer.send(http.MethodGet, path, "").body; strings.Count(got, "\n") != 2 || !strings.HasPrefix(want, got) {
		t.Errorf("the reader of one variant gets %s", got)
	}

	leave()
	const heading = `[...document.querySelectorAll(".title .badge, .tile strong")].slice(0, 2).map((e) => e.innerText)`
	extension := p.analyst.job("job", "extend", first, "--shards", "1000")
	b.finds(heading, "running,0%")
	p.analyst.run("job", "cancel", extension.ID)
	b.finds(heading, "sealed,100%")
	if got := p.analyst.send(http.MethodGet, path, "").body; got != want {
		t.Errorf("after a cancelled extension the table is %.500s", got)
	}
}
