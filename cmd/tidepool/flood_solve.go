package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

type floodSolve struct {
	size, period                    float64
	scenario, points, observed, dir string
	sea, rain                       float64
	breaches                        []string
}

func newFloodSolveCommand() *cobra.Command {
	var o floodSolve
	cmd := command("solve STUDY.toml", "Solve one flood on this machine, to compare it with what was observed",
		"tidepool flood solve muncie/study.toml --period 100\ntidepool flood solve muncie/study.toml --size 15000 --points marks.csv", o.run)
	flags := cmd.Flags()
	flags.Float64Var(&o.size, "size", 0, "the peak flow or sea level, in the study's unit (default: the series as written)")
	flags.Float64Var(&o.period, "period", 0, "or its return period, in years")
	flags.Float64Var(&o.sea, "sea", 0, "the sea's peak `level`, where it comes with a river's (default: the median for that size)")
	flags.Float64Var(&o.rain, "rain", 0, "the storm's `depth` in rain.unit, likewise")
	flags.StringArrayVar(&o.breaches, "breach", nil, "a `reach` that fails, at the level where its fragility starts (default: all hold)")
	flags.StringVar(&o.scenario, "scenario", study.Baseline, "the scenario whose terrain, sea and flow_factor to use")
	flags.StringVar(&o.points, "points", "", "a table of places at which to read the level")
	flags.StringVar(&o.observed, "observed", "", "its column of observed levels (default: observed_ft or observed_m)")
	flags.StringVarP(&o.dir, "output", "o", "", "the folder for the grids (default: STUDY-flood)")
	cmd.MarkFlagsMutuallyExclusive("size", "period")
	return cmd
}

func (o *floodSolve) run(cmd *cobra.Command, args []string) error {
	path := args[0]
	s, scenario, err := o.load(path)
	if err != nil {
		return err
	}
	size, err := o.sizeOf(cmd, s)
	if err != nil {
		return err
	}
	event, err := o.eventOf(cmd, s, scenario, size)
	if err == nil {
		event.Size, err = scenario.Scale(size) // and not the sea or the rain that come with it
	}
	if err != nil {
		return err
	}
	var points []study.Point
	if o.points != "" || o.observed != "" {
		if points, err = s.ReadPoints(o.points, o.observed); err != nil {
			return err
		}
	}
	dir := syspath.Clean(cmp.Or(o.dir, strings.TrimSuffix(path, filepath.Ext(path))+"-flood"))
	files := floodFiles{Depths: filepath.Join(dir, "depth.tif"), Levels: filepath.Join(dir, "level.tif"), Speeds: filepath.Join(dir, "speed.tif")}
	history, read := filepath.Join(dir, "history.csv"), append(slices.Clip(s.Sources), study.Source{Name: "--points", Path: o.points})
	for _, result := range []string{files.Depths, files.Levels, files.Speeds, history} {
		if err := study.CheckNotReplaced(read, result); err != nil {
			return err
		}
	}
	release, err := holdResults(dir)
	if err != nil {
		return err
	}
	defer release()
	one, err := flood.Solve(cmd.Context(), s, scenario, event, points, dir, flood.Local{})
	if err != nil {
		return err
	}
	err = errors.Join(writeGrid(files.Depths, s, one.Depths), writeGrid(files.Levels, s, one.Levels), writeGrid(files.Speeds, s, one.Speeds))
	if len(points)+len(one.Breaches)+len(one.Culverts) > 0 {
		files.History = history
		err = errors.Join(err, writeHistory(files.History, s, one))
	}
	if err != nil {
		return err
	}
	return cli.Print(cmd, struct {
		*flood.OneFlood
		floodFiles
	}{one, files}, func(w io.Writer) {
		writeOneFlood(w, s, one)
		writeField(w, "depths", files.Depths)
		writeField(w, "levels", files.Levels)
		writeField(w, "speeds", files.Speeds)
		writeField(w, "through time", files.History)
	})
}

type floodFiles struct {
	Depths  string `json:"depth_grid"`
	Levels  string `json:"level_grid"`
	Speeds  string `json:"speed_grid"`
	History string `json:"history,omitempty"`
}

// eventOf returns the likeliest flood of a size, but for what the flags say.
func (o *floodSolve) eventOf(cmd *cobra.Command, s *study.Study, scenario *study.Scenario, size float64) (sim.Event, error) {
	event := scenario.Site.Draws.Likeliest(size)
	for origin, peak := range map[study.Origin]float64{study.Sea: o.sea, study.Rain: o.rain} {
		if !cmd.Flags().Changed(string(origin)) {
			continue
		}
		if err := s.SetCompanion(&event, scenario, origin, peak); err != nil {
			return event, fmt.Errorf("--%s: %w", origin, err)
		}
	}
	return event, s.Breach(&event, scenario, o.breaches)
}

