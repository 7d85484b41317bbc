package sim

import (
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// MapPeriods are the return periods of the maps of depth.
var MapPeriods = []float64{10, 25, 50, 100, 200, 500, 1000}

// A Reference is a flood of a maps job, in which every peak has one return period.
//
// In fast mode a flood depends on one number, so the references of the MapPeriods are the maps. In full mode
// they give the marks between which each cell's years are counted.
type Reference struct {
	Period float64
	Kind   ReferenceKind
}

// ReferenceKind says what a Reference takes for all but its peaks.
type ReferenceKind int

// The kinds. The last three are the worst that a year can draw: the longest flood, the least infiltration and the weakest levees.
// Roughness holds a river up but the sea back, so there is one for each end of its range.
const (
	Likeliest ReferenceKind = iota // with levees that hold
	Breached                       // the same with the weakest levees
	WorstRough
	WorstSmooth
	// WorstAlone is WorstRough with only the first reach failing, and each kind after it has the next. A breach
	// relieves the river, so land is often deepest when its own reach fails alone, or none does.
	WorstAlone
)

// referencePeriods are those of the references of the kind Likeliest in full mode.
var referencePeriods = []float64{1.01, lowestPeriod, 1.25, 1.5, 2, 3, 5, 10, 25, 50, 100, 200, 500, 1000, rarestReference}

const rarestReference = 10_000

// LikeliestPeriods returns those of a mode's first references, which are of the kind Likeliest.
func LikeliestPeriods(mode string) []float64 {
	if mode == Fast {
		return MapPeriods
	}
	return referencePeriods
}

// References returns the floods of a scenario's maps jobs.
func References(mode string, d *Draws) (references []Reference) {
	add := func(kind ReferenceKind, periods ...float64) {
		for _, period := range periods {
			references = append(references, Reference{period, kind})
		}
	}
	add(Likeliest, LikeliestPeriods(mode)...)
	if len(d.Reaches) > 0 {
		add(Breached, MapPeriods[1:]...)
	}
	if d.Any() {
		add(WorstRough, rarestReference)
	}
	if d.Roughness.Wide() || d.Shift.Wide() {
		add(WorstSmooth, rarestReference)
	}
	for reach := 0; len(d.Reaches) > 0 && reach <= len(d.Reaches); reach++ { // in the last, all hold
		add(WorstAlone+ReferenceKind(reach), rarestReference)
	}
	return references
}

// SolveReference floods the site.
func (h *Hazard) SolveReference(r Reference) Flood { return h.site.SolveEvent(h.EventOf(r)) }

// EventOf returns a reference's flood.
func (h *Hazard) EventOf(r Reference) Event {
	d := &h.site.Draws
	e := d.Likeliest(h.sizeOfPeriod(r.Period))
	for i, companion := range d.Companions {
		e.Companions[i] = companion.peak(chance.Normal(1 - 1/r.Period))
	}
	switch min(r.Kind, WorstAlone) {
	case WorstRough, WorstAlone:
		e.Roughness, e.Shift, e.Length, e.Infiltration = d.Roughness.Max, d.Shift.Max, d.Length.Max, d.Infiltration.Min
	case WorstSmooth:
		e.Roughness, e.Shift, e.Length, e.Infiltration = d.Roughness.Min, d.Shift.Min, d.Length.Max, d.Infiltration.Min
	}
	for reach, fragility := range d.Reaches {
		strength := fragility.Strength(0)
		if r.Kind == Likeliest || r.Kind >= WorstAlone && int(r.Kind-WorstAlone) != reach {
			strength = hydro.Wall
		}
		e.Strengths = append(e.Strengths, strength)
	}
	return e
}

// sizeOfPeriod returns the size that is passed once in so many years, with a scenario's factor.
func (h *Hazard) sizeOfPeriod(period float64) float64 {
	const halvings = 40
	peak, factor := h.fitted.Flow(period), h.peaks.Factor
	low, high := factor.Min, factor.Max
	for i := 0; i < halvings && low < high && peak > 0; i++ {
		if middle := (low + high) / 2; chanceOfPassing(h.fitted, factor, peak*middle) > 1/period {
			low = middle
		} else {
			high = middle
		}
	}
	return h.peaks.Gauge.Unit * peak * high
}

// chanceOfPassing returns that of a year's peak, times its draw of a factor, passing some peak.
func chanceOfPassing(fitted chance.Frequency, factor chance.Triangle, peak float64) (passed float64) {
	if factor.Min == factor.Max {
		return fitted.Exceedance(peak / factor.Mode)
	}
	const factors = 256
	for i := range factors {
		passed += fitted.Exceedance(peak/factor.Quantile((float64(i)+0.5)/factors)) / factors
	}
	return passed
}
