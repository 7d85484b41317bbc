package flood

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const tablesByType = "[tables]\nby = ['occtype', ['id', 'coverage']]\n"

// withTerms gives each building a deductible of 5,000 and a limit of 20,000.
func withTerms(site brook.Site) brook.Site {
	site = maps.Clone(site)
	header, rows, _ := strings.Cut(site["buildings.csv"], "\n")
	site["buildings.csv"] = header + ",deductible,limit\n" + strings.ReplaceAll(rows, "\n", ",5000,20000\n")
	return site.Append("study.toml", tablesByType)
}

// checkSummaries takes a scenario of a site withTerms. A region's averages are not exact, since they are of its joined years.
func checkSummaries(t *testing.T, name string, s *Scenario, exact bool) {
	t.Helper()
	near := func(what string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > 1e-5*want+0.1 || want == 0 && got != 0 {
			t.Errorf("%s: %s is %v, not %v", name, what, got, want)
		}
	}
	if len(s.Summaries) != 8 || s.AverageAnnualLoss == 0 {
		t.Fatalf("%s has %d sets of summaries, and loses %v", name, len(s.Summaries), s.AverageAnnualLoss)
	}
	whole, insured := s.Summaries[0].Summaries[0], s.Summaries[4].Summaries[0]
	near("the standard deviation", whole.StandardDeviation, s.StandardDeviation)
	for _, loss := range s.Losses {
		near(fmt.Sprint("the loss of period ", loss.ReturnPeriod), whole.Losses[loss.ReturnPeriod], loss.Loss)
	}
	for _, set := range s.Summaries {
		sum := 0.0
		for _, summary := range set.Summaries {
			sum += summary.AverageAnnualLoss
		}
		near(set.Name, sum, map[bool]Summary{false: whole, true: insured}[set.Insured].AverageAnnualLoss)
	}
	if exact {
		near("the average", whole.AverageAnnualLoss, s.AverageAnnualLoss)
		near("the buildings' insured loss", total(s.BuildingInsured), insured.AverageAnnualLoss)
		near("the buildings' contents", total(s.BuildingContents), s.Summaries[1].Summaries[0].AverageAnnualLoss)
	}
}

// checkTerms applies those of withTerms by hand to each building's loss in each flood.
func checkTerms(t *testing.T, name string, s *Scenario) {
	t.Helper()
	var want []float64
	for flood := range s.Summaries[3].Record.Occurrences {
		buildings, paid := map[int]float64{}, 0.0
		for _, loss := range flood.Losses {
			buildings[loss.Summary/2] += loss.Loss
		}
		for _, loss := range buildings {
			paid += min(max(loss-5000, 0), 20000)
		}
		want = append(want, paid)
	}
	for flood := range s.Summaries[4].Record.Occurrences {
		if len(flood.Losses) == 0 && want[0] > 0 || len(flood.Losses) > 0 && math.Abs(flood.Losses[0].Loss-want[0]) > 0.001 {
			t.Fatalf("%s: period %d pays %v, not %v", name, flood.Period, flood.Losses, want[0])
		}
		want = want[1:]
	}
}

func TestASummaryLosesWhatAStudyOfItAloneDoes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, site := range map[string]brook.Site{"fast": brook.New(), "full": brook.Leveed(), "maps": brook.Mapped("depth")} {
		store, short := Store(t.TempDir()), func(f *study.File) { f.Years = map[string]int64{"fast": 7000, "full": 40, "maps": 3000}[name] }
		results, _ := runWithStore(t, load(t, withTerms(site), short), store)
		s := &results.Scenarios[0]
		if checkSummaries(t, name, s, true); name != "maps" { // whose years lie between the insured losses of two maps
			checkTerms(t, name, s)
		}
		for _, part := range []struct {
			Summary
			keep func(*damage.Building)
		}{
			{s.Summaries[1].Summaries[0], func(b *damage.Building) { b.Structure = 0 }},
			{s.Summaries[2].Summaries[0], func(b *damage.Building) {
				b.Structure, b.Contents = b.Structure*float64(1-b.Occupancy), b.Contents*float64(1-b.Occupancy)
			}},
		} {
			plain := load(t, site, short)
			for i := range plain.Buildings {
				part.keep(&plain.Scenarios[0].Portfolio.Buildings[i])
			}
			alone, _ := runWithStore(t, plain, store)
			want := alone.Scenarios[0]
			for _, pair := range [][2]float64{{part.AverageAnnualLoss, want.AverageAnnualLoss}, {part.StandardDeviation, want.StandardDeviation}, {part.Losses[25], want.Losses[1].Loss}} {
				if math.Abs(pair[0]/pair[1]-1) > 1e-5 || pair[1] == 0 {
					t.Errorf("%s: %v has %v, and alone %v", name, part.Cells, pair[0], pair[1])
				}
			}
		}
	}
}

