package study

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// longestLink, in metres, is longer than any culvert, or than any levee is wide.
	longestLink = 1000
	// Ground within one part in unevenFoot of a bank's height is as good a foot as any.
	unevenFoot = 20
)

// An opening is a breach or a culvert, in a bank that rises from bottom to top. All is in metres.
type opening struct {
	middle             hydro.Link
	ends               [][]float64 // of the middle, on the map
	width, bottom, top float64
}

// linksOf returns a link for each cell of an opening's width, side by side, as far as its bank runs.
// One cell could neither bring nor take away the flow of them all.
//
// The bank may curve, or slant against the line between the ends. So each link slides along that line to where its ends are lowest,
// but never past a second wall.
func (l *loader) linksOf(o opening, bed []float64) []hydro.Link {
	east, north := o.ends[1][0]-o.ends[0][0], o.ends[1][1]-o.ends[0][1]
	perCell := l.Frame.CellSize / math.Sqrt(float64(east*east)+float64(north*north))
	east, north = east*perCell, north*perCell
	links, cells := []hydro.Link{o.middle}, o.width/l.baseline.Site.River.Terrain.CellSize
	if cells <= 1 {
		return links
	}
	before, behind := l.basinAround(o.middle.From, bed, (o.bottom+o.top)/2, cells), l.basinAround(o.middle.To, bed, (o.bottom+o.top)/2, cells)
	var slid [2]float64 // in cells, on each side
	for strip := 1; float64(strip) < cells; strip++ {
		side, aside := strip%2, float64((strip+1)/2*(strip%2*2-1))
		best, lowest, from := o.middle, (o.bottom+o.top)/2, slid[side]
		for _, by := range [...]float64{0, 1, -1, 2, -2} {
			slide := from + by
			x, y := float64(east*slide)-float64(north*aside), float64(north*slide)+float64(east*aside)
			link, err := l.link([][]float64{{o.ends[0][0] + x, o.ends[0][1] + y}, {o.ends[1][0] + x, o.ends[1][1] + y}}, bed)
			if err != nil || !before[link.From] || !behind[link.To] || l.crestAlong(link, bed) <= (o.bottom+o.top)/2 {
				continue
			}
			if toe := max(bed[link.From], bed[link.To], o.bottom+(o.top-o.bottom)/unevenFoot); toe < lowest {
				best, lowest, slid[side] = link, toe, slide
			}
		}
		if within := float64(aside*aside)+float64(slid[side]*slid[side]) <= (cells+1)*(cells+1)/4; within && !slices.Contains(links, best) {
			links = append(links, best)
		}
	}
	return links
}

// basinAround returns the cells that water below a level can reach from an opening's end, without crossing a scenario's levee.
// It looks a little further than the opening's links can lie. width is in cells.
func (l *loader) basinAround(end int, bed []float64, level, width float64) map[int]bool {
	const detour = 4
	basin, columns := map[int]bool{end: true}, l.Frame.Columns
	leveed := func(from, to int) bool { return l.leveeRaises(to) || l.wallBetween(from, to) > bed[to] }
	for open := []int{end}; len(open) > 0; open = open[1:] {
		for cell := range around(l.Frame, open[0]) {
			sharesSide := cell%columns == open[0]%columns || cell/columns == open[0]/columns
			if sharesSide && !basin[cell] && bed[cell] < level && !leveed(open[0], cell) && l.apart(cell, end) <= float64(width/2)+detour {
				basin[cell], open = true, append(open, cell)
			}
		}
	}
	return basin
}

func areEnds(ends [][]float64) bool { return len(ends) == 2 && len(ends[0]) == 2 && len(ends[1]) == 2 }

func (l *loader) cellAt(p point) (cell int, inside bool) {
	column, row, inside := l.Frame.Locate(p.x, p.y)
	return row*l.Frame.Columns + column, inside
}

// beyond returns where the line from one point through another is, some cells further on.
func (l *loader) beyond(from, through []float64, cells float64) point {
	east, north := through[0]-from[0], through[1]-from[1]
	by := cells * l.Frame.CellSize / math.Sqrt(float64(east*east)+float64(north*north))
	return point{through[0] + float64(east*by), through[1] + float64(north*by)}
}

// link returns the cells under two points, each on its own side of any levee.
func (l *loader) link(ends [][]float64, bed []float64) (hydro.Link, error) {
	if !areEnds(ends) {
		return hydro.Link{}, errors.New("give its ends, as [[x, y], [x, y]]")
	}
	var cells [2]int
	for i, end := range ends {
		cell, inside := l.cellAt(point{end[0], end[1]})
		if !inside || bed[cell] >= hydro.Wall {
			return hydro.Link{}, fmt.Errorf("end %d has no terrain under it; the terrain covers %s", i+1, l.Frame.Extent())
		}
		if cells[i], inside = l.cellOnOwnSide(point{end[0], end[1]}, cell); !inside {
			return hydro.Link{}, fmt.Errorf("end %d lies behind a levee, on land that is too narrow to have a cell; use finer cells", i+1)
		}
	}
	cellSize := l.baseline.Site.River.Terrain.CellSize
	switch apart := float64(l.apart(cells[0], cells[1]) * cellSize); {
	case apart == 0:
		return hydro.Link{}, errors.New("its ends lie in one cell; put one on each side of the bank")
	case apart > longestLink+float64(3*cellSize):
		return hydro.Link{}, fmt.Errorf("its ends are %.0f m apart, and the limit is %d", apart, longestLink)
	}
	return hydro.Link{From: cells[0], To: cells[1]}, nil
}

// cellsBetween returns the straight way from one of a link's cells to the other.
func (l *loader) cellsBetween(link hydro.Link) []int {
	columns := l.Frame.Columns
	column, row, lastColumn, lastRow := link.From%columns, link.From/columns, link.To%columns, link.To/columns
	steps := max(column-lastColumn, lastColumn-column, row-lastRow, lastRow-row, 1)
	cells := make([]int, steps+1)
	for step := range cells {
		between := func(from, to int) int { return (from*(steps-step) + to*step + steps/2) / steps }
		cells[step] = between(row, lastRow)*columns + between(column, lastColumn)
	}
	return cells
}

// crestAlong returns the highest ground or wall that water would cross on that way.
func (l *loader) crestAlong(link hydro.Link, bed []float64) float64 {
	return max(l.highestAlong(link, func(cell int) float64 { return bed[cell] }), l.wallBetween(link.From, link.To))
}

func (l *loader) highestAlong(link hydro.Link, height func(cell int) float64) float64 {
	cells, crest, columns := l.cellsBetween(link), math.Inf(-1), l.Frame.Columns
	for i, cell := range cells[1:] {
		// Water passes a corner through the lower of the two cells beside it.
		last := cells[i]
		crest = max(crest, height(cell), min(height(last/columns*columns+cell%columns), height(cell/columns*columns+last%columns)))
	}
	return crest
}
