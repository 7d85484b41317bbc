package ord

import (
	"cmp"
	"slices"
	"sort"
)

// Curve gives the loss that is passed once in a period of years, and the mean of the losses from there upward.
type Curve interface {
	Loss(period float64) float64
	TailMean(period float64) float64
}

// Outcome is a loss, and the chance of a year that it stands for.
type Outcome struct{ Loss, Chance float64 }

// WeightedRanking is the Curve of outcomes whose chances differ. They come largest first, and
// each has the chance of all up to itself. The last takes what the chances leave of 1.
type WeightedRanking []Outcome

// RankWeighted sorts a copy of the outcomes.
func RankWeighted(outcomes []Outcome) WeightedRanking {
	ranking := slices.Clone(outcomes)
	slices.SortStableFunc(ranking, func(a, b Outcome) int { return cmp.Compare(b.Loss, a.Loss) })
	for i := 1; i < len(ranking); i++ {
		ranking[i].Chance += ranking[i-1].Chance
	}
	return ranking
}

// At returns the loss at which the chances add up to some chance.
func (r WeightedRanking) At(chance float64) float64 { return r[r.rank(chance)].Loss }

func (r WeightedRanking) rank(chance float64) int {
	return sort.Search(len(r)-1, func(i int) bool { return r[i].Chance >= chance })
}

// Loss implements Curve.
func (r WeightedRanking) Loss(period float64) float64 { return r.At(1 / period) }

// TailMean implements Curve.
func (r WeightedRanking) TailMean(period float64) float64 {
	last, sum, passed := r.rank(1/period), 0.0, 0.0
	for _, outcome := range r[:last] {
		sum, passed = sum+float64(outcome.Loss*(outcome.Chance-passed)), outcome.Chance
	}
	return float64(period*sum) + float64(r[last].Loss*(1-float64(period*passed)))
}
