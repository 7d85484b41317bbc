// Package report writes a flood study's results as files: tables, maps and one
// self-contained page.
package report

import (
	"encoding/json"
	"io"
	"path"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// The names of the report and of its figures, in the results folder.
const (
	PageFile    = "report.html"
	ResultsFile = "results.json"
)

// Files returns what writes each result, by its path in the results folder.
func Files(results *flood.Results) map[string]func(io.Writer) error {
	files := map[string]func(io.Writer) error{
		PageFile: func(w io.Writer) error { return writePage(w, results, baselineBed(results)) },
		ResultsFile: func(w io.Writer) error {
			encoder := json.NewEncoder(w)
			encoder.SetIndent("", "  ")
			return encoder.Encode(results)
		},
	}
	for i := range results.Scenarios {
		for name, write := range scenarioFiles(results, i) {
			files[path.Join(ScenariosFolder, results.Scenarios[i].Name, name)] = write
		}
	}
	return files
}

// ScenariosFolder holds a folder of tables and maps for the baseline and each scenario.
const ScenariosFolder = "scenarios"

func scenarioFiles(results *flood.Results, index int) map[string]func(io.Writer) error {
	scenario, files := &results.Scenarios[index], map[string]func(io.Writer) error{}
	if scenario.OneMap == nil {
		files = yearlyFiles(results, index)
	}
	files[damageFile] = func(w io.Writer) error { return writeDamageCSV(w, results, scenario) }
	files[categoriesFile] = func(w io.Writer) error { return writeCategoriesCSV(w, scenario) }
	return files
}

func yearlyFiles(results *flood.Results, index int) map[string]func(io.Writer) error {
	s, scenario := results.Study, &results.Scenarios[index]
	chances := results.WetChances(index)
	files := map[string]func(io.Writer) error{
		"palt.csv": func(w io.Writer) error {
			return ord.WritePALT(w, ord.SamplingOf(s.UncertaintyIncluded), ord.Moments{Mean: scenario.AverageAnnualLoss, SD: scenario.StandardDeviation})
		},
		// A year has one flood, so its largest event is its total.
		"ept.csv": func(w io.Writer) error {
			return ord.WriteEPT(w, ord.SamplingOf(s.UncertaintyIncluded), scenario.Curve, scenario.Curve, flood.LongestPeriod(s))
		},
		"buildings.csv":         func(w io.Writer) error { return writeBuildingsCSV(w, results, scenario) },
		"buildings.geojson":     func(w io.Writer) error { return writeBuildingsGeoJSON(w, results, scenario) },
		"flood_probability.asc": chances.Write,
		"flood_probability.tif": func(w io.Writer) error { return chances.WriteTIFF(w, s.System) },
	}
	for _, depths := range scenario.DepthMaps {
		files[flood.DepthMapName(depths.ReturnPeriod)+".tif"] = func(w io.Writer) error {
			return results.Depths(index, depths).WriteTIFF(w, s.System)
		}
	}
	if s.System != nil && s.System.WKT != "" {
		files["flood_probability.prj"] = func(w io.Writer) error {
			_, err := io.WriteString(w, s.System.WKT)
			return err
		}
	}
	return files
}
