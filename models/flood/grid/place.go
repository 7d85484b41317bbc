package grid

import (
	"math"
	"slices"
)

// A placing says where cells lie: the outer corner of the first, and how x and y grow with a column and with a row.
// Most grids start in the north-west, but models also write them from the south, or turned.
type placing struct{ x, xByColumn, xByRow, y, yByColumn, yByRow float64 }

func (p placing) turned() bool { return p.xByRow != 0 || p.yByColumn != 0 }

// at returns the point that lies so many columns and rows from the first corner.
func (p placing) at(columns, rows float64) (x, y float64) {
	return p.x + float64(columns*p.xByColumn) + float64(rows*p.xByRow), p.y + float64(columns*p.yByColumn) + float64(rows*p.yByRow)
}

// area is a cell's, with a sign.
func (p placing) area() float64 { return float64(p.xByColumn*p.yByRow) - float64(p.xByRow*p.yByColumn) }

// locate undoes at.
func (p placing) locate(x, y float64) (columns, rows float64) {
	x, y = x-p.x, y-p.y
	if !p.turned() { // without the products' rounding, which would move a point on a cell's edge
		return x / p.xByColumn, y / p.yByRow
	}
	return (float64(x*p.yByRow) - float64(y*p.xByRow)) / p.area(), (float64(y*p.xByColumn) - float64(x*p.yByColumn)) / p.area()
}

// sides returns a cell's, along a row and along a column.
func (p placing) sides() (width, height float64) {
	if !p.turned() {
		return math.Abs(p.xByColumn), math.Abs(p.yByRow)
	}
	length := func(x, y float64) float64 { return math.Sqrt(float64(x*x) + float64(y*y)) }
	return length(p.xByColumn, p.yByColumn), length(p.xByRow, p.yByRow)
}

// corners returns those of a grid of so many cells.
func (p placing) corners(columns, rows int) (xs, ys [4]float64) {
	for i := range xs {
		xs[i], ys[i] = p.at(float64(i%2*columns), float64(i/2*rows))
	}
	return xs, ys
}

func (p placing) bounds(columns, rows int) Bounds {
	xs, ys := p.corners(columns, rows)
	return Bounds{slices.Min(xs[:]), slices.Min(ys[:]), slices.Max(xs[:]), slices.Max(ys[:])}
}
