package report_test

import (
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestOnlyOneKindOfChangeIsSaidToSave(t *testing.T) {
	t.Parallel()
	const both = "sea_rise = 0.1\nraise_floors = 2\n"
	results := run(t, brook.Coast().Append("study.toml", "[[scenario]]\nname = 'higher'\nsea_rise = 0.1\n"+
		"[[scenario]]\nname = 'mixed'\n"+both+"[[scenario]]\nname = 'stilts'\nagainst = 'Higher'\n"+both))
	higher, mixed, stilts := results.Scenarios[1], results.Scenarios[2].Difference, results.Scenarios[3].Difference
	if want := results.Scenarios[3].AverageAnnualLoss - higher.AverageAnnualLoss; stilts.Mean != want || stilts.Against != "higher" || mixed.Against != "baseline" {
		t.Errorf("got %+v and %+v, want a mean of %v", stilts, mixed, want)
	}
	if r := stilts.Range; !(r.Low < stilts.Mean && stilts.Mean < r.High && r.Low < mixed.Range.Low) || math.Abs(stilts.Mean) <= math.Abs(mixed.Mean) {
		t.Errorf("against the same sea, %v in %+v; against today's, %v in %+v", stilts.Mean, r, mixed.Mean, mixed.Range)
	}
	page := write(t, results)("report.html")
	for text, want := range map[string]int{"Saves ": 1, "Adds ": 1, "lower, all told": 1, "in the floors and the sea at once": 1, "Against <strong>higher": 1} {
		if got := strings.Count(page, text); got != want {
			t.Errorf("the page has %q %d times", text, got)
		}
	}
}

func TestTheHeadlineSaysWhatIsNotPriced(t *testing.T) {
	t.Parallel()
	site := brook.Coast().Append("buildings.csv", "barge,1450,450,,HOME,0.3,300000,0,500\n").Replace("buildings.csv", "val_cont\n", "val_cont,Deductible\n").
		Append("study.toml", "[[scenario]]\nname = 'higher'\nsea_rise = 1\n")
	file := write(t, run(t, site))
	headline, _, _ := strings.Cut(file("report.html"), "10-year loss")
	for _, want := range []string{"leaves out 1 building (barge), worth $300,000", "Deductible of buildings.csv", "The measured errors of the average annual loss add up to", "In higher, an ordinary tide also reaches"} {
		if !strings.Contains(headline, want) {
			t.Errorf("it lacks %q", want)
		}
	}
	if table := file("scenarios/higher/buildings.csv"); strings.Count(table, "true") != 1 || !strings.HasSuffix(table, ",300000,0,0,0,true,\n") {
		t.Error(table)
	}
}
