package hydro

import "math"

const (
	// LeastCrest is how far the ground must fall on both sides of a cell, within widestCrest in all, for it to be on a crest.
	LeastCrest = 0.2
	// Over anything wider, friction takes more head than a weir would.
	widestCrest = 100
	// A crest's side falls by at least gentlestSide. One that runs more than shallowestSlant cells for each that it moves aside counts as running so many.
	gentlestSide, shallowestSlant = 0.05, 8

	// On cells larger than evenCell, the relief of a step fades. See journal/flood-weirs-and-steps.md.
	evenCell = 50
)

// Face is the ground between a cell and the next one along an axis.
//
// The way from one's middle to the other's lies half in each, and in the lower cell the water is deeper
// and slower. So friction over the higher bed is multiplied by 1 − Relief·(1 − r³), where r is the
// shallower depth ÷ the deeper. Without that, each step in a bed would cost a loss that halves with the cells.
//
// Over a levee, most of the loss is the head that it takes to speed the water up,
// and that may all be spent on one face. So a face that climbs a crest costs at least the head u²/2g that the water gains,
// and no face on a crest passes more than the critical flow. Together they give a broad-crested weir,
// free or drowned, whatever the size of the cells.
type Face struct {
	Rise     float64 // of the bed, from the cell to the next
	Above    float64 // how far a Weir stands above the higher bed
	Manning2 float64 // the mean of their squares
	Relief   float64
	// Crest is zero unless the face has a Weir, or its higher cell is on a crest. It is then the square of how much longer a staircase of faces
	// is than the crest that it follows: 1 if that runs square to the axis, and 2 if it runs diagonally.
	Crest float64
}

// Face returns a cell's face to the east (axis 0) or south (axis 1), unless a wall closes it.
func (t *Terrain) Face(cell, axis int, settings *Settings) (f Face, open bool) {
	row, column, down, right := cell/t.Columns, cell%t.Columns, axis, 1-axis
	near, far := t.Bed[cell], t.BedAt(row+down, column+right)
	if near >= Wall || far >= Wall {
		return f, false
	}
	f = Face{Rise: far - near, Manning2: settings.manning2(cell, cell+down*t.Columns+right), Relief: relief(t.CellSize)}
	if weir := t.WeirOn(2*cell + axis); weir != nil {
		f.Above, f.Relief, f.Crest = weir.Crest-max(near, far), 1, weir.Slant
		return f, true
	}
	if far > near {
		row, column = row+down, column+right
	}
	across, along := float64(t.CrestWidth(row, column, down, right)), float64(t.CrestWidth(row, column, right, down))
	if across == 0 && along > 0 && math.Abs(f.Rise) > t.leastSide() {
		across = t.slantingWidth(row, column, down, right, along)
	} else if along == 0 && across > 0 {
		along = t.slantingWidth(row, column, right, down, across)
	}
	if across > 0 {
		f.Relief, f.Crest = 1, 1 // a levee is seldom as wide as the cell that it is drawn in
		if along > 0 {
			f.Crest += float64(across*across) / float64(along*along)
		}
	}
	return f, true
}

func (s *Settings) manning2(near, far int) float64 {
	a, b := s.manning(near), s.manning(far)
	return (float64(a*a) + float64(b*b)) / 2
}

// relief returns that of a face which is on no crest.
func relief(cellSize float64) float64 {
	even := min(evenCell/cellSize, 1)
	return even * even / 2
}

// CrestWidth returns how many cells in a line through one are about as high or higher, or zero if that is no crest.
func (t *Terrain) CrestWidth(row, column, down, right int) int {
	foot, widest, width := t.BedAt(row, column)-LeastCrest, int(widestCrest/t.CellSize), 1
	for _, way := range [...]int{1, -1} {
		for far := way; width <= widest && t.BedAt(row+far*down, column+far*right) > foot; far += way {
			width++
		}
	}
	if width > widest {
		return 0
	}
	return width
}

// leastSide returns the step from one cell to the next that is a crest's side, and not a bump on its top.
func (t *Terrain) leastSide() float64 { return min(LeastCrest, t.CellSize*gentlestSide) }

// fall returns how far a cell stands above the lower of its neighbours in a line.
func (t *Terrain) fall(row, column, down, right int) float64 {
	return t.BedAt(row, column) - min(t.BedAt(row+down, column+right), t.BedAt(row-down, column-right))
}

// slantingWidth is CrestWidth for a line that meets a crest's side at so shallow an angle, or so near a wall,
// that it finds no foot. It takes the crest's width along the other axis, and returns zero if the line is not on a side.
// Such faces are few, but without a weir's loss each would pass several times its share.
func (t *Terrain) slantingWidth(row, column, down, right int, other float64) float64 {
	fall, widest := t.fall(row, column, down, right), shallowestSlant*other
	if fall <= t.leastSide() {
		return 0
	}
	foot, width := t.BedAt(row, column)-LeastCrest, 1.0
	for _, way := range [...]int{1, -1} {
		for far := way; width < widest; far += way {
			if bed := t.BedAt(row+far*down, column+far*right); bed <= foot || bed >= Wall {
				break
			}
			width++
		}
	}
	// Where a wall cuts the line short, the slope of the side still gives the crest's direction.
	return max(width, min(other*t.fall(row, column, right, down)/fall, widest))
}
