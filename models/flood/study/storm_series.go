package study

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study/rawfile"
)

// leadingSeries chooses the storm with which the site is laid out and checked. It is the one whose sea starts
// lowest, so that only what lies under every storm's first level is taken to be sea.
func (l *loader) leadingSeries() error {
	f, c := l.file, l.baseline.Catalogue
	switch {
	case f.Hydraulics.Series != "":
		return errors.New("each storm of the catalogue has a series of its own, so delete hydraulics.series")
	case slices.ContainsFunc(f.inflows(), func(in inflowFile) bool { return in.Flow == nil }):
		return errors.New("a catalogue's storms are not scaled, so give each inflow the key flow, with a column of their series, in place of share and hydrograph")
	case !f.varies():
		return errors.New("nothing reads the storms' series; name one of their columns in an inflow's flow, sea.level or rain.rate")
	}
	var lowest *sim.Storm
	for _, storm := range c.Solved() {
		series, err := l.stormSeries(storm.seriesFile)
		if err != nil {
			return c.errorIn(storm, err)
		}
		if lowest == nil || series.Sea.At(0, 0) < lowest.Sea.At(0, 0) {
			lowest, f.Hydraulics.Series = series, storm.seriesFile
		}
		storm.Series = series
	}
	return nil
}

// stormSeries reads a file as if it were hydraulics.series.
func (l *loader) stormSeries(name string) (*sim.Storm, error) {
	if storm := l.storms[name]; storm != nil {
		return storm, nil
	}
	if l.file.Maps != nil {
		return nil, errors.New("it has a series, but the baseline's storms all have grids, so the study has no solver")
	}
	own := l.clone()
	own.file.Hydraulics.Series = name
	river, err := own.bareRiver()
	if missing, ok := errors.AsType[rawfile.MissingError](err); ok {
		return nil, fmt.Errorf("there is no file %s", missing.Path)
	} else if err != nil {
		return nil, err
	}
	l.datum, l.storms[name] = own.datum, sim.StormOf(river)
	return l.storms[name], nil
}

// bareRiver returns one with its series and its duration, and no ground.
func (l *loader) bareRiver() (*hydro.River, error) {
	river := new(hydro.River)
	if err := l.readSeries(); err != nil {
		return nil, err
	}
	for _, f := range l.file.inflows() {
		flow, err := l.inflowSeries(f)
		if err != nil {
			return nil, err
		}
		river.Inflows = append(river.Inflows, hydro.Inflow{Flow: flow})
	}
	if l.file.Sea != nil {
		if err := l.seaLevel(l.file.Sea, &river.Sea); err != nil {
			return nil, err
		}
	}
	if err := l.rain(river); err != nil {
		return nil, err
	}
	return river, l.duration(river)
}

// commonFlow returns about the peak of all inflows that the storms pass every second year.
func (c *Catalogue) commonFlow() (flow float64) {
	const everySecondYear = 0.693 // times a year
	peak := func(storm *Storm) (peak float64) {
		for _, series := range storm.Series.Flows {
			peak += highestOf(series)
		}
		return peak
	}
	storms, rate := c.Solved(), 0.0
	slices.SortStableFunc(storms, func(a, b *Storm) int { return cmp.Compare(peak(b), peak(a)) })
	for ; len(storms) > 0 && rate < everySecondYear; storms = storms[1:] {
		flow, rate = peak(storms[0]), rate+storms[0].Rate
	}
	return flow
}

// Series returns a storm's, with the scenario's factors on its flows and its rain.
func (s *Scenario) Series(storm *Storm) sim.Storm {
	scaled := *storm.Series
	scaled.Key, scaled.Flows, scaled.Rain = storm.Key, nil, timesFactor(scaled.Rain, cmp.Or(s.rainFactor, 1))
	for _, flow := range storm.Series.Flows {
		scaled.Flows = append(scaled.Flows, timesFactor(flow, cmp.Or(s.flowFactor, 1)))
	}
	return scaled
}

// InStorm returns the scenario with the series of one storm of its catalogue.
func (s Scenario) InStorm(id string) (*Scenario, error) {
	if s.Catalogue == nil {
		return nil, errors.New("the study has no [catalogue] of storms")
	}
	solved := s.Catalogue.Solved()
	at := slices.IndexFunc(solved, func(storm *Storm) bool { return storm.ID == id })
	if at < 0 {
		return nil, fmt.Errorf("%s has no storm %q with a series", s.Catalogue.File, id)
	}
	s.Site = s.Site.In(new(s.Series(solved[at])))
	return &s, nil
}
