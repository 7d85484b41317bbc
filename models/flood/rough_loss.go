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
	for i := range portfolio.Buildings {
		cents += roughBuildingLoss(depths[i], i, portfolio)
	}
	return cents
}

// roughAverages returns each building's average annual loss from a ladder, in the study's currency.
func roughAverages(floods []solved, portfolio *damage.Portfolio) []float64 {
	losses := make([]float64, len(portfolio.Buildings))
	for rung, share := range sharesOfYears(floods, func(flood solved) float64 { return flood.chance }) {
		for i := range losses {
			losses[i] += float64(share * roughBuildingLoss(floods[rung].depths[1+i], i, portfolio))
		}
	}
	return divided(losses, cents)
}

func roughBuildingLoss(overGround float64, building int, portfolio *damage.Portfolio) (cents float64) {
	b := &portfolio.Buildings[building]
	if depth, kind := overGround-b.Floor, &portfolio.Occupancies[b.Occupancy]; overGround > damage.WetDepth && depth >= b.Onset {
		return float64(b.Structure*centralShare(kind.Structure.Points, depth)) + float64(b.Contents*centralShare(kind.Contents.Points, depth))
	}
	return 0
}

// laterLossIsNegligible reports whether the floods, by going on, would cost no building more than losing it once in a million years.
// A good levee may leave only such a loss, from a flood that has just topped it and is slow to settle.
// Each building is judged alone, or the value of a dry city would hide a village's loss.
func laterLossIsNegligible(floods []solved, shares []float64, portfolio *damage.Portfolio) bool {
	const years = 1e6
	for i, b := range portfolio.Buildings {
		cents := 0.0
		for f, flood := range floods {
			cents += float64(shares[f] * (roughBuildingLoss(flood.later[i], i, portfolio) - roughBuildingLoss(flood.depths[1+i], i, portfolio)))
		}
		if cents > (b.Structure+b.Contents)/years {
			return false
		}
	}
	return true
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
