package flood

import "github.com/tidepool-compute/tidepool/models/flood/damage"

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

// roughLoss returns the cents that some depths at the buildings cost, on average over the floors and curves that a year can draw.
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

// A floorDraw is a first floor that lies so many deviations too low, and the chance that it stands for.
type floorDraw struct{ lower, chance float64 }

var (
	givenFloor = []floorDraw{{0, 1}}
	// drawnFloors reach as far as the years' draws do, since all of a loss may come from the lowest.
	drawnFloors = []floorDraw{
		{-2.4, 0.01993}, {-1.6, 0.08874}, {-0.8, 0.23175}, {0, 0.31915}, {0.8, 0.23175}, {1.6, 0.08874}, {2.4, 0.01792}, {3.2, 0.00191}, {4, 0.00011},
	}
)

func roughBuildingLoss(overGround float64, building int, portfolio *damage.Portfolio) (cents float64) {
	if portfolio.Occupancies[portfolio.Buildings[building].Occupancy].FloorSD == 0 {
		return lossWithFloors(givenFloor, overGround, building, portfolio)
	}
	return lossWithFloors(drawnFloors, overGround, building, portfolio)
}

// lossWithFloors takes them from the highest down.
func lossWithFloors(floors []floorDraw, overGround float64, building int, portfolio *damage.Portfolio) (cents float64) {
	if overGround <= damage.WetDepth {
		return 0
	}
	b := &portfolio.Buildings[building]
	kind := &portfolio.Occupancies[b.Occupancy]
	structure, contents := curveWalk{points: kind.Structure.Points}, curveWalk{points: kind.Contents.Points}
	for _, floor := range floors {
		if depth := overGround - b.Floor + float64(floor.lower*kind.FloorSD); depth >= b.Onset {
			cents += float64(floor.chance * (float64(b.Structure*structure.shareAt(depth)) + float64(b.Contents*contents.shareAt(depth))))
		}
	}
	return cents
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

// A curveWalk reads a curve at ever greater depths.
type curveWalk struct {
	points []damage.Point
	next   int
	// asWritten takes each point's damage_pct, and not the mean of its draws.
	asWritten bool
}

func (w *curveWalk) shareAt(depth float64) float64 {
	for w.next < len(w.points) && w.points[w.next].Depth <= depth {
		w.next++
	}
	if w.next == 0 {
		return 0
	}
	from := &w.points[w.next-1]
	if w.next == len(w.points) {
		return w.share(from)
	}
	to := &w.points[w.next]
	return w.share(from) + (w.share(to)-w.share(from))*(depth-from.Depth)/(to.Depth-from.Depth)
}

func (w *curveWalk) share(p *damage.Point) float64 {
	if w.asWritten {
		return p.Share.Mode
	}
	return roughShare(p)
}

// roughShare is about the mean of a point's draws. None is below zero, so one around zero still loses something.
func roughShare(p *damage.Point) float64 {
	const meanAboveZero = 0.4 // in deviations
	return max((p.Share.Min+p.Share.Mode+p.Share.Max)/3, meanAboveZero*p.SD)
}
