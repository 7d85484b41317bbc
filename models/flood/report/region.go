package report

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// TownDir returns a town's results folder, within its region's.
func TownDir(dir string, town study.Town) string {
	return filepath.Join(dir, flood.TownsFolder, town.Name)
}

// TownFiles is [Files] for a town, by their paths in its region's results folder.
func TownFiles(town study.Town, results *flood.Results) map[string]func(io.Writer) error {
	files := map[string]func(io.Writer) error{}
	for name, write := range Files(results) {
		files[path.Join(flood.TownsFolder, town.Name, name)] = write
	}
	return files
}

// removeEarlierTowns deletes the results of the towns that are no longer in the region. Their jobs stay, in case they come back.
func removeEarlierTowns(dir string, region *flood.Region) (err error) {
	folders, _ := os.ReadDir(filepath.Join(dir, flood.TownsFolder)) // a study has none
	for _, folder := range folders {
		own := filepath.Join(dir, flood.TownsFolder, folder.Name())
		stays := region != nil && slices.ContainsFunc(region.Towns, func(town *flood.Town) bool { return strings.EqualFold(town.Name, folder.Name()) })
		if !stays && flood.HasRun(own, study.Baseline) {
			err = errors.Join(err, removeEarlier(own, nil), remove(filepath.Join(own, PageFile)), remove(filepath.Join(own, ResultsFile)))
		}
	}
	return err
}

func writeTownsCSV(w io.Writer, scenario *flood.Scenario) error {
	text := []byte("town,scenario,average_annual_loss,standard_error,share,tail_share\n")
	for _, t := range scenario.Towns {
		text = fmt.Appendf(text, "%s,%s,%.2f,%.2f,%.6f,%.6f\n", t.Name, t.Scenario, t.AverageAnnualLoss, t.StandardError, t.Share, t.TailShare)
	}
	_, err := w.Write(text)
	return err
}

// DescribeDependence says how far a region's towns flood together, from the extremes of their correlations.
func DescribeDependence(least, most float64) Fact {
	correlation := fmt.Sprintf("a correlation of %.3g", least)
	if most > least {
		correlation = fmt.Sprintf("correlations from %.3g to %.3g", least, most)
	}
	return Fact{"Dependence", "The towns' normal scores have " + correlation + ", as the region's file states. That changes no average, and can double the rare losses."}
}

// DescribeSharedStorms is DescribeDependence for a region with a catalogue.
func DescribeSharedStorms() Fact {
	return Fact{"Dependence", "The towns share one catalogue, and meet its storms in the same years."}
}

func describeRegion(results *flood.Results) []Fact {
	region := results.Region
	towns := Fact{"Towns", "Each has its own report, with its maps and its method, in " + flood.TownsFolder + "/NAME/" + PageFile + "."}
	if results.Catalogue != nil {
		return []Fact{DescribeSharedStorms(), towns}
	}
	return append([]Fact{
		{"Years", fmt.Sprintf("Each town simulates its own, from the seed %s and its name. They are dealt over %s years of the region, each as often as it comes, in the order of that town's normal scores.",
			results.Study.Seed, count(region.JoinedYears))},
		DescribeDependence(region.LeastCorrelation, region.MostCorrelation),
		towns,
	}, describeRarest(results)...)
}

// regionHeadline has every town's. What several towns say is said once.
func regionHeadline(region *flood.Region) (facts []Fact) {
	towns := map[Fact][]string{}
	for _, town := range region.Towns {
		if town.Results == nil { // the region's results.json does not hold them
			continue
		}
		for _, fact := range Headline(town.Results) {
			if towns[fact] = append(towns[fact], town.Name); len(towns[fact]) == 1 {
				facts = append(facts, fact)
			}
		}
	}
	for i, fact := range facts {
		who := english.WordSeries(towns[fact], "and")
		if len(towns[fact]) == len(region.Towns) {
			who = "Every town"
		}
		facts[i].Text = who + ": " + fact.Text
	}
	return facts
}
