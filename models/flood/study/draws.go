package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// A hydrograph that is stretched further than this is another kind of flood.
	shortestHydrograph, longestHydrograph = 0.2, 5
	// maxCorrelation leaves each peak some freedom. Records of rivers, seas and storms seldom show over 0.7.
	maxCorrelation = 0.95
)

// Origin is where a flood's water comes from. A year may draw a peak for each. Of those that
// a study draws the first leads: its peak is the flood's size.
type Origin string

// The origins, in that order.
const (
	River Origin = "river"
	Sea   Origin = "sea"
	Rain  Origin = "rain"
)

// origins returns those whose peaks the file gives a distribution.
func (f *File) origins() (drawn []Origin) {
	for i, given := range []bool{f.hasRiverGauge(), f.seaDrives(), f.Rain.drawn()} {
		if given {
			drawn = append(drawn, []Origin{River, Sea, Rain}[i])
		}
	}
	return drawn
}

func (f *File) leads(origin Origin) bool { return slices.Index(f.origins(), origin) == 0 }

// secondDraw names something that makes two floods of one size differ, if anything does.
func (f *File) secondDraw() string {
	wide := func(value any) bool {
		written, _ := numbers(value)
		return len(written) > 1 && written[0] != written[len(written)-1]
	}
	switch {
	case len(f.origins()) > 1:
		return fmt.Sprintf("the %s as well as the %s", f.origins()[1], f.origins()[0])
	case len(f.Reaches) > 0:
		return "whether each [[reach]] fails"
	case wide(f.Hydraulics.ManningN):
		return "hydraulics.manning_n"
	case wide(f.Hydraulics.HydrographLength):
		return "hydraulics.hydrograph_length"
	case f.Sea != nil && wide(f.Sea.SurgeShiftHours):
		return "sea.surge_shift_hours"
	case f.Rain != nil && wide(f.Rain.Infiltration):
		return "rain.infiltration"
	}
	return ""
}

// mode returns the study's, which by default is fast unless that cannot serve.
func (f *File) mode() (string, error) {
	switch mode, second := strings.ToLower(f.Mode), f.secondDraw(); {
	case mode == sim.Full, mode == "" && second != "":
		return sim.Full, nil
	case mode != sim.Fast && mode != "":
		return "", fmt.Errorf(`mode is %q, but must be "fast" or "full"`, f.Mode)
	case second != "":
		return "", fmt.Errorf(`each year draws %s, so fast mode cannot interpolate its flood; set mode = "full", and some thousands of years or a precision`, second)
	}
	return sim.Fast, nil
}

// numbers returns a key's number or list of numbers.
func numbers(value any) (values []float64, ok bool) {
	list, isList := value.([]any)
	if !isList {
		list = []any{value}
	}
	for _, item := range list {
		x, isNumber := number(item)
		if !isNumber {
			return nil, false
		}
		values = append(values, x)
	}
	return values, true
}

// spread reads a key that is a number or [least, likeliest, most], and converts it.
func spread(key string, value any, least, most float64, convert func(float64) float64) (sim.Spread, error) {
	written, ok := numbers(value)
	if _, isList := value.([]any); ok && !isList {
		written = slices.Repeat(written, 3)
	}
	if len(written) != 3 {
		return sim.Spread{}, fmt.Errorf("%s must be a number, or three: [least, likeliest, most]", key)
	}
	for _, x := range written {
		if err := checkBounds(bound{key, x, least, most}); err != nil {
			return sim.Spread{}, err
		}
	}
	if !slices.IsSorted(written) {
		return sim.Spread{}, fmt.Errorf("%s is %v, but must be in order from the least to the most", key, value)
	}
	return sim.Spread{Triangle: chance.Triangle{Min: convert(written[0]), Mode: convert(written[1]), Max: convert(written[2])}}, nil
}

// manning reads the roughness, and returns the likeliest.
func (l *loader) manning() (n float64, err error) {
	draws, stated := &l.baseline.Site.Draws, l.file.Hydraulics.ManningN
	if stated == nil { // a grid may cover every cell
		stated = usualRoughness
	}
	draws.Roughness, err = spread("hydraulics.manning_n", stated, smoothest, roughest, func(n float64) float64 { return n })
	return draws.Roughness.Mode, err
}

