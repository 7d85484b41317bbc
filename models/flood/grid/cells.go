package grid

import (
	"fmt"
	"iter"
	"math"
)

// Around yields a cell and its eight neighbours, as far as the frame has them.
func (f Frame) Around(cell int) iter.Seq[int] {
	return func(yield func(int) bool) {
		column, row := cell%f.Columns, cell/f.Columns
		for y := max(row-1, 0); y <= min(row+1, f.Rows-1); y++ {
			for x := max(column-1, 0); x <= min(column+1, f.Columns-1); x++ {
				if !yield(y*f.Columns + x) {
					return
				}
			}
		}
	}
}

// Apart returns the distance between two cells, in cells.
func (f Frame) Apart(a, b int) float64 {
	across, down := a%f.Columns-b%f.Columns, a/f.Columns-b/f.Columns
	return math.Sqrt(float64(across*across + down*down))
}

// Place returns the coordinates of a cell's centre, for a message.
func (f Frame) Place(cell int) string {
	x, y := f.Centre(cell%f.Columns, cell/f.Columns)
	return fmt.Sprintf("(%.0f, %.0f)", x, y)
}
