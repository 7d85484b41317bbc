package study

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A levee raises whole cells, so one that is drawn on the bank of a narrow river may fill its channel.
// A dam does that too, but its line crosses the river, and a bank's stays on one side.

// highestDetour, in metres, is how far above its bed a river may have to rise to pass a levee on its bank.
const highestDetour = 1

// A river's way may brush a dam so many cells before or after it crosses.
const weave = 5

// checkChannels refuses a levee that blocks a river which it does not cross.
func (l *loader) checkChannels(_ scenarioFile, s *Scenario) error {
	if !l.built.haveLines() {
		return nil
	}
	before, after := l.baseline.Site.River, l.withCulvertsOpen(s.Site.River)
	before.Terrain.Bed, before.Outlets = l.built.land, waysOut(&before)
	open := l.withCulvertsOpen(before)
	for i, inflow := range before.Inflows {
		way := hydro.LowestWay(open, inflow.Cells) // from its outlet up
		for first, end := 0, 0; first < len(way); first = end + 1 {
			for end = first; end < len(way) && l.built.raises(way[end]); {
				end++
			}
			within := func(cells int) []int { return way[max(first-cells, 0):min(end+cells, len(way))] }
			stretch := within(1)
			if end == first || l.isDammed(stretch) || l.isDammed(within(weave)) {
				continue
			}
			above, below := after.Inflows[i].Cells, slices.Clone(way[:first])
			if end < len(way) {
				above = way[end : end+1]
			}
			for _, outlet := range waysOut(after) {
				below = append(below, outlet.Cell)
			}
			bed, crest := highestAmong(open.Terrain.Bed, stretch), highestAmong(after.Terrain.Bed, stretch)
			if !flowsBelow(&after.Terrain, above, below, bed+max(highestDetour, l.elevation.toSI(l.file.Hydraulics.HighestDam))) {
				return fmt.Errorf("a levee raises the cells of the river's channel at %s, which would block it; move its line out of those cells, or use finer ones. "+
					"If it is a dam, draw it right across the river, or set hydraulics.highest_dam above %.1f %s", l.Place(way[end-1]), (crest-bed)/l.elevation.SI, l.elevation.Name)
			}
		}
	}
	return nil
}

// isDammed reports whether a levee goes from one side of a river's way to the other, or lists one of its cells outright.
func (l *loader) isDammed(way []int) bool {
	// A line often passes through centres, where it would count twice.
	offCentre := func(cell int) point {
		p := l.centreOf(cell)
		return point{p.x + float64(0.00137*l.Frame.CellSize), p.y + float64(0.00059*l.Frame.CellSize)}
	}
	across := make([]bool, len(l.built.levees))
	for i, cell := range way[1:] {
		from, to := offCentre(way[i]), offCentre(cell)
		if l.crossesAny(l.built.joins, from, to) {
			return true
		}
		for levee, f := range l.built.levees {
			for end := 2; end <= len(f.Line); end++ {
				if meets(f.Line[end-2:end], from, to) {
					across[levee] = !across[levee] || l.isOutline(f.Line)
				}
			}
		}
	}
	return slices.Contains(across, true) || slices.ContainsFunc(way, func(cell int) bool { return l.built.named[cell] })
}

// isOutline reports whether a line goes round a crest, and so crosses a river twice. A ring levee is wider.
func (l *loader) isOutline(line [][]float64) bool {
	const widest = 2 // cells; the two sides of a wider crest are each a dam
	if !slices.Equal(line[0], line[len(line)-1]) {
		return false
	}
	var from point
	var twiceArea, length float64
	for _, corner := range line[1:] {
		to := point{corner[0] - line[0][0], corner[1] - line[0][1]}
		twiceArea += float64(from.x*to.y) - float64(from.y*to.x)
		length += from.distance(to)
		from = to
	}
	return math.Abs(twiceArea) < widest*l.Frame.CellSize*length
}

func highestAmong(bed []float64, cells []int) float64 {
	highest := bed[cells[0]]
	for _, cell := range cells {
		highest = max(highest, bed[cell])
	}
	return highest
}

// flowsBelow reports whether water can get from some cells to others without rising above a level.
func flowsBelow(t *hydro.Terrain, from, to []int, level float64) bool {
	seen, goals := map[int]bool{}, slices.Sorted(slices.Values(to))
	for queue := slices.Clone(from); len(queue) > 0; queue = queue[1:] {
		cell := queue[0]
		if seen[cell] || t.Bed[cell] > level {
			continue
		}
		if _, arrived := slices.BinarySearch(goals, cell); arrived {
			return true
		}
		seen[cell] = true
		t.Neighbours(cell, func(near int) { queue = append(queue, near) })
	}
	return false
}
