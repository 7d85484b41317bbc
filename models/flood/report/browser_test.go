package report_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/report"
)

// faults lists what a reader would stumble on: a table or the page wider than its room,
// an amount on two lines, a tiny label, or two numbers on the map that hide each other.
const faults = `(() => {
  const all = selector => [...document.querySelectorAll(selector)].filter(e => e.getClientRects().length);
  const box = e => e.getBoundingClientRect(), pins = all(".labels circle").map(box);
  const lines = e => { const r = new Range(); r.selectNodeContents(e); return r.getClientRects().length; };
  return [
    ...all("html, .panel").filter(e => e.scrollWidth > e.clientWidth).map(e => "too wide: " + e.innerText.slice(0, 40)),
    ...all("td").filter(e => /^\$[\d,]+$/.test(e.innerText) && lines(e) > 1).map(e => "broken: " + e.innerText),
    ...all("svg text").filter(e => box(e).height < 10).map(e => "tiny: " + e.textContent),
    ...all(".chart text").filter(e => box(e).left < box(e.closest(".panel")).left).map(e => "clipped: " + e.textContent),
    ...pins.filter((a, i) => pins.slice(0, i).some(b => Math.hypot(a.x - b.x, a.y - b.y) < 16)).map(() => "hidden number"),
    ...(pins.length == 20 ? [] : [pins.length + " numbers"]),
  ].join("; ");
})()`

func TestThePageFitsAPhoneAndAPrintedPage(t *testing.T) {
	tier.Long(t)
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	t.Parallel()
	site := brook.Mapped("depth").Replace("buildings.csv", "100000.25", "900000000").Replace("buildings.csv", "101000.25", "900000000")
	for i := range 12 {
		site.Append("study.toml", fmt.Sprintf("[[scenario]]\nname = 'all_floors_raised_by_%d_cm'\nraise_floors = %v\n", i+1, float64(i+1)/100))
	}
	results := run(t, site.Append("study.toml", "cost = 123_456_789\n[economics]\ndiscount_rate = 0.03\nperiod = 50\n"))
	// A measure that harms all has a second map, with ten more numbers.
	measure, levee := &results.Scenarios[1], flood.LeveeHolds{Name: "the_levee_by_the_waterworks"}
	measure.Harm.WorseOff, measure.Harm.Changes = len(measure.BuildingLoss), measure.BuildingLoss
	for _, period := range []int{10, 25, 50, 100, 200, 500, 1000} {
		levee.Floods = append(levee.Floods, flood.Holds{ReturnPeriod: period, Chance: 1, Assurance: new(0.995)})
	}
	measure.Levees = []flood.LeveeHolds{levee}
	ctx, stop := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	defer stop()
	ctx, stop = chromedp.NewContext(ctx)
	defer stop()
	for _, results.Currency = range []string{"USD", "CAD"} {
		dir := t.TempDir()
		if err := report.Write(dir, results); err != nil {
			t.Fatal(err)
		}
		for medium, width := range map[string]int64{"screen": 360, "print": 718} {
			err := chromedp.Do(ctx, chromedp.EmulateViewport(width, 800), chromedp.Navigate("file://"+filepath.Join(dir, report.PageFile)))
			if err == nil {
				_, err = chromedp.Call(ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Media: medium})
			}
			if err != nil {
				t.Fatal(err)
			}
			if found, err := chromedp.Run(ctx, chromedp.Evaluate[string](faults)); found != "" || err != nil {
				t.Errorf("%s on %s, %d pixels wide: %s %v", results.Currency, medium, width, found, err)
			}
		}
	}
}
