package proof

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

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/report"
)

// proved seals, exports and verifies a study, and returns what its folder says.
func proved(t *testing.T, site brook.Site, years int64) (results flood.Results, read func(name string) string) {
	t.Helper()
	s := seal(t, site, years)
	file, err := s.export()
	if err == nil {
		_, err = verify(t, file, false)
	}
	if err != nil {
		t.Fatal(err)
	}
	read = func(name string) string {
		text, err := os.ReadFile(filepath.Join(s.results, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	if err := json.Unmarshal([]byte(read(report.ResultsFile)), &results); err != nil {
		t.Fatal(err)
	}
	return results, read
}

type row map[string]string

func (r row) number(column string) float64 {
	value, err := strconv.ParseFloat(r[column], 64)
	if err != nil {
		return math.NaN()
	}
	return value
}

func rowsOf(t *testing.T, text string) (rows []row) {
	t.Helper()
	cells, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range cells[1:] {
		r := row{}
		for i, column := range cells[0] {
			r[column] = line[i]
		}
		rows = append(rows, r)
	}
	return rows
}

func checkNear(t *testing.T, name string, got, want, slack float64) {
	t.Helper()
	if !(math.Abs(got-want) <= slack) {
		t.Errorf("%s is %v, and by hand %v", name, got, want)
	}
}

func checkSays(t *testing.T, page string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !strings.Contains(page, text) {
			t.Errorf("the report does not say %q", text)
		}
	}
}

func TestMeasuresAreWorthWhatTheirBuildingsSave(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := smallStudy().Replace("study.toml", "log_sd", "record_years = 80\nlog_sd").Append("offers.txt", "101\n103\n").Append("study.toml", `
[economics]
discount_rate = 0.03
period = 50
[[scenario]]
name = "few"
remove_where = { listed_in = "offers.txt" }
cost = 9e9
annual_cost = 1000
[[scenario]]
name = "west"
against = "few"
remove_where = { within = "zone.geojson" }
cost = 8e9
`).Append("zone.geojson", `{"features": [{"geometry": {"type": "Polygon", "coordinates": [[[0, 0], [900, 0], [900, 900], [0, 900]]]}}]}`)
	results, read := proved(t, site, 1000)
	const annuity = 25.729764 // from the tables
	var few, west float64
	for _, b := range rowsOf(t, read("scenarios/baseline/buildings.csv")) {
		if b["id"] == "101" || b["id"] == "103" {
			few += annuity * b.number("average_annual_loss")
		}
		if b.number("x_m") < 900 {
			west += annuity * b.number("average_annual_loss")
		}
	}
	first, second, d := results.Scenarios[1].Appraisal, results.Scenarios[2].Appraisal, results.Scenarios[1].Difference
	checkNear(t, "the ratio", 9e9*first.BenefitCostRatio.Value, 9e9*few/(9e9+1000*annuity), 2)
	checkNear(t, "the low benefit", first.Benefit.Low, annuity*(-d.Range.High-d.Errors.Total), 2)
	checkNear(t, "the net value over the rival", second.NetPresentValue.Value, west-few+1e9+1000*annuity, 2)
	checkSays(t, read(report.PageFile), "Does not pay", "Better value than few", "It costs $8B in place of the $9B of few, and saves "+report.Money("USD").Short(west-few)+" more.", "6 buildings bought out")
	if bought := rowsOf(t, read("scenarios/few/buildings.csv"))[1]; bought["value"] != "0" || bought["average_annual_loss"] != "0" || few == 0 {
		t.Errorf("a bought building is %v", bought)
	}
}

// The scenario's maps have more water on the north row of buildings, as behind the far bank's levee, and none on the other.
func TestThoseWhomAMeasureHarmsAreCountedAndMapped(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.Mapped("depth")
	header, _, _ := strings.Cut(site["10.asc"], "cellsize 100\n")
	for name, depth := range map[string]string{"a.asc": "0 ", "b.asc": "9 "} {
		site[name] = header + "cellsize 100\n" + strings.Repeat("0 ", 2*16) + strings.Repeat(depth, 16) + strings.Repeat("0 ", 6*16)
	}
	site.Replace("study.toml", "[maps]", "[maps]\nmounds = true").Append("study.toml", `
[[scenario]]
name = "wall"
maps = { 10 = "a.asc", 100 = "b.asc" }
[[scenario]]
name = "grown"
value_factor = 2
`)
	results, read := proved(t, site, 20_000)
	before, want := rowsOf(t, read("scenarios/baseline/buildings.csv")), flood.Harm{}
	for i, b := range rowsOf(t, read("scenarios/wall/buildings.csv")) {
		change := b.number("average_annual_loss") - before[i].number("average_annual_loss")
		isWorse := change > max(before[i].number("average_annual_loss")/100, 1)
		if isWorse {
			want.WorseOff, want.Added = want.WorseOff+1, want.Added+change
		}
		if b["worse_off"] != strconv.FormatBool(isWorse) {
			t.Errorf("a change of %v gives %v", change, b)
		}
	}
	got, page := results.Scenarios[1].Harm, read(report.PageFile)
	if got.WorseOff != want.WorseOff || want.WorseOff == 0 || got.BetterOff < 6 || results.Scenarios[2].Harm != nil {
		t.Errorf("got %+v, and not %+v", got, want)
	}
	checkNear(t, "the added loss", got.Added, want.Added, 0.1)
	var rises []int
	raised := rowsOf(t, read("scenarios/wall/ept.csv"))
	for i, loss := range rowsOf(t, read("scenarios/baseline/ept.csv")) {
		if period := loss.number("ReturnPeriod"); loss["EPType"] == "1" && period <= 1000 && raised[i].number("Loss") > 1.01*loss.number("Loss")+1 {
			rises = slices.Insert(rises, 0, int(period))
		}
	}
	if !slices.EqualFunc(got.Rises, rises, func(rise flood.Rise, period int) bool { return rise.ReturnPeriod == period }) || rises == nil {
		t.Errorf("the rises are %v, and not at %v", got.Rises, rises)
	}
	checkSays(t, page, strconv.Itoa(want.WorseOff)+" buildings worse off</p>", "Who is worse off with wall", "-year loss from", "Average annual loss, not calibrated")
	if dots := strings.Count(page, "a year more</title>"); dots != want.WorseOff {
		t.Errorf("the map has %d of them", dots)
	}
}

// brookPercent is every one of the brook's curves, by the metres above the floor.
func brookPercent(depth float64) float64 {
	return 10*min(max(depth+1, 0), 1) + 30*min(max(depth, 0), 1) + 20*min(max(depth-1, 0), 1)
}

func TestOneMapIsPricedBuildingByBuilding(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.Mapped("level").Replace("study.toml", "damage_begins = 10\nfiles = { 10 = '10.asc', 100 = '100.asc' }", "file = '100.asc'").
		Replace("study.toml", "years = 2000", "uncertainty = false")
	results, read := proved(t, site, 0)
	damages, total, shops := rowsOf(t, read("scenarios/baseline/damage.csv")), 0.0, 0.0
	for i, b := range rowsOf(t, site["buildings.csv"]) {
		depth := 103.5 - b.number("ground_m")
		share := brookPercent(depth-b.number("found_ht")) / 100
		checkNear(t, "a depth", damages[i].number("depth_m"), depth, 1e-4)
		checkNear(t, "a structure's loss", damages[i].number("structure_loss"), share*b.number("val_struct"), 0.5)
		checkNear(t, "the contents' loss", damages[i].number("contents_loss"), share*b.number("val_cont"), 0.5)
		if total += share * (b.number("val_struct") + b.number("val_cont")); b["occtype"] == "SHOP" {
			shops += share * b.number("val_cont")
		}
	}
	checkNear(t, "the flood's loss", results.Scenarios[0].OneMap.MeanLoss, total, 2)
	checkNear(t, "the shops' contents", results.Scenarios[0].Categories[1].Floods[0].Contents, shops, 1)
	checkNear(t, "the same in the table", rowsOf(t, read("scenarios/baseline/categories.csv"))[1].number("contents_loss"), shops, 1)
	checkSays(t, read(report.PageFile), "Loss from the flood of 100.asc", report.Money("USD").Short(total), "<td>"+report.Money("USD").Short(shops)+"</td></tr>")
	for _, name := range []string{report.PageFile, report.ResultsFile} {
		if yearly := regexp.MustCompile(`.{0,30}([Aa]nnual|a year|-year |eturn.period).{0,30}`).FindString(read(name)); yearly != "" {
			t.Errorf("%s says %q", name, yearly)
		}
	}
}
