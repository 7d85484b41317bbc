package sim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// MapPeriods are the return periods of the maps of depth.
var MapPeriods = []float64{10, 25, 50, 100, 200, 500, 1000}

// A Reference is a flood of a maps job, in which every peak has one return period.
//
// In fast mode a flood depends on one number, so the references of the MapPeriods are the maps. In full mode
// they are the marks between which each cell's years are counted, and they show which years are harmless.
type Reference struct {
	Period float64
	Kind   ReferenceKind
}

// ReferenceKind says what a Reference takes for all but its peaks.
type ReferenceKind int

// The kinds. The last two are the worst that a year can draw: the longest flood, the least infiltration and the weakest levees.
// Roughness holds a river up but the sea back, so there is one for each end of its range.
const (
	Likeliest ReferenceKind = iota // with levees that hold
	Breached                       // the same with the weakest levees
	WorstRough
	WorstSmooth
)

// referencePeriods are those of the references of the kind Likeliest in full mode. Years are skipped below one of them.
var referencePeriods = [HarmlessBands]float64{1.01, 1.25, 1.5, 2, 3, 5, 10, 25, 50, 100, 200, 500, 1000, 10_000}

const (
	// HarmlessBands is the length of BandYearsOutput in full mode.
	HarmlessBands = 14
	// commonPeriods is how many of those reach up to the first map's.
	commonPeriods = 7
)

// References returns the floods of a scenario's maps job. Those of the kind Likeliest come first, by rising period.
func References(mode string, d *Draws) (references []Reference) {
	add := func(kind ReferenceKind, periods ...float64) {
		for _, period := range periods {
			references = append(references, Reference{period, kind})
		}
	}
	if mode == Fast {
		add(Likeliest, MapPeriods...)
		return references
	}
	add(Likeliest, referencePeriods[:]...)
	if len(d.Reaches) > 0 {
		add(Breached, MapPeriods[1:]...)
	}
	if d.Any() {
		add(WorstRough, referencePeriods[1:commonPeriods]...)
		add(WorstRough, referencePeriods[HarmlessBands-1])
	}
	if d.Roughness.Wide() || d.Shift.Wide() {
		add(WorstSmooth, referencePeriods[1:commonPeriods]...)
	}
	return references
}

// Harmless returns how many of the first references stand in for years that need not be solved, given which could do damage.
//
// Where years draw more than a peak, no flood is surely the worst, so the next rarer references must be harmless too.
// Nor is a reference then a map, so the years that make the maps are solved, harmless or not.
func Harmless(d *Draws, harmful []bool) int {
	count := HarmlessBands
	if d.Any() {
		count = commonPeriods
	}
	for i, r := range References(Full, d) {
		if harmful[i] {
			count = min(count, slices.Index(referencePeriods[:], r.Period))
		}
	}
	if d.Any() {
		count--
	}
	return max(count, 0)
}

// SolveReference floods the site.
func (h *Hazard) SolveReference(r Reference) Flood {
	d := &h.site.Draws
	e := d.Likeliest(h.sizeOfPeriod(r.Period))
	for i, companion := range d.Companions {
		e.Companions[i] = companion.peak(chance.Normal(1 - 1/r.Period))
	}
	switch r.Kind {
	case WorstRough:
		e.Roughness, e.Shift, e.Length, e.Infiltration = d.Roughness.Max, d.Shift.Max, d.Length.Max, d.Infiltration.Min
	case WorstSmooth:
		e.Roughness, e.Shift, e.Length, e.Infiltration = d.Roughness.Min, d.Shift.Min, d.Length.Max, d.Infiltration.Min
	}
	for _, fragility := range d.Reaches {
		if r.Kind != Likeliest {
			e.Strengths = append(e.Strengths, fragility.Strength(0))
		}
	}
	return h.site.SolveEvent(e)
}

// sizeOfPeriod returns the size that is passed once in so many years, with a scenario's factor.
func (h *Hazard) sizeOfPeriod(period float64) float64 {
	const factors, halvings = 32, 40
	peak, factor := h.fitted.Flow(period), h.peaks.Factor
	low, high := factor.Min, factor.Max
	for i := 0; i < halvings && low < high && peak > 0; i++ {
		middle, passed := (low+high)/2, 0.0
		for j := range factors {
			passed += h.fitted.Exceedance(peak*middle/factor.Quantile((float64(j)+0.5)/factors)) / factors
		}
		if passed > 1/period {
			low = middle
		} else {
			high = middle
		}
	}
	return h.peaks.Gauge.Unit * peak * high
}

// Harmful reports whether any draw of any building would lose something in the flood.
func (f Flood) Harmful(portfolio *damage.Portfolio) bool {
	for building, water := range f.Depths()[1:] {
		if portfolio.MayLose(building, water) {
			return true
		}
	}
	return false
}
