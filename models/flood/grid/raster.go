package grid

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// slackCells is how far two edges may lie apart and be the same, since GIS programs round sizes differently.
const slackCells = 0.01

// Raster is a grid whose cells are read on demand. They need not be square, nor lie north up.
type Raster struct {
	Columns, Rows int
	Bounds
	System *crs.System // nil if the file does not say
	// Heights is all that the file, and those beside it, say of its unit and datum. They may disagree.
	Heights []crs.Heights
	Holds   string // such as Depths; empty if the file does not say

	sidecarHeights []crs.Heights // those of the Heights that its .aux.xml file gave

	place placing
	// inDegrees makes Sample take a longitude and those whole turns from it for one.
	inDegrees bool
	// Cells are stored in blocks, which are numbered row by row.
	blockColumns, blockRows int
	readBlock               func(block int, visit rowVisitor) error
	tiff                    *tiffCells // nil for an ASCII grid
	whole                   *Grid      // if it is in memory already
}

// A rowVisitor is given each row of a block, from the top, and may ask for its values.
type rowVisitor func(row int, value func(column int) float64)

// Bounds is a rectangle on a map.
type Bounds struct{ West, South, East, North float64 }

func (b Bounds) String() string {
	return fmt.Sprintf("x %.10g to %.10g and y %.10g to %.10g", b.West, b.East, b.South, b.North)
}

// Distance returns how far outside a point lies along either axis, or 0.
func (b Bounds) Distance(x, y float64) float64 {
	return max(b.West-x, x-b.East, b.South-y, y-b.North, 0)
}

// Union returns the least rectangle that holds two.
func (b Bounds) Union(other Bounds) Bounds {
	return Bounds{min(b.West, other.West), min(b.South, other.South), max(b.East, other.East), max(b.North, other.North)}
}

// Overlaps reports whether two rectangles have a point in common.
func (b Bounds) Overlaps(other Bounds) bool {
	return b.West <= other.East && other.West <= b.East && b.South <= other.North && other.South <= b.North
}

// A ConvertError refuses a file that a GDAL command can make readable.
type ConvertError struct {
	Problem string
	Command string // to be followed by the names of the file and of a new GeoTIFF
}

func (e *ConvertError) Error() string { return e.Problem }

// Raster returns the grid as a raster.
func (g *Grid) Raster() *Raster {
	return &Raster{
		Columns: g.Columns, Rows: g.Rows, Bounds: g.Bounds(), whole: g,
		place: placing{x: g.West, xByColumn: g.CellSize, y: g.North(), yByRow: -g.CellSize}, blockColumns: g.Columns, blockRows: 1,
		readBlock: func(row int, visit rowVisitor) error {
			visit(0, func(column int) float64 { return g.Values[row*g.Columns+column] })
			return nil
		},
	}
}

// CellSize returns the shorter side of a cell.
func (r *Raster) CellSize() float64 { return min(r.place.sides()) }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func (r *Raster) blocksAcross() int { return ceilDiv(r.Columns, r.blockColumns) }

func (r *Raster) blocks() int { return r.blocksAcross() * ceilDiv(r.Rows, r.blockRows) }

// Read returns every cell, and not a copy if the raster is a grid's. They must be square, not turned, and at most MaxCells.
func (r *Raster) Read() (*Grid, error) {
	if r.whole != nil {
		return r.whole, nil
	}
	if r.place.turned() {
		return nil, &ConvertError{"the grid is rotated", warp + " -ot Float32 -dstnodata -9999"}
	}
	width, height := r.place.sides()
	if math.Abs(width-height)*float64(r.Rows) > slackCells*width {
		return nil, &ConvertError{fmt.Sprintf("cells of %v by %v are not square", width, height), fmt.Sprintf("gdalwarp -tr %[1]v %[1]v", r.CellSize())}
	}
	if r.Columns*r.Rows > MaxCells {
		return nil, fmt.Errorf("%d × %d cells are more than the limit of %d; clip the grid", r.Columns, r.Rows, MaxCells)
	}
	g := &Grid{Frame{r.Columns, r.Rows, r.West, r.South, width}, make([]float64, r.Columns*r.Rows)}
	return g, onAllCores(r.blocks(), func(block int) error {
		left, top := block%r.blocksAcross()*r.blockColumns, block/r.blocksAcross()*r.blockRows
		return r.readBlock(block, func(row int, value func(int) float64) {
			for column := range min(r.blockColumns, r.Columns-left) {
				g.Values[r.northUp(left+column, top+row)] = value(column)
			}
		})
	})
}

// northUp returns the number of a stored cell in a Grid.
func (r *Raster) northUp(column, row int) int {
	if r.place.xByColumn < 0 {
		column = r.Columns - 1 - column
	}
	if r.place.yByRow > 0 {
		row = r.Rows - 1 - row
	}
	return row*r.Columns + column
}

// covers reports whether a point lies in one of the cells.
func (r *Raster) covers(x, y float64) bool {
	across, down := r.place.locate(x, y)
	return across >= 0 && across < float64(r.Columns) && down >= 0 && down < float64(r.Rows)
}

// Sample returns the value of the cell under each point, or NaN where there is none.
// It reads each block that it needs once, and holds one row of it at a time.
func (r *Raster) Sample(xs, ys []float64) ([]float64, error) {
	type probe struct{ row, column, point int32 } // within its block
	values, byBlock := slices.Repeat([]float64{math.NaN()}, len(xs)), map[int][]probe{}
	var blocks []int
	for i := range xs {
		x := xs[i]
		if r.inDegrees {
			x += r.TurnsToward(x)
		}
		if r.covers(x, ys[i]) {
			across, down := r.place.locate(x, ys[i])
			column, row := int(across), int(down)
			block := row/r.blockRows*r.blocksAcross() + column/r.blockColumns
			if byBlock[block] == nil {
				blocks = append(blocks, block)
			}
			byBlock[block] = append(byBlock[block], probe{int32(row % r.blockRows), int32(column % r.blockColumns), int32(i)})
		}
	}
	return values, onAllCores(len(blocks), func(i int) error {
		probes := byBlock[blocks[i]]
		slices.SortFunc(probes, func(a, b probe) int { return cmp.Compare(a.row, b.row) })
		return r.readBlock(blocks[i], func(row int, value func(int) float64) {
			for ; len(probes) > 0 && int(probes[0].row) == row; probes = probes[1:] {
				values[probes[0].point] = value(int(probes[0].column))
			}
		})
	})
}

func onAllCores(count int, do func(index int) error) error {
	var group errgroup.Group
	cores := runtime.GOMAXPROCS(0)
	for first := range cores {
		group.Go(func() (err error) {
			for i := first; i < count && err == nil; i += cores {
				err = do(i)
			}
			return err
		})
	}
	return group.Wait()
}
