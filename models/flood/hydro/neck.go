package hydro

const (
	// widestNeck is in faces. In a wider one, water gains less than the limit on speed leaves free.
	widestNeck = 3
	// A channel's bank steps aside by at most widestStep cells. Water that goes on further is a pond, and the neck a gap in its bank.
	widestStep = 2
)

// Neck finds where a slanting channel's cells move aside by one, so that one face fewer joins them than the channel is wide.
// Water goes faster through those faces, though the real channel is no narrower there.
// It returns those faces as a share of that width, or zero if the cell's face to the east (axis 0) or south (axis 1) is not among them.
// The terrain has no Subgrid.
//
//	A A # #    The channel A is open to one side of the neck, and B to the other.
//	A A B B    This neck is 1/2.
//	# # B B
func (t *Terrain) Neck(cell, axis int) float64 {
	place, places := [...]int{cell % t.Columns, cell / t.Columns}[axis], [...]int{t.Columns, t.Rows}[axis]
	// These are the face's two cells and one more at each end, since the two banks may step a cell apart.
	var line [4]banks
	for i := range line {
		along := min(max(place+i-1, 0), places-1) - place
		at := cell + along*[...]int{1, t.Columns}[axis]
		line[i] = banks{t.levelsAside(at, axis, -1), t.levelsAside(at, axis, 1)}
	}
	for faces := 1; faces <= widestNeck; faces++ {
		for _, ends := range [...][2]int{{1, 2}, {0, 2}, {1, 3}} {
			if near, far := &line[ends[0]], &line[ends[1]]; near.isLeftOf(far, faces) || far.isLeftOf(near, faces) {
				return float64(faces) / float64(faces+1)
			}
		}
	}
	return 0
}

// banks are a cell's levelsAside, to either side.
type banks struct {
	left, right [widestNeck + widestStep]float64
}

// isLeftOf reports whether, at some level, two cells' channels have so many cells in common, and only
// this one's goes on to the left, and only the other's to the right.
func (b *banks) isLeftOf(other *banks, common int) bool {
	for left := range common {
		right := common - 1 - left
		open := max(b.left[left], other.right[right])
		if left > 0 {
			open = max(open, other.left[left-1])
		}
		if right > 0 {
			open = max(open, b.right[right-1])
		}
		if open+LeastCrest < min(other.left[left], b.right[right], b.left[left+widestStep], other.right[right+widestStep]) {
			return true
		}
	}
	return false
}

// levelsAside returns those at which a cell's water comes to the next few cells, one way across an axis.
func (t *Terrain) levelsAside(cell, axis, way int) (levels [widestNeck + widestStep]float64) {
	place, places := [...]int{cell / t.Columns, cell % t.Columns}[axis], [...]int{t.Rows, t.Columns}[axis]
	step, level := way*[...]int{t.Columns, 1}[axis], t.Bed[cell]
	for i := range levels {
		sill := float64(Wall)
		if place += way; place >= 0 && place < places {
			sill, _ = t.sill(cell+i*step, cell+(i+1)*step)
		}
		level = max(level, sill)
		levels[i] = level
	}
	return levels
}
