package damage

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Buildings' damage is correlated by a Gaussian copula with one factor. The normal score with which a building reads a curve
// is partly its own, and partly one that all share in that flood. So each keeps its own spread. See journal/flood-loss-tables.md.

// SharedScores are those at which a study also prices some floods, to see what its average would be if all floods shared one.
var SharedScores = [...]float64{-2.5, -1.25, 0, 1.25, 2.5}

// drawShared returns the score that each year's buildings share.
func (p *Pricer) drawShared(years []uint64) []float32 {
	scores := make([]float32, len(years)+vec.Lanes)
	for i, year := range years {
		scores[i] = float32(chance.Normal(p.source.Uniform(year, chance.Buildings, 1)))
	}
	return scores
}

// AtSharedScores returns a pricer for each of the SharedScores, or none if the buildings' damage is independent.
func AtSharedScores(portfolio *Portfolio, source chance.Source) (pricers []*Pricer) {
	for i := 0; portfolio.Correlation > 0 && i < len(SharedScores); i++ {
		pricers = append(pricers, NewPricer(portfolio, source))
		pricers[i].fixedScore = &SharedScores[i]
	}
	return pricers
}

// correlate moves the draws of a batch that begins at a vector of years.
func (p *Pricer) correlate(first, count int) {
	w, correlation := &p.work, p.portfolio.Correlation
	ofShared, ofOwn := vec.Of(float32(math.Sqrt(correlation))), vec.Of(float32(math.Sqrt(1-correlation)))
	for i := range count {
		shared := vec.Over(p.shared).Load((first + i) * vec.Lanes)
		if p.fixedScore != nil {
			shared = vec.Of(float32(*p.fixedScore))
		}
		for _, r := range [...]*reading{&w.structure[i], &w.contents[i]} {
			r.draw = chance.OfNormals(ofShared.Mul(shared).Add(ofOwn.Mul(chance.Normals(r.draw))))
		}
	}
}
