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
)

const (
	// maxLevelStep, in metres, is more than any surge, or any tide between two rows. A wider gap is a slip or a marker.
	maxLevelStep = 8
	// maxSeaRise, in metres, is far beyond any projection.
	maxSeaRise = 20
	// peakSlack, in metres, is the least that counts as a surge, or as a tide above a year's highest level.
	peakSlack = 0.15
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
	cells, err := f.cells(l.Frame, river.Terrain.Bed)
	if err != nil {
		return fmt.Errorf("sea: %w", err)
	}
	if f.Below != nil {
		cells = slices.DeleteFunc(cells, func(cell int) bool { return river.Terrain.Bed[cell] >= l.elevation.toSI(*f.Below) })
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
	case isNumber && !l.file.seaDrives():
		sea.Level = hydro.Series{{Base: l.elevation.toSI(value)}}
		return checkBounds(l.elevation.aboveDatum("sea.level", value))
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
	if storm[top]-tide[top] < peakSlack || storm[top] < slices.Max(tide) {
		return fmt.Errorf("sea.level has no surge to scale: at its highest it is less than %v m above sea.tide, or else above its first row. It must hold tide and surge together", peakSlack)
	}
	sea.Level, sea.Surge, l.SizeAsWritten = l.fixed(tide), l.fixed(storm), &storm[top]
	for i := range sea.Surge {
		sea.Surge[i].Base -= tide[i]
	}
	return nil
}

func (l *loader) levels(key, name string) ([]float64, error) {
	levels, err := l.column(key, name, waterLevel)
	if err == nil {
		err = l.checkDatum(l.series.Name(), crs.HeightsIn(fmt.Sprintf("the column %q", name), name))
	}
	for row := 1; err == nil && row < len(levels); row++ {
		if math.Abs(levels[row]-levels[row-1]) > maxLevelStep {
			err = l.series.Errorf(row, "%s jumps by more than %v m; if that marks a gap, delete the row", name, maxLevelStep)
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
		gauge.Record, err = l.readMaxima(f.Maxima)
	case f.Maxima == nil && !slices.Contains(given, nil):
		gauge.Frequency.Location, gauge.Frequency.Scale, gauge.Frequency.Shape = *f.Location, *f.Scale, *f.Shape
		err = checkBounds(bound{"sea.scale", *f.Scale, 1e-3, l.elevation.widened(10)}, bound{"sea.record_years", float64(cmp.Or(f.RecordYears, minPeaks)), minPeaks, maxRecordYears})
	default:
		err = errors.New("sea: give either maxima, or all of location, scale and shape with record_years")
	}
	if err != nil {
		return gauge, err
	}
	common := float64(gauge.Unit * gauge.Fitted().Flow(2))
	if highest := highestOf(l.baseline.Site.River.Sea.Level); highest > common+peakSlack {
		return gauge, fmt.Errorf("sea: the 2-year level is %.2f %[2]s, but the tide alone reaches %.2[3]f %[2]s; use an ordinary tide, and check that both have one datum and unit",
			common/l.elevation.SI, l.elevation.Name, highest/l.elevation.SI)
	}
	return gauge, nil
}

// readMaxima returns each year's highest level, sorted upward, in the terrain's unit of heights.
func (l *loader) readMaxima(f *maximaFile) ([]float64, error) {
	unit, err := lengthUnit("sea.maxima.unit", f.Unit)
	if err != nil {
		return nil, err
	}
	if f.Column == "" {
		return nil, errors.New("sea.maxima.column must name the column of levels")
	}
	t, err := l.folder.table("sea.maxima.file", f.File, f.Column)
	if err != nil {
		return nil, err
	}
	c := &columns{Table: t, err: cmp.Or(t.RefuseNonRecords(), l.checkColumnName(f.File, f.Column, "sea.maxima.unit", unit))}
	written := c.numbers(f.Column, unit.about(waterLevel.least), unit.about(waterLevel.most))
	levels := slices.Sorted(slices.Values(written))
	c.fail(checkAnnual(t))
	if len(levels) < minPeaks || len(levels) > maxRecordYears || levels[0] == levels[len(levels)-1] {
		c.fail(fmt.Errorf("%s has %d levels; a fit needs one for each of %d to %d years, not all equal", t.Name(), len(levels), minPeaks, maxRecordYears))
		return nil, c.err
	}
	median := levels[len(levels)/2]
	if row := slices.IndexFunc(written, func(level float64) bool { return unit.toSI(math.Abs(level-median)) > maxLevelStep }); row >= 0 {
		c.fail(t.Errorf(row, "%v is more than %v m from the median; if it marks a gap, delete the row", written[row], maxLevelStep))
	}
	// Highest levels crowd against the highest tide, so a low one stands out more than a high one.
	if quarter := levels[len(levels)*3/4] - levels[len(levels)/4]; levels[0] < median-float64(4*quarter)-peakSlack/unit.SI {
		c.fail(t.Errorf(slices.Index(written, levels[0]), "%v is too low for a year's highest level; if that year's record has gaps, delete the row", levels[0]))
	}
	return converted(levels, unit, l.elevation), c.err
}

// raiseSea lifts every level of the sea. A flood's size stays the level that it would have had.
func (l *loader) raiseSea(f scenarioFile, s *Scenario) error {
	if f.SeaRise == 0 {
		return nil
	}
	if l.file.Sea == nil {
		return errors.New("sea_rise needs a [sea]")
	}
	s.Site.River.Sea.Rise, s.Changes = l.elevation.toSI(f.SeaRise), append(s.Changes, fmt.Sprintf("the sea %v %s higher", f.SeaRise, l.elevation.Name))
	return checkBounds(bound{"sea_rise", f.SeaRise, -l.elevation.about(maxSeaRise), l.elevation.about(maxSeaRise)})
}
