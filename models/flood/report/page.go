package report

import (
	_ "embed" // for the page
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const (
	// listedBuildings is as many as the worst years beside them.
	listedBuildings = 10
	// drawnScenarios is as many as colours can tell apart. The others have their cards, tables and files.
	drawnScenarios = 9
	// So many scenarios' columns fit the width of a printed page, and of a phone.
	broadColumns, narrowColumns = 5, 2
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	pageStyle string
)

// page is what the template reads.
type page struct {
	*flood.Results
	Money     Money
	Style     template.CSS
	Baseline  *flood.Scenario
	Chart     chart
	Maps      maps
	Tables    map[string][][]flood.Scenario // by the class of screen
	Mapped    bool
	Costliest []buildingLoss
	Method    []Fact
	Caveat    string
}

func baselineBed(results *flood.Results) []float64 {
	return results.Study.Scenarios[0].Site.River.Terrain.Bed
}

// writePage marks on each map where its ground differs from before.
func writePage(w io.Writer, results *flood.Results, before []float64) error {
	p := page{
		Results: results, Money: Money(results.Currency), Style: template.CSS(pageStyle), Baseline: &results.Scenarios[0],
		Chart: newChart(results), Maps: newMaps(results, before), Method: append(Describe(results.Study), describeFloods(results)...), Caveat: Caveat(results),
		Mapped: results.Study.Scenarios[0].Maps != nil, Tables: map[string][][]flood.Scenario{
			"broad": slices.Collect(slices.Chunk(results.Scenarios, broadColumns)), "narrow": slices.Collect(slices.Chunk(results.Scenarios, narrowColumns)),
		},
	}
	for _, i := range byLoss(p.Baseline.BuildingLoss, listedBuildings) {
		if p.Baseline.BuildingLoss[i] > 0 {
			p.Costliest = append(p.Costliest, lossOf(results, p.Baseline, i))
		}
	}
	parsed, err := template.New("page").Funcs(template.FuncMap{
		"count": count, "whole": whole, "percent": percent, "join": strings.Join, "verdict": p.verdict, "mixed": Mixed,
		"categories": Categories, "holds": holdsPercent, "harm": harmBeside, "calibrated": IsCalibrated, "appraised": Appraised, "pays": Verdict, "economics": DescribeEconomics,
		"series": func(scenario int) int { return scenario % drawnScenarios }, "ordinal": func(index int) int { return index + 1 }, "peak": peak,
	}).Parse(pageSource)
	if err != nil {
		return err
	}
	return parsed.Execute(w, p)
}

// Title names the scenario too on a page that has no baseline, whose losses are not the place's own.
func (p page) Title() string {
	if p.Baseline.Name == study.Baseline {
		return p.Name
	}
	return p.Name + ", scenario " + p.Baseline.Name
}

// Caveat says why results are not sealed, or nothing if they are.
func Caveat(results *flood.Results) string {
	caveat := ""
	for _, job := range results.Jobs() {
		switch {
		case job.ID == client.LocalID:
			caveat = "One machine computed these results, and no other has checked them. A pool would seal the same hashes."
		case job.State != client.Sealed:
			caveat = "These results were only screened, so a faulty machine could have changed them. Seal each job, then run the study again."
		}
	}
	return caveat
}
