package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study/maxima"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	// maxSeaRise, in metres, is far beyond any projection.
	maxSeaRise = 20
)

// seaDrives reports whether a year draws a sea level, and not a river's flow.
func (f *File) seaDrives() bool {
	return f.Sea != nil && (f.Sea.Maxima != nil || f.Sea.Location != nil || f.Sea.Scale != nil || f.Sea.Shape != nil)
}

// sea finds the cells that follow the sea, and its level.
func (l *loader) sea(river *hydro.River) error {
	f := l.file.Sea
	if f == nil {
		return nil
	}
	cells, err := f.Cells(l.Frame, river.Terrain.Bed)
	if err != nil {
		return fmt.Errorf("sea: %w", err)
	}
	if f.Below != nil {
		cells = slices.DeleteFunc(cells, func(cell int) bool { return river.Terrain.Bed[cell] >= l.elevation.ToSI(*f.Below) })
	}
	river.Sea = hydro.Sea{Cells: cells, Rise: river.Sea.Rise}
	if err := l.seaLevel(f, &river.Sea); err != nil {
		return err
	}
	highest := highestOf(l.levelsAsWritten(&river.Sea))
	if !slices.ContainsFunc(cells, func(cell int) bool { return river.Terrain.Bed[cell] < highest }) {
		return fmt.Errorf("sea: no cell of that stretch lies below sea.below and the highest level, %.4g %s; check the stretch, and that the levels have the terrain's datum",
			highest/l.elevation.SI, l.elevation.Name)
	}
	return cmp.Or(l.cutOff(river), l.checkShore(river))
}

func (s *Study) levelsAsWritten(sea *hydro.Sea) hydro.Series {
	return sea.Levels(*cmp.Or(s.SizeAsWritten, new(0.0)))
}

// FirstSeaLevel returns the level before a storm begins.
func (s *Study) FirstSeaLevel(sea *hydro.Sea) float64 { return s.levelsAsWritten(sea)[0].Base }

func highestOf(fixed hydro.Series) float64 {
	highest := math.Inf(-1)
	for _, p := range fixed {
		highest = max(highest, p.Base)
	}
	return highest
}

// seaLevel gives the sea its level, or its tide and surge.
func (l *loader) seaLevel(f *seaFile, sea *hydro.Sea) error {
	name, isColumn := f.Level.(string)
	switch value, isNumber := number(f.Level); {
	case f.Tide != "" && !l.file.seaDrives():
		return errors.New("sea.tide is for scaling a storm to each year's peak; give sea.maxima too, or leave it out")
	case isNumber && !l.file.seaDrives():
		sea.Level = hydro.Series{{Base: l.elevation.ToSI(value)}}
		return l.elevation.AboveDatum("sea.level", value)
	case !isColumn:
		return errors.New("sea.level must name the column of hydraulics.series that holds a storm's water levels; only under a river's floods may it be a number")
	}
	storm, err := l.levels("sea.level", name)
	if err != nil {
		return err
	}
	if !l.file.seaDrives() {
		sea.Level = l.fixed(storm)
		return nil
	}
	tide := slices.Repeat(storm[:1], len(storm))
	if f.Tide != "" {
		if tide, err = l.levels("sea.tide", f.Tide); err != nil {
			return err
		}
	}
	top := slices.Index(storm, slices.Max(storm))
	if storm[top]-tide[top] < maxima.PeakSlack || storm[top] < slices.Max(tide) {
		return fmt.Errorf("sea.level has no surge to scale: at its highest it is less than %v m above sea.tide, or else above its first row. It must hold tide and surge together", maxima.PeakSlack)
	}
	sea.Level, sea.Surge, l.SizeAsWritten = l.fixed(tide), l.fixed(storm), &storm[top]
	for i := range sea.Surge {
		sea.Surge[i].Base -= tide[i]
	}
	return nil
}

func (l *loader) levels(key, name string) ([]float64, error) {
	levels, err := l.column(key, name, units.WaterLevel)
	if err == nil {
		err = l.datum.Check(l.series.Name(), crs.HeightsIn(fmt.Sprintf("the column %q", name), name))
	}
	for row := 1; err == nil && row < len(levels); row++ {
		if math.Abs(levels[row]-levels[row-1]) > maxima.MaxLevelStep {
			err = l.series.Errorf(row, "%s jumps by more than %v m; if that marks a gap, delete the row", name, maxima.MaxLevelStep)
		}
	}
	return levels, err
}

// seaGauge returns the distribution of the year's highest sea level.
func (l *loader) seaGauge() (gauge sim.Gauge, err error) {
	f := l.file.Sea
	gauge = sim.Gauge{Frequency: chance.Frequency{Family: chance.GEV}, Unit: l.elevation.SI, Levels: true, Years: f.RecordYears}
	if family := l.file.Flows.Distribution; l.file.leads(Sea) && family != "" && !strings.EqualFold(family, "gev") {
		return gauge, fmt.Errorf("flows.distribution is %q, but the sea's levels follow a GEV; delete the key", family)
	}
	given := []*float64{f.Location, f.Scale, f.Shape}
	switch {
	case f.Maxima != nil && slices.Equal(given, make([]*float64, len(given))) && f.RecordYears == 0:
		gauge.Record, err = maxima.ReadSea(l.folder, f.Maxima, l.elevation, &l.datum)
	case f.Maxima == nil && !slices.Contains(given, nil):
		gauge.Frequency.Location, gauge.Frequency.Scale, gauge.Frequency.Shape = *f.Location, *f.Scale, *f.Shape
		err = cmp.Or(units.Within("sea.scale", *f.Scale, 1e-3, l.elevation.Widened(10)), units.Within("sea.record_years", float64(cmp.Or(f.RecordYears, maxima.MinYears)), maxima.MinYears, maxima.MaxYears))
	default:
		err = errors.New("sea: give either maxima, or all of location, scale and shape with record_years")
	}
	if err != nil {
		return gauge, err
	}
	common := float64(gauge.Unit * gauge.Fitted().Flow(2))
	if highest := highestOf(l.baseline.Site.River.Sea.Level); highest > common+maxima.PeakSlack {
		return gauge, fmt.Errorf("sea: the 2-year level is %.2f %[2]s, but the tide alone reaches %.2[3]f %[2]s; use an ordinary tide, and check that both have one datum and unit",
			common/l.elevation.SI, l.elevation.Name, highest/l.elevation.SI)
	}
	return gauge, nil
}

// raiseSea lifts every level of the sea. A flood's size stays the level that it would have had.
func (l *loader) raiseSea(f scenarioFile, s *Scenario) error {
	if f.SeaRise == 0 {
		return nil
	}
	if l.file.Sea == nil {
		return errors.New("sea_rise needs a [sea]")
	}
	s.Site.River.Sea.Rise, s.Changes = l.elevation.ToSI(f.SeaRise), append(s.Changes, fmt.Sprintf("the sea %v %s higher", f.SeaRise, l.elevation.Name))
	return units.Within("sea_rise", f.SeaRise, -l.elevation.About(maxSeaRise), l.elevation.About(maxSeaRise))
}