func TestARegionsTablesAreOfItsJoinedYears(t *testing.T) {
	tier.Long(t)
	tier.Numerical(t)
	t.Parallel()
	path := withTerms(brook.New()).Replace("study.toml", "['id', 'coverage']", "['occtype', 'coverage']").WriteRegion(t, "seed = 1\nyears = 2000\ncorrelation = 0.6", "upper", "lower")
	results, err := newRegionRun(t, path, t.TempDir(), Local{Store: Store(t.TempDir())}).Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	s := &results.Scenarios[0]
	if checkSummaries(t, "the region", s, false); math.Abs(total(s.BuildingInsured)/s.Summaries[4].Summaries[0].AverageAnnualLoss-1) > 1e-4 || len(s.BuildingInsured) != 24 {
		t.Errorf("its buildings' insured losses are %v, of %v", s.BuildingInsured, s.Summaries[4].Summaries[0].AverageAnnualLoss)
	}
}

// Every point of these curves has a deviation of a fifth of its mean, so a shared score z multiplies each loss by 1 + 0.2·√ρ·z.
func TestSharedDamageShowsInTheRange(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.New()
	site["curves.csv"] = "occtype,part,depth_m,damage_pct,sd_pct\n"
	for _, curve := range []string{"HOME,structure", "HOME,contents", "SHOP,structure", "SHOP,contents"} {
		site["curves.csv"] += curve + ",0,0,0\n" + curve + ",3,40,8\n"
	}
	for mode, years := range map[string]int64{sim.Fast: 10_000, sim.Full: 128} {
		store := Store(t.TempDir())
		with := func(correlation float64, record string) Scenario {
			s := load(t, maps.Clone(site).Replace("study.toml", "[flows]", "[flows]\n"+record), func(f *study.File) { f.Mode, f.Years, f.Buildings.DamageCorrelation = mode, years, correlation })
			results, _ := runWithStore(t, s, store)
			return results.Scenarios[0]
		}
		alone, both, record := with(0.25, ""), with(1, "record_years = 1000"), with(0, "record_years = 1000")
		const want = 1.645 * 0.2 * 0.5
		if low, high := 1-alone.Range.Low/alone.AverageAnnualLoss, alone.Range.High/alone.AverageAnnualLoss-1; math.Abs(low-want) > 0.01 || math.Abs(high-want) > 0.01 {
			t.Errorf("%s mode: the range reaches %v down and %v up, not %v", mode, low, high, want)
		}
		width := func(s Scenario) float64 { return (s.Range.High - s.Range.Low) / s.AverageAnnualLoss / 2 }
		if math.Abs(width(both)/together(width(record), 2*want)-1) > 0.08 {
			t.Errorf("%s mode: the record alone leaves %v either way, and with the curves %v", mode, width(record), width(both))
		}
		if mode == sim.Fast && (both.StandardDeviation < 1.01*record.StandardDeviation || math.Abs(both.AverageAnnualLoss-record.AverageAnnualLoss) > 3*both.StandardError) {
			t.Errorf("the losses %v ± %v become %v ± %v", record.AverageAnnualLoss, record.StandardDeviation, both.AverageAnnualLoss, both.StandardDeviation)
		}
	}
}

