package study

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// The most rain that a storm has brought is 4.9 m, in four days.
var rainDepth = quantity{[]Unit{millimetre, inch}, 0, 5}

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

func (f *rainFile) unit() (Unit, error) {
	for _, unit := range rainDepth.units {
		if strings.EqualFold(f.Unit, unit.Name) {
			return unit, nil
		}
	}
	return Unit{}, fmt.Errorf(`rain.unit is %q, but must be "mm" or "in"`, f.Unit)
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
	most := unit.about(rainDepth.most)
	return gauge, checkBounds(
		bound{"rain.location", *f.Location, 0.001, most},
		bound{"rain.scale", *f.Scale, 0.001, most},
		bound{"rain.shape", *f.Shape, -1, 1},
		bound{"rain.record_years", float64(cmp.Or(f.RecordYears, minPeaks)), minPeaks, maxRecordYears},
		bound{"the 1,000-year rain", gauge.Frequency.Flow(1000), 0, most},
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
	return l.ladder("rain", gauge, f.peaksFile, rainDepth)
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
	site.Draws.Infiltration, err = spread("rain.infiltration", f.Infiltration, 0, unit.about(maxInfiltration), func(rate float64) float64 { return unit.toSI(rate) / hour })
	return err
}
