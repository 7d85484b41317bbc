package report_test

import (
	"encoding/csv"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func run(t *testing.T, site brook.Site) *flood.Results {
	t.Helper()
	s, err := study.Load(site.Write(t), func(f *study.File) {
		if f.Sea != nil {
			f.Sea.Sizes = 6
		} else {
			f.Flows.Sizes = 6
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	results, err := flood.Run(t.Context(), s, t.TempDir(), flood.Local{})
	if err != nil {
		t.Fatal(err)
	}
	return results
}

// write returns a reader of the written files.
func write(t *testing.T, results *flood.Results) func(name string) string {
	t.Helper()
	dir := t.TempDir()
	if err := report.Write(dir, results); err != nil {
		t.Fatal(err)
	}
	return func(name string) string {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
}

func TestFiles(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	results := run(t, brook.New().
		Replace("study.toml", "seed", "name = '<script>alert(1)</script>'\ncurrency = '<b>'\nseed").
		Replace("study.toml", "[terrain]", "[terrain]\ncrs = 'EPSG:32616'").
		Replace("buildings.csv", "\n101,", "\n=cmd|'<img>'!A1,").
		Replace("terrain.asc", "\n104.2 ", "\n-9999 ").
		Append("study.toml", "[[scenario]]\nname = 'stilts'\nraise_floors = 1"))
	file := write(t, results)

	for _, check := range []func(*testing.T, *flood.Results, func(string) string){checkPage, checkCSV, checkGeoJSON, checkGrid, checkSeals} {
		check(t, results, file)
	}
}

func checkPage(t *testing.T, results *flood.Results, file func(string) string) {
	page := file(report.PageFile)
	if bad := regexp.MustCompile(`<script|<img|<b>|NaN|Inf\b.{0,3}[",]|ZgotmplZ|https?:`).FindString(regexp.MustCompile(`base64,[^"]*`).ReplaceAllString(page, "")); bad != "" {
		t.Errorf("the page holds %q", bad)
	}
	for _, job := range results.Jobs() {
		if !strings.Contains(page, job.ResultHash.String()) || !strings.Contains(page, job.ContractHash.String()) {
			t.Errorf("the page lacks a hash of %s", job.Label)
		}
	}
	if !strings.Contains(page, "Not sealed") || !strings.Contains(page, "Saves") || write(t, results)(report.PageFile) != page {
		t.Error("the page is not marked, gives no saving, or differs when written again")
	}
}

func checkCSV(t *testing.T, results *flood.Results, file func(string) string) {
	rows, err := csv.NewReader(strings.NewReader(file("scenarios/stilts/buildings.csv"))).ReadAll()
	if err != nil || len(rows) != 13 || rows[1][0] != "100" || rows[2][0] != "'=cmd|'<img>'!A1" {
		t.Fatalf("%q, %v", rows, err)
	}
	var loss, change float64
	for _, row := range rows[1:] {
		a, _ := strconv.ParseFloat(row[5], 64)
		b, _ := strconv.ParseFloat(row[7], 64)
		loss, change = loss+a, change+b
	}
	if stilts := results.Scenarios[1]; math.Abs(loss-stilts.AverageAnnualLoss) > 0.06 || math.Abs(change-stilts.Difference.Mean) > 0.06 {
		t.Errorf("buildings sum to %v and %v, but the study has %v and %v", loss, change, stilts.AverageAnnualLoss, stilts.Difference.Mean)
	}
}

func checkGeoJSON(t *testing.T, _ *flood.Results, file func(string) string) {
	text := file("scenarios/baseline/buildings.geojson")
	if !json.Valid([]byte(text)) || strings.Contains(text, `"crs"`) || !strings.Contains(text, `"coordinates":[-91.48560825,0.00586262]`) {
		t.Error(text)
	}
}

func TestALayerThatCannotBeInDegreesNamesItsSystem(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]brook.Site{
		`"name":"urn:ogc:def:crs:EPSG::27700"`: brook.Mapped("depth").Append("study.toml", "crs = 'EPSG:27700+5701'"),
		`"name":"PROJCS[\"own\"`:               brook.Mapped("depth").Append("10.prj", `PROJCS["own",PROJECTION["Cassini_Soldner"],UNIT["metre",1]]`),
		`"crs":null`:                           brook.Mapped("depth"),
	} {
		if text := write(t, run(t, site))("scenarios/baseline/buildings.geojson"); !strings.Contains(text, name) || !strings.Contains(text, `"coordinates":[350,650]`) {
			t.Errorf("want %s in %.300s", name, text)
		}
	}
}

func checkGrid(t *testing.T, results *flood.Results, file func(string) string) {
	g, err := grid.Parse("grid", []byte(file("scenarios/baseline/flood_probability.asc")))
	if err != nil || g.Frame != results.Study.Frame {
		t.Fatal(g, err)
	}
	column := func(row int) float64 { return g.Values[row*16+8] }
	if !math.IsNaN(g.Values[0]) || column(4) != 1 || column(3) >= 1 || column(2) >= column(3) || column(2) <= column(0) {
		t.Errorf("the chance should fall from 1 in the channel: %v", g.Values)
	}
}

func checkSeals(t *testing.T, results *flood.Results, _ func(string) string) {
	set := func(state client.State) string {
		for _, scenario := range results.Scenarios {
			for i := range scenario.Jobs {
				scenario.Jobs[i].ID, scenario.Jobs[i].State = "1", client.Sealed
			}
		}
		results.Scenarios[0].Jobs[0].State = state
		return report.Caveat(results)
	}
	if set(client.Sealed) != "" || !strings.Contains(set(client.Screened), "screened") {
		t.Error("one job that is not sealed must mark the whole study")
	}
}

func TestTwoYearsWithoutLoss(t *testing.T) {
	t.Parallel()
	results := run(t, brook.New().Replace("study.toml", "2000", "2").Replace("study.toml", "log_mean = 2.2", "log_mean = 0").Replace("study.toml", "duration_hours = 3", ""))
	file := write(t, results)
	if palt := file("scenarios/baseline/palt.csv"); palt != "SummaryId,SampleType,MeanLoss,SDLoss\n1,2,0.000000,0.000000\n" {
		t.Error(palt)
	}
	if regexp.MustCompile(`NaN[",]|Inf[",]`).MatchString(file(report.PageFile)) {
		t.Error("the page holds a number that is not finite")
	}
}

func TestTablesSayWhenLossesAreCentral(t *testing.T) {
	t.Parallel()
	file := write(t, run(t, brook.New().Replace("study.toml", "seed", "uncertainty = false\nseed")))
	for _, name := range []string{"palt.csv", "ept.csv"} {
		if table := file("scenarios/baseline/" + name); strings.Count(table, "\n1,1,") != strings.Count(table, "\n")-1 {
			t.Error(table)
		}
	}
}

func TestMoney(t *testing.T) {
	usd := report.Money("USD")
	for got, want := range map[string]string{
		usd.Exact(1234567.5): "$1,234,568", usd.Exact(-0.2): "$0", report.Money("CHF").Exact(-1000): "−CHF 1,000",
		usd.Short(999_600): "$1M", usd.Short(3_464_338): "$3.46M", usd.Short(120e9): "$120B", usd.Short(0.5): "$0.5",
		usd.Span(&flood.Range{Low: 3.98, High: 1.47e6}): "$0 to $1.47M", usd.Span(&flood.Range{Low: 3.98, High: 1470}): "$4 to $1.47k",
		usd.Span(&flood.Range{Low: -2.5e6, High: -12}): "−$2.5M to $0", usd.Span(&flood.Range{Low: 156e3, High: 2e6}): "$156k to $2M",
	} {
		if got != want {
			t.Errorf("%s, want %s", got, want)
		}
	}
}

func TestAScenariosOwnPageTellsOfNoOther(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const levee = "levee = [{line = [[50, 550], [1550, 550]], raise = 1}]\n"
	results := run(t, brook.New().Append("study.toml", "[[scenario]]\nname = 'dyke'\n"+levee+"[[scenario]]\nname = 'stilts'\nraise_floors = 0.125\n"+levee))
	for i := range results.Scenarios {
		var page strings.Builder
		if err := report.WriteScenarioPage(&page, results, i); err != nil {
			t.Fatal(err)
		}
		if heading := regexp.MustCompile(`<h1>.*</h1>`).FindString(page.String()); strings.Contains(heading, results.Scenarios[i].Name) != (i > 0) {
			t.Errorf("the page of %s has the heading %s", results.Scenarios[i].Name, heading)
		}
		if strings.Contains(page.String(), "changed ground") != (i > 0) {
			t.Errorf("the page of %s should draw a levee: %v", results.Scenarios[i].Name, i > 0)
		}
		for j, s := range results.Scenarios {
			for _, secret := range []string{s.Name + "-", ">" + s.Name + "<", report.Money("USD").Exact(s.AverageAnnualLoss), s.YearsJob().ResultHash.String()} {
				if strings.Contains(page.String(), secret) != (i == j) {
					t.Errorf("the page of %s should tell %q: %v", results.Scenarios[i].Name, secret, i == j)
				}
			}
		}
	}
}

func TestThePageLeadsWithTheRecordsRange(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	results := run(t, brook.New().Replace("study.toml", "log_sd", "record_years = 30\nlog_sd"))
	page, baseline, money := write(t, results)(report.PageFile), results.Scenarios[0], report.Money("USD")
	low, best := strings.Index(page, money.Short(baseline.Range.Low)), strings.Index(page, money.Short(baseline.AverageAnnualLoss))
	if low < 0 || low > best || !strings.Contains(page, "has 30 years") {
		t.Errorf("the range is at byte %d, and the estimate at %d", low, best)
	}
}

func TestAChangeIsStatedOnlyAsFarAsItHoldsOnSmallerCells(t *testing.T) {
	tier.Long(t)
	results := run(t, brook.New().Append("study.toml", "[[scenario]]\nname = 'dyke'\nlevee = [{line = [[1, 505], [1599, 505]], raise = 2}]\n"))
	dyke := &results.Scenarios[1]
	for _, step := range []struct {
		change func()
		want   string
	}{
		{func() {}, "Saves"},
		{func() { dyke.Difference.Errors.Total -= dyke.Difference.Mean }, "No clear difference"},
		{func() { dyke.Difference, dyke.Walls.Holds = nil, false }, "The study cannot tell what dyke changes"},
	} {
		step.change()
		dir := t.TempDir()
		err := report.Write(dir, results)
		page, _ := os.ReadFile(filepath.Join(dir, report.PageFile))
		if err != nil || !strings.Contains(string(page), step.want) || strings.Contains(string(page), "Saves") != (step.want == "Saves") {
			t.Errorf("the page should say %q: %v", step.want, err)
		}
		table, _ := os.ReadFile(filepath.Join(dir, "scenarios", "dyke", "buildings.csv"))
		if withheld := strings.Contains(string(table), ",,false"); len(table) == 0 || withheld == dyke.Walls.Holds {
			t.Errorf("where the page says %q, the buildings' changes are\n%.300s", step.want, table)
		}
	}
}

// This dyke runs through some of the buildings, so both the cells and the walls give its saving an error.
func TestTheErrorsOnAScenariosCardAreThoseOfItsResults(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	file := write(t, run(t, brook.New().Append("study.toml", "[[scenario]]\nname = 'dyke'\nlevee = [{line = [[50, 550], [1550, 550]], raise = 1}]\n")))
	var saved flood.Results
	if err := json.Unmarshal([]byte(file(report.ResultsFile)), &saved); err != nil {
		t.Fatal(err)
	}
	e, money := saved.Scenarios[1].Difference.Errors, report.Money("USD")
	_, card, _ := strings.Cut(file(report.PageFile), "From sampling alone")
	card, _, _ = strings.Cut(card, "</div>")
	_, card, _ = strings.Cut(card, "</p>")
	var want []string
	for _, amount := range []float64{e.Total, e.Sampling, e.Ladder, e.Cut, e.Calm, e.Cells, e.Walls} {
		if amount >= 0.5 {
			want = append(want, money.Short(amount))
		}
	}
	got := regexp.MustCompile(`\$[\d.,]*\d[A-Za-z]?`).FindAllString(card, -1)
	if !slices.Equal(got, want) || !strings.Contains(card, money.Short(e.Cells)+" from the size of the cells") {
		t.Errorf("the card says %q, and the errors are %+v", card, *e)
	}
}

func TestALossThatLeapsKeepsItsRange(t *testing.T) {
	t.Parallel()
	results := run(t, brook.Mapped("depth"))
	loss := &results.Scenarios[0].Losses[0]
	loss.Leap, loss.Range = &flood.Leap{Low: 200, High: 700}, &flood.Range{Low: 111, High: 999}
	file := write(t, results)
	var saved flood.Results
	if err := json.Unmarshal([]byte(file(report.ResultsFile)), &saved); err != nil {
		t.Fatal(err)
	}
	if got := saved.Scenarios[0].Losses[0]; got.Loss != 0 || got.Leap == nil || got.Range == nil || *got.Range != *loss.Range {
		t.Errorf("the results have %+v", got)
	}
	if page := file(report.PageFile); !strings.Contains(page, "$200 to $700") || !strings.Contains(page, "90% range: $111 to $999") {
		t.Error("the page lacks the leap or the range")
	}
}
