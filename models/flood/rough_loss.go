package flood

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// The host prices a ladder roughly, to judge its floods before any year has run.

// sharesOfYears returns the share that each flood stands for: half of those between it and each neighbour, and any beyond.
func sharesOfYears(floods []solved, chanceOf func(flood solved) float64) []float64 {
	shares, above := make([]float64, len(floods)), 1.0
	for i, flood := range floods {
		next := 0.0
		if i+1 < len(floods) {
			next = float64((chanceOf(flood) + chanceOf(floods[i+1])) / 2)
		}
		shares[i], above = above-next, next
	}
	return shares
}

// roughLoss returns the cents that some depths at the buildings cost if nothing is drawn.
func roughLoss(depths []float64, portfolio *damage.Portfolio) (cents float64) {
	for i, b := range portfolio.Buildings {
		if depth, kind := depths[i]-b.Floor, &portfolio.Occupancies[b.Occupancy]; depths[i] > damage.WetDepth && depth >= b.Onset {
			cents += float64(b.Structure*centralShare(kind.Structure.Points, depth)) + float64(b.Contents*centralShare(kind.Contents.Points, depth))
		}
	}
	return cents
}

// isNegligible reports whether some cents a year are less than losing everything once in a million years.
// A good levee may leave only such a loss, from a flood that has just topped it and is slow to settle.
func isNegligible(cents float64, portfolio *damage.Portfolio) bool {
	const years = 1e6
	value := 0.0
	for _, b := range portfolio.Buildings {
		value += b.Structure + b.Contents
	}
	return cents < value/years
}

func centralShare(curve []damage.Point, depth float64) float64 {
	next := slices.IndexFunc(curve, func(p damage.Point) bool { return p.Depth > depth })
	switch {
	case next == 0 || len(curve) == 0:
		return 0
	case next < 0:
		return curve[len(curve)-1].Share.Mode
	}
	from, to := &curve[next-1], &curve[next]
	return from.Share.Mode + (to.Share.Mode-from.Share.Mode)*(depth-from.Depth)/(to.Depth-from.Depth)
}
