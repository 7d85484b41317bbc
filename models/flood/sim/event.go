package sim

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Event is all that decides one flood of a site. The fields of [Draws] give the units.
type Event struct {
	Size                                   float64
	Companions                             [MostPeaks - 1]float64 // their peaks
	Roughness, Length, Shift, Infiltration float64
	// MoreFixed is the share that a year's flow factor adds to the site's fixed inflows, which have the mean factor.
	MoreFixed float64
	// Strengths is the level at which a reach fails, or hydro.Wall. Without any, all hold.
	Strengths []float64
}

// SolveEvent floods the site.
func (s *Site) SolveEvent(e Event) Flood {
	return s.withAnyStrengths(e, nil, new(hydro.Room))(e.Strengths)
}

// withAnyStrengths returns a function that floods the site with an event, given strengths of at least the weakest.
// Its floods share the hours before they part, and each spoils the one before.
func (s *Site) withAnyStrengths(e Event, weakest []float64, room *hydro.Room) func(strengths []float64) Flood {
	river := s.river(e)
	variants := river.Variants(e.Size, weakest, room)
	return func(strengths []float64) Flood {
		if !s.Runoff || len(river.Inflows)+len(river.Sea.Cells) == 0 {
			return Flood{variants.Flood(strengths, true), s, e.Size, nil}
		}
		// No depth can tell the thin water of a river or the sea from runoff, so the flood is solved without its rain too.
		flood := variants.Flood(strengths, false)
		withoutRain := wetCells(flood, &river)
		if slices.ContainsFunc(river.Rain, func(p hydro.Point) bool { return p.Base > 0 }) { // or else the ground takes it all in
			flood = variants.Flood(strengths, true)
		}
		return Flood{flood, s, e.Size, withoutRain}
	}
}

func wetCells(flood *hydro.Flood, river *hydro.River) []bool {
	wet := make([]bool, len(river.Terrain.Bed))
	for cell, depth := range flood.Wet {
		wet[cell] = depth > damage.WetDepth
	}
	return wet
}

// river returns the site's river in an event. Only its inflows still follow the flood's size.
func (s *Site) river(e Event) hydro.River {
	r := s.River
	r.Breaches = slices.Clone(r.Breaches)
	r.ScaleFixedFlows(1 + e.MoreFixed)
	for i, strength := range e.Strengths {
		r.Breaches[i].Strength = strength
	}
	if s.Draws.Roughness.Wide() {
		r.Settings = roughened(r.Settings, e.Roughness/s.Draws.Roughness.Mode)
	}
	sea, rain := e.Size, e.Size
	for i, companion := range s.Draws.Companions {
		if companion.Gauge.Levels {
			sea = e.Companions[i]
		} else {
			rain = e.Companions[i]
		}
	}
	r.Sea.Surge = retimed(r.Sea.Surge, func(seconds float64) float64 { return seconds + e.Shift })
	r.Sea.Level, r.Sea.Surge, r.Sea.Rise = r.Sea.Levels(sea), nil, 0
	r.Rain = runoff(sized(r.Rain, max(rain, 0)), e.Infiltration)
	if e.Length != 0 {
		lengthen(&r, 1+e.Length)
	}
	return r
}

func roughened(settings hydro.Settings, factor float64) hydro.Settings {
	settings.Manning, settings.Roughness = factor*settings.Manning, slices.Clone(settings.Roughness)
	for cell := range settings.Roughness {
		settings.Roughness[cell] *= factor
	}
	return settings
}

// sized returns a series that is in every flood what it would be in one of a size.
func sized(series hydro.Series, size float64) (fixed hydro.Series) {
	for _, p := range series {
		fixed = append(fixed, hydro.Point{Seconds: p.Seconds, Base: p.Base + p.PerSize*size})
	}
	return fixed
}

// runoff returns the part of a fixed rain that falls faster than the ground takes it in.
func runoff(rain hydro.Series, infiltration float64) (excess hydro.Series) {
	for i, p := range rain {
		last := rain[max(i-1, 0)]
		if before, now := last.Base-infiltration, p.Base-infiltration; before*now < 0 {
			excess = append(excess, hydro.Point{Seconds: last.Seconds + (p.Seconds-last.Seconds)*before/(before-now)})
		}
		excess = append(excess, hydro.Point{Seconds: p.Seconds, Base: max(p.Base-infiltration, 0)})
	}
	return excess
}

func retimed(series hydro.Series, when func(seconds float64) float64) hydro.Series {
	series = slices.Clone(series)
	for i := range series {
		series[i].Seconds = when(series[i].Seconds)
	}
	return series
}

// lengthen stretches each hydrograph about its peak, so that it meets the sea and the rain when it did.
// The flood starts as much earlier, and ends as much later, as that takes. No rain falls in the added time.
func lengthen(r *hydro.River, factor float64) {
	var earlier, later float64
	for i, inflow := range r.Inflows {
		peak := slices.MaxFunc(inflow.Flow, func(a, b hydro.Point) int { return cmp.Compare(a.PerSize, b.PerSize) })
		if peak.PerSize > 0 {
			r.Inflows[i].Flow = retimed(inflow.Flow, func(seconds float64) float64 { return peak.Seconds + factor*(seconds-peak.Seconds) })
			earlier, later = max(earlier, (factor-1)*peak.Seconds), max(later, (factor-1)*(r.Seconds-peak.Seconds))
		}
	}
	if len(r.Rain) > 0 && factor > 1 {
		last := r.Rain[len(r.Rain)-1]
		last.Seconds = max(last.Seconds, r.Seconds)
		r.Rain = slices.Concat(hydro.Series{{}, {Base: r.Rain[0].Base}}, r.Rain, hydro.Series{last, {Seconds: last.Seconds}})
	}
	delay := func(seconds float64) float64 { return seconds + earlier }
	for i, inflow := range r.Inflows {
		r.Inflows[i].Flow = retimed(inflow.Flow, delay)
	}
	r.Rain, r.Sea.Level = retimed(r.Rain, delay), retimed(r.Sea.Level, delay)
	r.Seconds, r.MostSeconds = r.Seconds+earlier+later, r.MostSeconds+earlier+later
}
