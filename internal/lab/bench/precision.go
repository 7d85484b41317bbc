package bench

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/basin"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Precision runs a town's study on this machine's cores, with one seed after another and with each program by turns.
type Precision struct {
	Town  basin.Town
	Seeds int
	Sides []PrecisionSide
}

// PrecisionSide is a program, and the line that says how long its study is, such as "years = 512" or "precision = 0.02".
type PrecisionSide struct{ Program, Length string }

// PrecisionResult is a side's means over the seeds. Each scatter is a deviation between the seeds.
type PrecisionResult struct {
	Side       string  `json:"side"`
	CPUSeconds float64 `json:"cpu_seconds"`
	Years      float64 `json:"years"`
	Average    float64 `json:"average_annual_loss"`
	// These are shares of the baseline's figure. Those of the buildings leave out any that never has a loss.
	StatedError    float64 `json:"stated_error"`
	AverageScatter float64 `json:"average_scatter"`
	HundredScatter float64 `json:"hundred_year_scatter"`
	MedianBuilding float64 `json:"median_building_scatter"`
	WorstBuilding  float64 `json:"worst_building_scatter"`
	// MapScatter is that of the 10-year map, as the root of a mean square over the cells that it ever wets. MedianCell is that of the middle one.
	MapScatter float64 `json:"ten_year_map_scatter_m"`
	MedianCell float64 `json:"ten_year_median_cell_scatter_m"`
}

// A seedsStudy is what one run found for its baseline.
type seedsStudy struct {
	cpuSeconds, years float64
	baseline          flood.Scenario
	buildings, depths []float64
}

var seedLine, yearsLine = regexp.MustCompile(`(?m)^seed .*`), regexp.MustCompile(`(?m)^years .*`)

// Run keeps the studies under dir, which must be new.
func (p Precision) Run(ctx context.Context, dir string, progress io.Writer) (results []PrecisionResult, err error) {
	if err := p.Town.Write(dir); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, basin.StudyFile))
	if err != nil {
		return nil, err
	}
	studies := make([][]seedsStudy, len(p.Sides))
	for seed := 1; seed <= p.Seeds; seed++ {
		for i, side := range p.Sides {
			name := filepath.Join(dir, fmt.Sprintf("side%d-seed%d", i+1, seed))
			own := yearsLine.ReplaceAllLiteral(seedLine.ReplaceAllLiteral(text, fmt.Append(nil, "seed = ", seed)), []byte(side.Length))
			if err := os.WriteFile(name+".toml", own, 0o644); err != nil {
				return nil, err
			}
			run := exec.CommandContext(ctx, side.Program, "flood", "run", name+".toml", "--local", "-o", name)
			if output, err := run.CombinedOutput(); err != nil {
				return nil, fmt.Errorf("%s: %w: %s", side.Program, err, output[bytes.LastIndexByte(bytes.TrimSpace(output), '\n')+1:])
			}
			found, err := readSeedsStudy(name)
			if err != nil {
				return nil, err
			}
			found.cpuSeconds = (run.ProcessState.UserTime() + run.ProcessState.SystemTime()).Seconds()
			studies[i] = append(studies[i], found)
			fmt.Fprintf(progress, "precision: seed %d took %s %.0f CPU-seconds for %.0f years\n", seed, side.Program, found.cpuSeconds, found.years)
		}
	}
	for i, side := range p.Sides {
		results = append(results, overSeeds(side.Program+", "+side.Length, studies[i]))
	}
	return results, nil
}

func readSeedsStudy(dir string) (found seedsStudy, err error) {
	var results flood.Results
	data, err := os.ReadFile(filepath.Join(dir, report.ResultsFile))
	if err == nil {
		err = json.Unmarshal(data, &results)
	}
	if err != nil {
		return found, err
	}
	found.years, found.baseline, dir = float64(results.Years), results.Scenarios[0], filepath.Join(dir, report.ScenariosFolder, study.Baseline)
	if found.buildings, err = readColumn(filepath.Join(dir, "buildings.csv"), "average_annual_loss"); err != nil {
		return found, err
	}
	if data, err = os.ReadFile(filepath.Join(dir, flood.DepthMapName(10)+".tif")); err != nil {
		return found, err
	}
	raster, err := grid.OpenTIFF(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return found, err
	}
	depths, err := raster.Read()
	if err == nil {
		found.depths = depths.Values
	}
	return found, err
}

func readColumn(path, name string) (values []float64, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil || len(rows) == 0 || !slices.Contains(rows[0], name) {
		return nil, fmt.Errorf("%s is no table with a column %s", path, name)
	}
	for _, row := range rows[1:] {
		value, err := strconv.ParseFloat(row[slices.Index(rows[0], name)], 64)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func overSeeds(side string, studies []seedsStudy) PrecisionResult {
	over := func(figure func(seedsStudy) float64) ord.Moments {
		var values []float64
		for _, s := range studies {
			values = append(values, figure(s))
		}
		return ord.MomentsOf(values)
	}
	average := over(func(s seedsStudy) float64 { return s.baseline.AverageAnnualLoss })
	r := PrecisionResult{
		Side: side, CPUSeconds: over(func(s seedsStudy) float64 { return s.cpuSeconds }).Mean, Years: over(func(s seedsStudy) float64 { return s.years }).Mean,
		Average: average.Mean, AverageScatter: average.SD / average.Mean, StatedError: over(func(s seedsStudy) float64 { return s.baseline.StandardError }).Mean / average.Mean,
	}
	if row := slices.IndexFunc(studies[0].baseline.Losses, func(loss flood.PeriodLoss) bool { return loss.ReturnPeriod == 100 }); row >= 0 {
		hundred := over(func(s seedsStudy) float64 { return s.baseline.Losses[row].Loss })
		r.HundredScatter = hundred.SD / hundred.Mean
	}
	var buildings []float64
	for building := range studies[0].buildings {
		if loss := over(func(s seedsStudy) float64 { return s.buildings[building] }); loss.Mean > 0 {
			buildings = append(buildings, loss.SD/loss.Mean)
		}
	}
	if slices.Sort(buildings); len(buildings) > 0 {
		r.MedianBuilding, r.WorstBuilding = buildings[len(buildings)/2], buildings[len(buildings)-1]
	}
	var squares float64
	var cells []float64
	for cell := range studies[0].depths {
		if depth := over(func(s seedsStudy) float64 { return s.depths[cell] }); depth.Mean > 0 {
			squares, cells = squares+depth.SD*depth.SD, append(cells, depth.SD)
		}
	}
	if slices.Sort(cells); len(cells) > 0 {
		r.MapScatter, r.MedianCell = math.Sqrt(squares/float64(len(cells))), cells[len(cells)/2]
	}
	return r
}

// WritePrecision writes a row for each side.
func WritePrecision(w io.Writer, results []PrecisionResult) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tCPU-seconds\tyears\taverage\tstated error\tscatter of: average\t100-year loss\tmedian building\tworst building\t10-year map\tits median cell")
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.0f%%\t%.1f cm\t%.2f cm\n", r.Side, r.CPUSeconds, r.Years, r.Average,
			100*r.StatedError, 100*r.AverageScatter, 100*r.HundredScatter, 100*r.MedianBuilding, 100*r.WorstBuilding, 100*r.MapScatter, 100*r.MedianCell)
	}
	table.Flush()
}
