// Package report writes a flood study's results as files: tables, maps and one
// self-contained page.
package report

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// PageFile is the report's name in the results folder.
const PageFile = "report.html"

// Write writes every result under dir.
func Write(dir string, results *flood.Results) error {
	files := map[string]func(io.Writer) error{
		PageFile: func(w io.Writer) error { return writePage(w, results) },
		"results.json": func(w io.Writer) error {
			encoder := json.NewEncoder(w)
			encoder.SetIndent("", "  ")
			return encoder.Encode(results)
		},
	}
	for i := range results.Scenarios {
		for name, write := range scenarioFiles(results, i) {
			files[filepath.Join(ScenariosFolder, results.Scenarios[i].Name, name)] = write
		}
	}
	for name, write := range files {
		if err := writeFile(filepath.Join(dir, name), write); err != nil {
			return err
		}
	}
	return nil
}

// ScenariosFolder holds a folder of tables and maps for the baseline and each scenario.
const ScenariosFolder = "scenarios"

func scenarioFiles(results *flood.Results, index int) map[string]func(io.Writer) error {
	s, scenario := results.Study, &results.Scenarios[index]
	chance := &grid.Grid{Frame: s.Frame, Values: maskedChance(results, index)}
	files := map[string]func(io.Writer) error{
		"palt.csv": func(w io.Writer) error {
			return ord.WritePALT(w, ord.SamplingOf(s.UncertaintyIncluded), ord.Moments{Mean: scenario.AverageAnnualLoss, SD: scenario.StandardDeviation})
		},
		// A year has one flood, so its largest event is its total.
		"ept.csv": func(w io.Writer) error {
			return ord.WriteEPT(w, ord.SamplingOf(s.UncertaintyIncluded), scenario.Ranking, scenario.Ranking)
		},
		"buildings.csv":         func(w io.Writer) error { return writeBuildingsCSV(w, results, scenario) },
		"buildings.geojson":     func(w io.Writer) error { return writeBuildingsGeoJSON(w, results, scenario) },
		"flood_probability.asc": chance.Write,
		"flood_probability.tif": func(w io.Writer) error { return chance.WriteTIFF(w, s.System) },
	}
	if s.System != nil && s.System.WKT != "" {
		files["flood_probability.prj"] = func(w io.Writer) error {
			_, err := io.WriteString(w, s.System.WKT)
			return err
		}
	}
	return files
}

// writeFile replaces a file whole, so that an interruption leaves no cut-off table.
func writeFile(path string, write func(io.Writer) error) error {
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return atomicfile.Write(path, content.Bytes(), 0o644)
}