func TestTermsAreReadAsUsersSaveThem(t *testing.T) {
	read := func(tables, cells string) (*study.Study, error) {
		site := brook.New().Append("study.toml", tables)
		site["buildings.csv"] = "id,x,y,occtype,found_ht,val_struct,val_cont, Deductible ,LIMIT\n1,350,650,HOME,0.3,100000,50000,,\n2,450,650,home,0.3,100000,50000," + cells + "\n"
		return study.Load(site.Write(t), nil)
	}
	for cells, want := range map[string]damage.Terms{
		`"$5,000","$250,000.50"`: {Deductible: 5e5, Limit: 25000050}, "2.5 %,50%": {Deductible: -0.025, Limit: -0.5}, "None,Unlimited": {}, "0,1e6": {Limit: 1e8}, "7,0%": {Deductible: math.MaxFloat64},
	} {
		if s, err := read("[tables]\nby = 'OccType'\n", cells); err != nil {
			t.Errorf("%s: %v", cells, err)
		} else if got := s.Scenarios[0].Portfolio.Buildings; got[1].Terms != want || got[0].Terms != (damage.Terms{}) || len(s.Tables.Groups) != 1 || len(s.Unread) > 0 {
			t.Errorf("%s gives %+v, in the groups %v, without %v", cells, got, s.Tables.Groups, s.Unread)
		}
	}
	for cells, want := range map[string]string{"0.02,": "such as 2%", ",0": "leave it empty", "-5,": "deductible", "150%,": "more than", ",lots": `limit "lots"`, "#N/A,": "#N/A", "%,": `"%"`} {
		if _, err := read("[tables]\n", cells); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), " 3") {
			t.Errorf("%s gives %v", cells, err)
		}
	}
	for by, want := range map[string]string{"['county']": "county", "[3]": "must list columns", "[['id', 'id']]": "different"} {
		if _, err := read("[tables]\nby = "+by, ","); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", by, err)
		}
	}
	if s, err := read("", "lots,"); err != nil || !slices.ContainsFunc(s.Unread, func(u study.Unread) bool { return strings.Contains(u.Column, "Deductible") }) {
		t.Errorf("without tables, the terms give %v", err)
	}
}

func TestACataloguesTablesHaveEachStormsMoments(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := withTerms(brook.Catalogued().Replace("storms.csv", "0.015", "0.004").Replace("study.toml", "[buildings]", "[buildings]\ndamage_correlation = 0.5"))
	store := Store(t.TempDir())
	alone, _ := runWithStore(t, load(t, site, nil), store)
	checkTerms(t, "a catalogue", &alone.Scenarios[0])
	const catalogue = "[catalogue]\nfile = 'storms.csv'\n"
	path := site.Replace("study.toml", catalogue, "").Replace("study.toml", tablesByType, "").WriteRegion(t, "seed = 1\nyears = 2000\n"+catalogue+tablesByType, "upper", "lower")
	for _, results := range []*Results{alone, newRegionRun(t, path, t.TempDir(), Local{Store: store}).mustRun(t)} {
		s := &results.Scenarios[0]
		if checkSummaries(t, results.Name, s, true); s.Range == nil || s.Range.Low > 0.9*s.AverageAnnualLoss {
			t.Errorf("%s has the range %v about %v", results.Name, s.Range, s.AverageAnnualLoss)
		}
		if got, want := s.Summaries[0].Summaries[0].Figures.Exceedance[0][100], s.Largest.Loss(100); math.Abs(got-want) > 0.01 {
			t.Errorf("%s: one storm costs %v once in 100 years, not %v", results.Name, got, want)
		}
		for event := range s.Summaries[0].Events {
			var losses []float64
			for sample := range event.Samples {
				losses = append(losses, sample[0].Loss)
			}
			if want := s.Storms[event.ID-1]; math.Abs(total(losses)/float64(len(losses))-want.MeanLoss) > 0.01 || event.Rate != want.Rate {
				t.Errorf("%s: event %d has %d samples of %v in all, for %+v", results.Name, event.ID, len(losses), total(losses), want)
			}
		}
	}
}
