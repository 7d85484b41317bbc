package sim

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
)

const (
	// Refits is how many other records a record job imagines. The ends of a range are
	// then good to about 1.5% of its width.
	Refits = 2000
	// RecordMarks is how many peaks it follows through them: one at each fifth of a normal
	// deviation, from 3 below the median to 5 above.
	RecordMarks, marksPerScore, lowestMark = 41, 5, -3
	// BeyondMarks is how many it follows from there on, where the fit itself has no years.
	BeyondMarks = 8

	// farthestMiss tops any levee, and keeps the wildest rivers of a short record finite.
	farthestMiss = 1000

	// LimitsLength is the length of a row of LimitsOutput.
	LimitsLength = 5
)

// LimitPeriods are the return periods of the rows of LimitsOutput.
var LimitPeriods = []float64{2, 5, 10, 25, 50, 100, 200, 500, 1000}

// AmongMarks returns where a normal score lies among them: at 0 for the first, and at 1 for the second.
func AmongMarks(score float64) float64 { return float64((score - lowestMark) * marksPerScore) }

// RecordYears returns how many years the gauge's distribution rests on, or 0 if that is unknown.
func (g *Gauge) RecordYears() int { return max(len(g.Record), g.Years) }

// Doubt returns LimitsOutput and RefitsOutput.
func (g *Gauge) Doubt(source chance.Source) (limits, chances []float64) {
	fitted := g.Fitted()
	refits := fitted.Refits(source, Refits, g.RecordYears())
	for _, period := range LimitPeriods {
		l := fitted.Limits(period, g.RecordYears(), refits)
		limits = append(limits, period, g.Unit*fitted.Flow(period), g.Unit*l.Low, g.Unit*l.High, l.Expected)
	}
	var marks [RecordMarks]float64
	chances = make([]float64, 0, (1+Refits)*RecordMarks)
	for i := range marks {
		above := chance.NormalAbove(float64(i)/marksPerScore + lowestMark)
		marks[i], chances = fitted.Quantile(1-above), append(chances, above)
	}
	for _, refit := range refits {
		for _, peak := range marks {
			chances = append(chances, refit.Exceedance(peak))
		}
	}
	return limits, chances
}

// MissPeriods are the return periods whose peaks lie a miss of 1 apart.
var MissPeriods = [...]float64{10, 1000}

// Misses returns MissesOutput. It has a row for each of so many rivers that might have given the record, which says how far that
// river's peak lies above the fit's at each of LimitPeriods. A scenario that scales or raises all peaks has the same misses.
func (g *Gauge) Misses(source chance.Source, rivers int) (rows []float64) {
	fitted := g.Fitted()
	unit, own := fitted.Flow(MissPeriods[1])-fitted.Flow(MissPeriods[0]), make([]float64, len(LimitPeriods))
	for i, period := range LimitPeriods {
		own[i] = fitted.Flow(period)
	}
	for _, river := range fitted.Rivers(source, rivers, g.RecordYears()) {
		for i, period := range LimitPeriods {
			rows = append(rows, min((river.Flow(period)-own[i])/unit, farthestMiss))
		}
	}
	return rows
}

// DoubtBeyond returns BeyondOutput. Its peaks end three times as far from the median as the 1,000-year one lies, since
// larger floods could hardly be solved. If the last of RecordMarks is past that already, they all equal it.
func (g *Gauge) DoubtBeyond(source chance.Source) (rows []float64) {
	fitted := g.Fitted()
	last := fitted.Quantile(1 - chance.NormalAbove(float64(RecordMarks-1)/marksPerScore+lowestMark))
	room := max(3*fitted.Flow(1000)-2*fitted.Flow(2)-last, 0)
	var peaks [BeyondMarks]float64
	for i := range peaks {
		along := float64(i) / (BeyondMarks - 1)
		peaks[i] = last + room*along*along
		rows = append(rows, g.Unit*peaks[i])
	}
	for _, refit := range fitted.Refits(source, Refits, g.RecordYears()) {
		for _, peak := range peaks {
			rows = append(rows, refit.Exceedance(peak))
		}
	}
	return rows
}