// draws reads what else decides a year's flood, once the river and the leading peak are known.
func (l *loader) draws() error {
	l.Origins = l.file.origins()
	for _, step := range []func(*sim.Site) error{l.companions, l.hydrographLength, l.surgeShift, l.infiltration, l.reaches, l.culverts} {
		if err := step(&l.baseline.Site); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) hydrographLength(site *sim.Site) (err error) {
	const key = "hydraulics.hydrograph_length"
	written := l.file.Hydraulics.HydrographLength
	if written == nil {
		return nil
	}
	if !slices.ContainsFunc(l.file.inflows(), func(f inflowFile) bool { return f.Hydrograph != "" }) {
		return errors.New(key + " stretches hydrographs, and no inflow has one")
	}
	site.Draws.Length, err = spread(key, written, shortestHydrograph, longestHydrograph, func(factor float64) float64 { return factor - 1 })
	return err
}

// surgeShift takes two numbers as well as three, since a storm comes at any state of the tide equally often.
func (l *loader) surgeShift(site *sim.Site) (err error) {
	const key = "sea.surge_shift_hours"
	f := l.file.Sea
	if f == nil || f.SurgeShiftHours == nil {
		return nil
	}
	if f.Tide == "" {
		return errors.New(key + " moves the surge against the tide, so it needs sea.tide and the distribution of the sea's peaks")
	}
	written := f.SurgeShiftHours
	ends, _ := numbers(written)
	if len(ends) == 2 {
		written = []any{ends[0], (ends[0] + ends[1]) / 2, ends[1]}
	}
	shift, err := spread(key, written, -MaxHours, MaxHours, func(hours float64) float64 { return float64(hours * hour) })
	if err != nil {
		return err
	}
	shift.Even = len(ends) == 2
	site.Draws.Shift = shift
	surge, seconds := site.River.Sea.Surge, site.River.Seconds
	top := slices.MaxFunc(surge, func(a, b hydro.Point) int { return cmp.Compare(a.Base, b.Base) })
	first, last := -shift.Min, seconds-shift.Max // of what every year's flood has of it
	if top.Seconds < first || top.Seconds > last || max(surge.At(first, 0), surge.At(last, 0)) > top.Base/2 {
		return fmt.Errorf("%s moves the top half of the surge, which peaks at hour %.4g, past an end of the flood; give hydraulics.series more hours of tide there", key, top.Seconds/hour)
	}
	return nil
}

// correlationFile is those of the peaks' normal scores.
type correlationFile struct {
	RiverSea  *float64 `toml:"river_sea"`
	RiverRain *float64 `toml:"river_rain"`
	SeaRain   *float64 `toml:"sea_rain"`
}

// correlations returns one for each pair of the drawn peaks. None has a default: taking peaks
// that come together for independent ones can halve a loss.
func (f *File) correlations() (between [sim.MostPeaks][sim.MostPeaks]float64, err error) {
	drawn := f.origins()
	for _, pair := range []struct {
		first, second Origin
		value         *float64
	}{{River, Sea, f.Correlation.RiverSea}, {River, Rain, f.Correlation.RiverRain}, {Sea, Rain, f.Correlation.SeaRain}} {
		key, i, j := fmt.Sprintf("correlation.%s_%s", pair.first, pair.second), slices.Index(drawn, pair.first), slices.Index(drawn, pair.second)
		switch both := i >= 0 && j >= 0; {
		case both && pair.value == nil:
			return between, fmt.Errorf("each year draws both the %s and the %s, so give %s; 0 makes them independent", pair.first, pair.second, key)
		case !both && pair.value != nil:
			return between, fmt.Errorf("%s needs a distribution of peaks for both the %s and the %s", key, pair.first, pair.second)
		case both:
			between[j][i], err = *pair.value, errors.Join(err, checkBounds(bound{key, *pair.value, -maxCorrelation, maxCorrelation}))
		}
	}
	return between, err
}

// companions reads the peaks that come with the leading one.
func (l *loader) companions(site *sim.Site) error {
	between, err := l.file.correlations()
	if err != nil || len(l.Origins) < 2 {
		return err
	}
	site.Draws.Lead = l.Ladder.Gauge
	factor := [sim.MostPeaks][sim.MostPeaks]float64{{1}} // Cholesky's
	for i := 1; i < len(l.Origins); i++ {
		read := l.seaGauge
		if l.Origins[i] == Rain {
			read = l.rainGauge
		}
		gauge, err := read()
		if err == nil {
			err = checkBounds(bound{"the shape of the " + string(l.Origins[i]), gauge.Fitted().Shape, -maxSkew, maxSkew})
		}
		if err != nil {
			return err
		}
		free := 1.0
		for j := range i {
			factor[i][j] = (between[i][j] - float64(factor[i][0]*factor[j][0])) / factor[j][j]
			free -= float64(factor[i][j] * factor[i][j])
		}
		if free < (1-maxCorrelation*maxCorrelation)/2 {
			return errors.New("the three correlations cannot hold together: two peaks that each follow a third closely must follow each other too")
		}
		factor[i][i] = math.Sqrt(free)
		site.Draws.Companions = append(site.Draws.Companions, sim.Companion{Gauge: gauge, Weights: factor[i]})
	}
	return nil
}

// Gauges returns one for each of the study's Origins.
func (s *Study) Gauges() []sim.Gauge {
	gauges := []sim.Gauge{s.Ladder.Gauge}
	for _, companion := range s.Scenarios[0].Site.Draws.Companions {
		gauges = append(gauges, companion.Gauge)
	}
	return gauges
}

// SetCompanion gives one flood a peak, in the study's unit, for the sea or the rain that comes with its leading one.
func (s *Study) SetCompanion(e *sim.Event, scenario *Scenario, origin Origin, peak float64) error {
	at := slices.Index(s.Origins, origin)
	if at < 1 {
		return fmt.Errorf("the study does not draw the %s beside another peak", origin)
	}
	unit, limits := scenario.Site.Draws.Companions[at-1].Gauge.Unit, map[Origin]quantity{Sea: waterLevel, Rain: rainDepth}[origin]
	e.Companions[at-1] = peak * unit
	return checkBounds(bound{"the peak", peak, limits.least / unit, limits.most / unit})
}
