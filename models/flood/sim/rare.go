package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// The scatter of fast mode's years says nothing of a flood that none of them met, such as one that tops a
// levee. So it also prices rare years, which reach far further into the tail and are each weighted by the
// chance that they stand for. They give the average its error and its range, and the loss of any period that few years pass. Every scenario has the same ones.

const (
	// RareLength is the length of a row of RareOutput.
	RareLength = 2

	// FastRareYears cost next to nothing.
	FastRareYears = 500
	// A rare year's normal scores have this mean and deviation, so that one in eight passes the 1,000-year peak.
	rareMean, rareDeviation = 1.3, 1.55
)

// RareYear returns the normal score of one's peak, and how much likelier it is in an ordinary year.
func RareYear(year uint64) (score, weight float64) {
	own := chance.Normal((float64(year) + 0.5) / FastRareYears)
	score = rareMean + rareDeviation*own
	return min(score, rarestScore), rareDeviation * math.Exp((own*own-score*score)/2)
}

// InterpolateRare returns fast mode's rows of RareOutput.
func InterpolateRare(source chance.Source, peaks *Peaks, portfolio *damage.Portfolio, water Water) (rows []float64) {
	size := peaks.sizes(source, func(year uint64) float64 {
		score, _ := RareYear(year)
		return 1 - chance.NormalAbove(score)
	})
	for year, cents := range simulate(source, 0, FastRareYears, size, portfolio, water).YearLoss {
		_, weight := RareYear(uint64(year))
		rows = append(rows, weight/FastRareYears, float64(cents))
	}
	return rows
}