// strengthDraws is how many floods stand for each way in which the reaches may fail past a fit's end.
const strengthDraws = 4

// FloodsPerPeak returns into how many [Hazard.SolveWithPeak] divides a peak.
func FloodsPerPeak(reaches int) int { return 1 + strengthDraws*reaches }

// SolveWithPeak floods the site with a peak at one of its gauges, of which the leading one is 0. All else is at its median, but for the reaches.
// They all hold in the peak's first flood, and each further one is a draw of one of the [WaysToFail]. The floods of all peaks are numbered in one row.
// The chance is that of the flood, given its peak.
func (h *Hazard) SolveWithPeak(gauge int, peak float64, number int) (flood Flood, chance float64) {
	d := &h.site.Draws
	e := d.Likeliest(h.peaks.Gauge.Unit * h.fitted.Flow(2))
	if gauge == 0 {
		e.Size = peak
	} else {
		e.Companions[gauge-1] = peak
	}
	e.Size *= h.peaks.Factor.Quantile(0.5)
	var weakest []float64
	for _, fragility := range d.Reaches {
		weakest = append(weakest, fragility.Strength(0))
	}
	y := leveedYear{site: h.site, flood: h.site.withAnyStrengths(e, weakest, &h.room)}
	return y.pastFit(number)
}

// pastFit returns one of a peak's floods. Each reach has strengthDraws of them: first those that the flood in which all hold
// may break, and then each ring of inner ones, which waits for a failure of the ring before. That one is picked by its chance.
func (y *leveedYear) pastFit(number int) (Flood, float64) {
	drawn := slices.Repeat([]float64{undrawn}, len(y.site.Draws.Reaches))
	peak, own := number/FloodsPerPeak(len(drawn)), number%FloodsPerPeak(len(drawn))-1
	slot, draw := own/strengthDraws, own%strengthDraws
	// A slot's draws lie evenly apart. Each starts elsewhere, or every chance would be rounded to that spacing.
	uniform := func(reach int) float64 {
		start := float64(float64(peak)*math.Phi) + float64(float64(slot)*math.E) + float64(float64(reach)*math.Sqrt2)
		return (float64((draw+reach)%strengthDraws) + start - math.Floor(start)) / strengthDraws
	}
	flood := y.flood(nil)
	if own < 0 {
		return flood, allHold(y.chancesIn(flood.Breaches, drawn))
	}
	for reach := range drawn {
		y.uniforms = append(y.uniforms, uniform(reach))
	}
	for share, skip, ring := 1.0/strengthDraws, slot, 0; ; ring++ {
		chances := y.chancesIn(flood.Breaches, drawn)
		ways, anyFails := WaysToFail(chances, y.uniforms), 1-allHold(chances)
		if len(ways) == 0 {
			return flood, 0
		}
		if skip < len(ways) {
			drawn = ways[skip].drawnAfter(drawn, chances)
			flood = y.flood(y.strengths(drawn))
			return flood, share * ways[skip].Chance * allHold(y.chancesIn(flood.Breaches, drawn))
		}
		drawn = pickWay(ways, anyFails*uniform(len(drawn)+ring)).drawnAfter(drawn, chances)
		flood, share, skip = y.flood(y.strengths(drawn)), share*anyFails, skip-len(ways)
	}
}

func allHold(chances []float64) float64 {
	hold := 1.0
	for _, fails := range chances {
		hold *= 1 - fails
	}
	return hold
}

// pickWay returns the one at which their chances add up to some chance.
func pickWay(ways []WayToFail, chance float64) WayToFail {
	for len(ways) > 1 && chance >= ways[0].Chance {
		ways, chance = ways[1:], chance-ways[0].Chance
	}
	return ways[0]
}
