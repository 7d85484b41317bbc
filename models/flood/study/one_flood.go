package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// LoadWater reads only what one flood needs: no seed, years or buildings, and the gauge only
// if there is one. It lets a dammed river pass, since a flood's map is how one finds the dam.
func LoadWater(path string) (*Study, error) {
	name, locate := Files(path)
	return loadSteps(name, locate, nil, func(l *loader) []func() error {
		f := l.file
		l.Name, l.Pool = f.Name, f.Pool
		if f.Maps != nil {
			return []func() error{func() error { return errors.New("a study of [maps] has no flood to solve") }}
		}
		gauge := l.flows
		if len(f.origins()) == 0 {
			gauge = func() error { l.Flow, _ = flowUnit(f.Flows.Unit); return nil } // a flood of fixed series needs no unit
		}
		return []func() error{l.terrain, l.river, gauge, l.draws, func() error { l.Scenarios = []Scenario{l.baseline}; return nil }}
	})
}

// Scaled reports whether anything in the study's floods follows their size.
func (s *Study) Scaled() bool { return scaled(&s.Scenarios[0].Site.River) }

func scaled(river *hydro.River) bool {
	follows := func(series hydro.Series) bool {
		return slices.ContainsFunc(series, func(p hydro.Point) bool { return p.PerSize != 0 })
	}
	return len(river.Sea.Surge) > 0 || follows(river.Rain) || slices.ContainsFunc(river.Inflows, func(in hydro.Inflow) bool { return follows(in.Flow) })
}

// Point is a place at which to read a flood.
type Point struct {
	Name     string
	Cell     int
	Observed float64 // a level in the study's unit of heights, or NaN

	at      walls.Point
	feature string // of the land, if a survey says
}

// ReadPoints reads a table of places. Their observed levels are in the named column,
// in the study's unit of heights, or else in any column observed_ft or observed_m.
func (s *Study) ReadPoints(path, observed string) ([]Point, error) {
	l := &loader{Study: s, file: new(File), folder: &folder{locate: func(name string) string { return name }}}
	l.baseline = s.Scenarios[0]
	points, _, err := l.readPointsOf("--points", path, observed, "observed")
	return points, err
}

// readPointsOf also returns the column that it read: the one that is named, or else any whose name is stem and a unit.
func (l *loader) readPointsOf(key, path, observed, stem string) ([]Point, string, error) {
	c, at, err := l.readPlaces(key, path)
	if err != nil {
		return nil, "", err
	}
	s, t, unit := l.Study, c.Table, l.Height
	if observed != "" && !t.Has(observed) {
		return nil, "", fmt.Errorf("%s has no column %q", path, observed)
	}
	if column, stated, found := lengthColumn(t, stem); observed == "" && found {
		observed, unit = column, stated
		c.checkUnitsAgree(stem, heightRounding)
	}
	names, levels := c.optionalTexts("name", "id"), slices.Repeat([]float64{math.NaN()}, t.Len())
	if observed != "" {
		c.fail(checkUnit(crs.HeightsIn(fmt.Sprintf("the column %q of %s", observed, path), observed), "its name to "+stem+"_ft or "+stem+"_m", unit))
		levels = converted(c.optional(observed, unit.about(waterLevel.least), unit.about(waterLevel.most)), unit, s.Height)
	}
	if c.err != nil {
		return nil, "", c.err
	}
	points, features := make([]Point, t.Len()), c.optionalTexts("feature")
	for i := range points {
		if points[i], err = l.pointAt(point{at.xs[i], at.ys[i]}); err != nil {
			return nil, "", t.Errorf(i, "%w", err)
		}
		points[i].Name, points[i].Observed, points[i].feature = cmp.Or(names[i], t.Place(i)), levels[i], features[i]
	}
	return points, observed, c.err
}

func (l *loader) pointAt(place point) (Point, error) {
	column, row, inside := l.Frame.Locate(place.x, place.y)
	p := Point{Cell: row*l.Frame.Columns + column, at: l.onGrid(place)}
	if !inside || l.baseline.Site.River.Terrain.Bed[p.Cell] >= hydro.Wall {
		return p, fmt.Errorf("the point has no terrain under it; the terrain covers %s", l.Frame.Extent())
	}
	return p, nil
}

// SizeOf returns a flood's size, given in the study's unit, in metres or cubic metres a second.
func (s *Study) SizeOf(size float64) (float64, error) {
	if s.Flow.SI == 0 {
		return 0, errors.New("set flows.unit, which is the unit of the flood's size")
	}
	limits := flowRate
	if s.Ladder.Gauge.Levels {
		limits = waterLevel
	}
	return s.Flow.toSI(size), checkBounds(bound{"the flood's size", size, s.Flow.about(limits.least), s.Flow.about(limits.most)})
}

// SizeOfPeriod is like SizeOf for the flood with a return period.
func (s *Study) SizeOfPeriod(years float64) (float64, error) {
	gauge := &s.Ladder.Gauge
	if gauge.Unit == 0 {
		return 0, errors.New("the study has no distribution of peaks, so a flood has no return period; give its size")
	}
	if err := checkBounds(bound{"the return period", years, 1.001, maxPeriod}); err != nil {
		return 0, err
	}
	return gauge.Unit * gauge.Fitted().Flow(years), nil
}

// Scale returns the flow that the scenario makes of one of the baseline's.
func (s *Scenario) Scale(size float64) (float64, error) {
	factor := s.Peaks.Factor
	if factor.Min != factor.Max {
		return 0, fmt.Errorf("scenario %q draws a flow_factor for each year, so it has no one flood of a size; give it one number to solve that", s.Name)
	}
	return size * cmp.Or(factor.Mode, 1), nil
}
