package study

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study/maxima"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// maxInfiltration, in metres an hour, is more than sand takes.
const maxInfiltration = 0.5

type rainFile struct {
	Rate         string `toml:"rate"`
	Unit         string `toml:"unit"`
	Infiltration any    `toml:"infiltration"`
	peaksFile
}

// drawn reports whether each year draws its storm's depth.
func (f *rainFile) drawn() bool { return f != nil && f.peaksFile != peaksFile{} }

func (f *rainFile) unit() (units.Unit, error) {
	for _, unit := range units.RainDepth.Units {
		if strings.EqualFold(f.Unit, unit.Name) {
			return unit, nil
		}
	}
	return units.Unit{}, fmt.Errorf(`rain.unit is %q, but must be "mm" or "in"`, f.Unit)
}

// scaleRain makes the rain's series a shape, whose total depth is a flood's size.
func (l *loader) scaleRain(river *hydro.River) error {
	if !l.file.Rain.drawn() {
		return nil
	}
	first, last := river.Rain[0], river.Rain[len(river.Rain)-1] // which hold before and after the series
	total := float64(first.Base*first.Seconds) + float64(last.Base*(river.Seconds-last.Seconds))
	for i, p := range river.Rain[1:] {
		total += float64((river.Rain[i].Base + p.Base) / 2 * (p.Seconds - river.Rain[i].Seconds))
	}
	if total == 0 {
		return fmt.Errorf("the rain in %s is all zero, so it gives a storm no shape", l.file.Rain.Rate)
	}
	for i, p := range river.Rain {
		river.Rain[i].Base, river.Rain[i].PerSize = 0, p.Base/total
	}
	if l.file.leads(Rain) {
		l.SizeAsWritten = &total
	}
	return nil
}

// rainGauge returns the distribution of the depth of the year's greatest storm.
func (l *loader) rainGauge() (sim.Gauge, error) {
	f := l.file.Rain
	unit, err := f.unit()
	if err != nil {
		return sim.Gauge{}, err
	}
	if f.Location == nil || f.Scale == nil || f.Shape == nil {
		return sim.Gauge{}, errors.New("rain: the distribution of a storm's depth needs all of location, scale and shape")
	}
	gauge := sim.Gauge{Frequency: chance.Frequency{Family: chance.GEV, Location: *f.Location, Scale: *f.Scale, Shape: *f.Shape}, Unit: unit.SI, Years: f.RecordYears}
	most := unit.About(units.RainDepth.Most)
	return gauge, cmp.Or(
		units.Within("rain.location", *f.Location, 0.001, most),
		units.Within("rain.scale", *f.Scale, 0.001, most),
		units.Within("rain.shape", *f.Shape, -1, 1),
		units.Within("rain.record_years", float64(cmp.Or(f.RecordYears, maxima.MinYears)), maxima.MinYears, maxima.MaxYears),
		units.Within("the 1,000-year rain", gauge.Frequency.Flow(1000), 0, most),
	)
}

// rainLadder is [loader.flows] for a study whose leading peak is the storm's depth.
func (l *loader) rainLadder() error {
	gauge, err := l.rainGauge()
	if err != nil {
		return err
	}
	f := l.file.Rain
	l.Flow, _ = f.unit()
	f.Sizes = cmp.Or(f.Sizes, usualSizes)
	return l.ladder("rain", gauge, f.peaksFile, units.RainDepth)
}

func (l *loader) infiltration(site *sim.Site) error {
	f := l.file.Rain
	if f == nil || f.Infiltration == nil && f.Unit == "" {
		return nil
	}
	unit, err := f.unit()
	if err != nil || f.Infiltration == nil {
		return err
	}
	site.Draws.Infiltration, err = spread("rain.infiltration", f.Infiltration, 0, unit.About(maxInfiltration), func(rate float64) float64 { return unit.ToSI(rate) / units.Hour })
	return err
}

// scaleRainfall multiplies a scenario's rain, before the ground takes any in. A flood's size stays the depth that it would have had.
func (l *loader) scaleRainfall(f scenarioFile, s *Scenario) error {
	if f.RainFactor == nil {
		return nil
	}
	if l.file.Rain == nil {
		return errors.New("rain_factor needs a [rain]")
	}
	s.Site.River.Rain, s.Changes = timesFactor(s.Site.River.Rain, *f.RainFactor), append(s.Changes, fmt.Sprintf("rain × %v", *f.RainFactor))
	return units.Within("rain_factor", *f.RainFactor, 0.01, 10)
}

func timesFactor(series hydro.Series, factor float64) (scaled hydro.Series) {
	for _, p := range series {
		scaled = append(scaled, hydro.Point{Seconds: p.Seconds, Base: factor * p.Base, PerSize: factor * p.PerSize})
	}
	return scaled
}
