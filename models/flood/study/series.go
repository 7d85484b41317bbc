package study

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	hour = 3600
	// MaxHours is the longest flood.
	MaxHours = 1000
	// maxRain, in metres a second, is above the most that has fallen in a minute.
	maxRain = 2.5 / hour
)

// A quantity is something that a column of the series may hold. A column's name ends in its unit.
type quantity struct {
	units       []Unit
	least, most float64
}

var (
	flowRate = quantity{flowUnits, 0, maxFlow}
	rainRate = quantity{[]Unit{{"mm_h", 0.001 / hour}, {"in_h", 0.0254 / hour}, {"mm_d", 0.001 / (24 * hour)}, {"in_d", 0.0254 / (24 * hour)}}, 0, maxRain}
	// No lake is higher. Within these limits, steps between rows tell markers from levels.
	waterLevel = quantity{lengthUnits, -500, 6500}
)

// readSeries reads the table of what changes during a flood, and its hours.
func (l *loader) readSeries() error {
	if l.file.Hydraulics.Series == "" {
		return nil
	}
	t, err := l.folder.table("hydraulics.series", l.file.Hydraulics.Series, "hours")
	if err != nil {
		return err
	}
	l.series = &columns{Table: t}
	l.hours = l.series.numbers("hours", 0, MaxHours)
	for row := 1; row < len(l.hours); row++ {
		if l.hours[row] <= l.hours[row-1] {
			l.series.fail(t.Errorf(row, "hours must rise from row to row"))
		}
	}
	if t.Len() < 2 {
		l.series.fail(fmt.Errorf("%s needs at least two rows", t.Name()))
	}
	if l.series.err == nil && l.hours[0] > 2*(l.hours[1]-l.hours[0]) {
		return t.Errorf(0, "hours starts at %v, so this row would hold for that long; count the hours from the flood's start", l.hours[0])
	}
	return l.series.err
}

// column returns a column of the series, in metres and seconds.
func (l *loader) column(key, name string, q quantity) ([]float64, error) {
	if l.series == nil {
		return nil, fmt.Errorf("%s names the column %q, but there is no hydraulics.series to find it in", key, name)
	}
	var endings []string
	for _, unit := range q.units {
		ending := "_" + endingOf(unit.Name)
		endings = append(endings, ending)
		if strings.HasSuffix(endingOf(name), ending) {
			values := l.series.numbers(name, q.least/unit.SI, q.most/unit.SI)
			for i, value := range values {
				values[i] = unit.toSI(value)
			}
			return values, l.series.err
		}
	}
	return nil, fmt.Errorf("%s is %q, but the column's name must end in its unit: %s", key, name, strings.Join(endings, ", "))
}

// fixed returns a series that is the same in every flood.
func (l *loader) fixed(values []float64) (series hydro.Series) {
	for row, value := range values {
		series = append(series, hydro.Point{Seconds: float64(l.hours[row] * hour), Base: value})
	}
	return series
}

// number returns a key's value, if it is a number.
func number(value any) (float64, bool) {
	if whole, ok := value.(int64); ok {
		return float64(whole), true
	}
	x, ok := value.(float64)
	return x, ok
}

// varies reports whether the study takes anything from its series.
func (f *File) varies() bool {
	seaVaries := false
	if f.Sea != nil {
		_, seaVaries = f.Sea.Level.(string)
	}
	return f.Rain != nil || seaVaries || slices.ContainsFunc(f.inflows(), func(in inflowFile) bool { return !in.ramps() })
}

func (l *loader) rain(river *hydro.River) error {
	if l.file.Rain == nil {
		return nil
	}
	if l.file.Rain.Rate == "" {
		return errors.New("rain.rate must name a column of hydraulics.series")
	}
	rates, err := l.column("rain.rate", l.file.Rain.Rate, rainRate)
	if err != nil {
		return err
	}
	river.Rain = l.fixed(rates)
	return nil
}