// writeHistory writes the levels at the points, and the flows through the breaches and culverts.
func writeHistory(path string, s *study.Study, one *flood.OneFlood) error {
	rows := [][]string{{"hours"}}
	for _, point := range one.Points {
		rows[0] = append(rows[0], client.TextCell(point.Name+"_"+s.Height.Name))
	}
	for _, passage := range slices.Concat(one.Breaches, one.Culverts) {
		rows[0] = append(rows[0], client.TextCell(passage.Name+"_m3s"))
	}
	for _, values := range one.History {
		var row []string
		for _, value := range values {
			row = append(row, strconv.FormatFloat(value, 'f', 4, 64))
		}
		rows = append(rows, row)
	}
	return report.WriteFile(path, func(w io.Writer) error { return csv.NewWriter(w).WriteAll(rows) })
}

func (o *floodSolve) load(path string) (s *study.Study, scenario *study.Scenario, err error) {
	if o.scenario == study.Baseline {
		s, err = study.LoadWater(path)
	} else {
		s, err = study.Load(path, nil)
	}
	if err != nil {
		return nil, nil, err
	}
	found := slices.IndexFunc(s.Scenarios, func(s study.Scenario) bool { return s.Name == o.scenario && s.Maps == nil })
	if found < 0 {
		return nil, nil, fmt.Errorf("%s has no scenario %q with a flood to solve", path, o.scenario)
	}
	return s, &s.Scenarios[found], nil
}

// sizeOf returns the flood's size in metres, or in cubic metres a second.
func (o *floodSolve) sizeOf(cmd *cobra.Command, s *study.Study) (float64, error) {
	bySize, byPeriod := cmd.Flags().Changed("size"), cmd.Flags().Changed("period")
	switch {
	case !s.Scaled() && (bySize || byPeriod):
		return 0, errors.New("nothing in this study follows a flood's size, so leave out --size and --period")
	case !s.Scaled():
		return 0, nil
	case bySize:
		return s.SizeOf(o.size)
	case byPeriod:
		return s.SizeOfPeriod(o.period)
	case s.SizeAsWritten == nil || len(s.Origins) > 1:
		return 0, errors.New("give the flood's --size or --period")
	}
	return *s.SizeAsWritten, nil
}

func writeGrid(path string, s *study.Study, values grid.Field) error {
	return report.WriteFile(path, func(w io.Writer) error { return values.WriteTIFF(w, s.System) })
}

func writeOneFlood(w io.Writer, s *study.Study, one *flood.OneFlood) {
	if s.Scaled() {
		writeField(w, "size", fmt.Sprintf("%.6g %s", one.Size, s.Flow.Name))
	}
	state := "settled"
	if !one.Settled {
		state = fmt.Sprintf("NOT SETTLED, still filling by %.1f%%, and rising by up to %.1f cm an hour", 100*one.Filling, 100*one.Rising)
	}
	if !one.Settled && one.Opening > one.Rising {
		state = "NOT SETTLED, since a breach is still opening"
	}
	writeField(w, "after", fmt.Sprintf("%.3g hours: %s", one.Hours, state))
	writeField(w, "water", fmt.Sprintf("%s m³ entered, %s left and %s stayed; %.2g parts in a million are not accounted for",
		count(int(one.Entered)), count(int(one.Exited)), count(int(one.Stored)), 1e6*one.BalanceError))
	if one.Subgrid.Size > 1 {
		writeField(w, "sub-grid", report.DescribeSubgrid(one.Subgrid))
	}
	writeField(w, "flooded land", fmt.Sprintf("%.4g km² above the datum lie under more than 0.1 m", one.LandArea))
	for _, p := range slices.Concat(one.Breaches, one.Culverts) {
		text := fmt.Sprintf("%s m³ went through, at up to %.4g m³/s", count(int(math.Abs(p.Volume))), p.PeakFlow)
		if p.FailedAt != nil {
			text = fmt.Sprintf("failed after %.3g hours; %s", *p.FailedAt, text)
		} else if p.Load != nil {
			text = fmt.Sprintf("held under %.2f %s, at which it fails with a chance of %.3g%%", *p.Load, s.Height.Name, 100**p.Chance)
		}
		writeField(w, cli.Line(p.Name), text)
	}
	if len(one.Points) > 0 {
		table := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
		fmt.Fprintf(table, "\npoint\tlevel, %[1]s\tdepth\tobserved\tdifference\t\n", s.Height.Name)
		for _, p := range one.Points {
			observed := "\t"
			if p.Observed != nil {
				observed = fmt.Sprintf("%.3f\t%+.3f", *p.Observed, p.Miss())
			}
			fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%s\t\n", cli.Line(p.Name), p.Level, p.Depth, observed)
		}
		table.Flush()
		fmt.Fprintln(w)
	}
	if m := one.Misfit; m != nil {
		writeField(w, "misfit", fmt.Sprintf("RMSE %.3f %s and bias %+.3f, over %d points", m.RMSE, s.Height.Name, m.Bias, m.Points))
	}
}
