package sim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// MostPeaks is how many a year can draw: the river's flow, the sea's level and the storm's depth of rain.
// The first that it draws leads: that peak is the flood's size.
const MostPeaks = chance.MostPeaks

// Draws is all that a year's flood draws beside its leading peak.
type Draws struct {
	Lead       Gauge // only if there are Companions
	Companions []Companion

	Roughness    Spread // Manning's n; a grid of it is scaled by this over the likeliest
	Length       Spread // of the hydrographs, less 1, as a share of what is written
	Shift        Spread // seconds by which the surge comes later than is written
	Infiltration Spread // metres a second

	Reaches []Fragility // one for each of the river's breaches
}

// Companion is a level of the sea or a depth of rain that comes with the leading one, by a Gaussian copula.
type Companion struct {
	Gauge Gauge
	// Weights make its normal score of independent ones, of which the first is the leading
	// peak's. They are a row of the Cholesky factor of the correlations.
	Weights [MostPeaks]float64
}

// Spread is the range of a number: triangular, or else even. It may have no width.
type Spread struct {
	chance.Triangle
	Even bool
}

// Wide reports whether years differ in it.
func (s Spread) Wide() bool { return s.Min != s.Max }

// place returns how far along the range lies the value with probability u below it.
func (s Spread) place(u float64) float64 {
	if s.Even {
		return u
	}
	return (s.Quantile(u) - s.Min) / (s.Max - s.Min)
}

func (s Spread) at(place float64) float64 { return s.Min + place*(s.Max-s.Min) }

// Any reports whether two floods of one size can differ.
func (d *Draws) Any() bool {
	return len(d.Companions) > 0 || len(d.Reaches) > 0 || d.Roughness.Wide() || d.Length.Wide() || d.Shift.Wide() || d.Infiltration.Wide()
}

// Fragility is the chance that a reach of levee has failed, by the highest level of the water against it.
// It is linear between its points, zero below the first and level beyond the last.
type Fragility []FragilityPoint

// FragilityPoint is a level and a chance. Levels rise along a curve, and chances never fall.
type FragilityPoint struct{ Level, Chance float64 }

// Chance returns that of failing under a level.
func (f Fragility) Chance(level float64) float64 {
	next := slices.IndexFunc(f, func(p FragilityPoint) bool { return p.Level >= level })
	switch next {
	case 0:
		return 0
	case -1:
		return f[len(f)-1].Chance
	}
	from, to := f[next-1], f[next]
	return from.Chance + (to.Chance-from.Chance)*(level-from.Level)/(to.Level-from.Level)
}

// Strength returns the level at which the reach fails in a year that draws u. It is hydro.Wall if the reach holds.
func (f Fragility) Strength(u float64) float64 {
	next := slices.IndexFunc(f, func(p FragilityPoint) bool { return p.Chance > u })
	switch next {
	case 0:
		return f[0].Level
	case -1:
		return hydro.Wall
	}
	from, to := f[next-1], f[next]
	return from.Level + (to.Level-from.Level)*(u-from.Chance)/(to.Chance-from.Chance)
}

// The spreads of a draw.
const (
	ofRoughness = iota
	ofLength
	ofShift
	ofFactor // a scenario's, on the river's flow
	ofInfiltration
	spreads
)

// A draw places a flood among all that a scenario can have. Its point has a coordinate for each of MostPeaks,
// then for each spread, and then for each reach. Those that a scenario does not use go unused, so that all meet the same floods.
type draw struct {
	point  chance.Point
	weight float64
	scores [MostPeaks]float64 // normal, of the leading peak and then of each companion
	places [spreads]float64   // from 0 to 1, along each spread
}

// Hazard is all the floods that a scenario can have.
type Hazard struct {
	site    *Site
	peaks   *Peaks
	fitted  chance.Frequency
	copula  chance.Copula
	spreads [spreads]Spread
	room    hydro.Room
}

// NewHazard joins a scenario's inputs.
func NewHazard(site *Site, peaks *Peaks) *Hazard {
	d := &site.Draws
	return &Hazard{site, peaks, peaks.Gauge.Fitted(), d.Copula(), [...]Spread{d.Roughness, d.Length, d.Shift, {Triangle: peaks.Factor}, d.Infiltration}, hydro.Room{}}
}

// Copula returns that of the leading peak and its companions.
func (d *Draws) Copula() chance.Copula {
	weights := [][MostPeaks]float64{{1}}
	for _, companion := range d.Companions {
		weights = append(weights, companion.Weights)
	}
	return chance.NewCopula(weights...)
}

// draw returns a year's flood.
func (h *Hazard) draw(point chance.Point) draw {
	d := draw{point: point}
	d.scores, d.weight = h.copula.Draw(point)
	for i, spread := range h.spreads {
		if spread.Wide() {
			d.places[i] = spread.place(point.Uniform(MostPeaks + i))
		}
	}
	return d
}

// strength returns the uniform draw for a reach.
func (d *draw) strength(reach int) float64 { return d.point.Uniform(MostPeaks + spreads + reach) }

// rarestScore is that of about the 100,000,000-year peak. A fitted distribution means nothing beyond it.
const rarestScore = 5.6

// event returns the flood of a draw, in which the levees hold.
func (h *Hazard) event(d *draw) Event {
	value := func(spread int) float64 { return h.spreads[spread].at(d.places[spread]) }
	e := Event{
		Size:      h.peaks.Gauge.Unit * h.fitted.OfScore(min(d.scores[0], rarestScore)) * value(ofFactor),
		Roughness: value(ofRoughness), Length: value(ofLength), Shift: value(ofShift), Infiltration: value(ofInfiltration),
	}
	if f := h.peaks.Factor; f.Min < f.Max {
		e.MoreFixed = 3*value(ofFactor)/(f.Min+f.Mode+f.Max) - 1
	}
	for i, companion := range h.site.Draws.Companions {
		e.Companions[i] = companion.peak(min(d.scores[1+i], rarestScore))
	}
	return e
}

func (c *Companion) peak(score float64) float64 {
	return c.Gauge.Unit * c.Gauge.Fitted().OfScore(score)
}

// Likeliest returns the flood of a size with each spread at its likeliest, each
// companion at its median for that size, and levees that hold.
func (d *Draws) Likeliest(size float64) Event {
	e := Event{Size: size, Roughness: d.Roughness.Mode, Length: d.Length.Mode, Shift: d.Shift.Mode, Infiltration: d.Infiltration.Mode}
	for i, companion := range d.Companions {
		e.Companions[i] = companion.peak(companion.Weights[0] * d.Lead.Fitted().Score(size/d.Lead.Unit))
	}
	return e
}
