package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// The scatter of a study's years says nothing of a flood that none of them met, such as one that tops a
// levee. So a study also prices rare years, which reach far further into the tail and are each weighted by the
// chance that they stand for. They enter no loss, only its standard error. Every scenario has the same ones.

const (
	// RareLength is the length of a row of RareOutput.
	RareLength = 2

	// FastRareYears cost next to nothing. Full mode has rarePerPeak for each peak that a year draws, and as many again for its ranges.
	FastRareYears, rarePerPeak = 500, 32
	// A rare year's normal scores have this mean and deviation, so that one in eight passes the 1,000-year peak.
	rareMean, rareDeviation = 1.3, 1.55
	// rarestScore is that of about the 100,000,000-year peak. A fitted distribution means nothing beyond it.
	rarestScore = 5.6
	// pricings is the years over whose buildings' draws a flood's loss is averaged.
	pricings = 16
)

// rareScore returns the score at a quantile of the rare years', and how much likelier it is in an ordinary year.
func rareScore(u float64) (score, weight float64) {
	own := chance.Normal(u)
	score = rareMean + rareDeviation*own
	return min(score, rarestScore), rareDeviation * math.Exp((own*own-score*score)/2)
}

// InterpolateRare returns fast mode's rows of RareOutput.
func InterpolateRare(source chance.Source, peaks *Peaks, portfolio *damage.Portfolio, water Water) (rows []float64) {
	rare := func(year uint64) (score, weight float64) { return rareScore((float64(year) + 0.5) / FastRareYears) }
	size := peaks.sizes(source, func(year uint64) float64 {
		score, _ := rare(year)
		return 1 - chance.NormalAbove(score)
	})
	for year, cents := range simulate(source, 0, FastRareYears, size, portfolio, water).YearLoss {
		_, weight := rare(uint64(year))
		rows = append(rows, weight/FastRareYears, float64(cents))
	}
	return rows
}

// RareShards returns those of a rare job.
func RareShards(d *Draws) int {
	count := 1 + len(d.Companions)
	if d.Roughness.Wide() || d.Length.Wide() || d.Shift.Wide() || d.Infiltration.Wide() {
		count++
	}
	return rarePerPeak * count
}

// SolveRare runs a shard of a rare job, and returns its row of RareOutput.
// The shards' draws are Hammersley's points, which fill a box evenly.
func (h *Hazard) SolveRare(shard int, portfolio *damage.Portfolio) []float64 {
	bases, shards := [...]int{2, 3, 5, 7, 11, 13, 17}, float64(RareShards(&h.site.Draws))
	var d draw
	var independent [MostPeaks]float64
	var weight float64
	independent[0], weight = rareScore((float64(shard) + 0.5) / shards)
	companions := len(h.site.Draws.Companions)
	for i := range companions {
		score, likelier := rareScore(radicalInverse(shard+1, bases[i]))
		independent[1+i], weight = score, weight*likelier
	}
	for i, score := range h.correlated(independent) {
		d.scores[i] = min(score, rarestScore)
	}
	for i, spread := range h.spreads {
		if spread.Wide() {
			d.places[i] = spread.place(radicalInverse(shard+1, bases[companions+i]))
		}
	}
	held, failures := h.solveYear(chance.Source{}, uint64(shard), &d, false)
	ifHeld := meanLoss(held.depths, portfolio)
	cents := ifHeld
	for failed := range failures {
		cents += failed.chance * (meanLoss(failed.depths, portfolio) - ifHeld)
	}
	return []float64{weight / shards, cents}
}

// radicalInverse mirrors a number's digits about the point.
func radicalInverse(number, base int) (place float64) {
	for width := 1.0; number > 0; number /= base {
		width /= float64(base)
		place += width * float64(number%base)
	}
	return place
}

// meanLoss returns the cents that a flood costs, over some draws of each building's damage.
func meanLoss(depths []float64, portfolio *damage.Portfolio) (cents float64) {
	years := make([]uint64, pricings)
	for i := range years {
		years[i] = uint64(i)
	}
	pricer, water := damage.NewPricer(portfolio, chance.Source{}), make([]float32, pricings)
	pricer.SetYears(years)
	for building, depth := range depths {
		if depth == 0 {
			continue
		}
		for i := range water {
			water[i] = float32(depth)
		}
		pricer.Price(building, water)
		for _, loss := range water {
			cents += float64(loss) / pricings
		}
	}
	return cents
}
