// Package grid reads and writes rasters, as GeoTIFF and as ESRI ASCII grids.
//
// A Grid is in memory. A Raster is an open file, which may be far larger than
// memory if it is only sampled. A Field is what is written.
package grid

import "math"

// MaxCells is a county's laser survey, and takes a gigabyte as a Grid.
const MaxCells = 130_000_000

// Frame says where a grid's square cells lie, in map units.
type Frame struct {
	Columns, Rows int
	West, South   float64
	CellSize      float64
}

// Grid is a value for each cell, north row first. A missing value is NaN.
type Grid struct {
	Frame
	Values []float64
}

// Field is a grid whose values are computed as they are asked for, so that writing it takes no memory.
type Field struct {
	Frame
	At func(cell int) float64
}

// Field returns the grid as a field.
func (g *Grid) Field() Field { return Field{g.Frame, func(cell int) float64 { return g.Values[cell] }} }

// At returns a cell's value, which is missing beyond the grid.
func (g *Grid) At(column, row int) float64 {
	if column < 0 || column >= g.Columns || row < 0 || row >= g.Rows {
		return math.NaN()
	}
	return g.Values[row*g.Columns+column]
}

// Cells returns how many there are.
func (f Frame) Cells() int { return f.Columns * f.Rows }

// Locate returns the column and row that hold a point, if any do.
func (f Frame) Locate(x, y float64) (column, row int, ok bool) {
	across, down := math.Floor((x-f.West)/f.CellSize), math.Floor((f.North()-y)/f.CellSize)
	if !(across >= 0 && across < float64(f.Columns) && down >= 0 && down < float64(f.Rows)) {
		return 0, 0, false
	}
	return int(across), int(down), true
}

// offset is origin + cells × size. Its conversion keeps the compiler from
// fusing the two steps, as it would on only some processors.
func (f Frame) offset(origin, cells float64) float64 { return origin + float64(cells*f.CellSize) }

// North returns the top edge.
func (f Frame) North() float64 { return f.offset(f.South, float64(f.Rows)) }

// East returns the right edge.
func (f Frame) East() float64 { return f.offset(f.West, float64(f.Columns)) }

// Centre returns the middle of a cell.
func (f Frame) Centre(column, row int) (x, y float64) {
	return f.offset(f.West, float64(column)+0.5), f.offset(f.North(), -float64(row)-0.5)
}

// Bounds returns what the frame covers.
func (f Frame) Bounds() Bounds { return Bounds{f.West, f.South, f.East(), f.North()} }

// Extent describes the frame for a message.
func (f Frame) Extent() string { return f.Bounds().String() }
