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

// Raster is a grid whose cells are read on demand. They need not be square.
type Raster struct {
	Columns, Rows int
	Bounds
	System     *crs.System // nil if the file does not say
	HeightUnit crs.Unit    // zero if the file does not say

	cellWidth, cellHeight float64
	// Cells are stored in blocks, which are numbered row by row from the north-west.
	blockColumns, blockRows int
	readBlock               func(block int, visit rowVisitor) error
	tiff                    *tiffCells // nil for an ASCII grid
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

// A ConvertError refuses a file that a GDAL command can make readable.
type ConvertError struct {
	Problem string
	Command string // to be followed by the names of the file and of a new GeoTIFF
}

func (e *ConvertError) Error() string { return e.Problem }

// Raster returns the grid as a raster.
func (g *Grid) Raster() *Raster {
	return &Raster{
		Columns: g.Columns, Rows: g.Rows, Bounds: g.Bounds(),
		cellWidth: g.CellSize, cellHeight: g.CellSize, blockColumns: g.Columns, blockRows: 1,
		readBlock: func(row int, visit rowVisitor) error {
			visit(0, func(column int) float64 { return g.Values[row*g.Columns+column] })
			return nil
		},
	}
}

// CellSize returns the shorter side of a cell.
func (r *Raster) CellSize() float64 { return min(r.cellWidth, r.cellHeight) }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func (r *Raster) blocksAcross() int { return ceilDiv(r.Columns, r.blockColumns) }

func (r *Raster) blocks() int { return r.blocksAcross() * ceilDiv(r.Rows, r.blockRows) }

// Read returns every cell. They must be square, and at most MaxCells.
func (r *Raster) Read() (*Grid, error) {
	if math.Abs(r.cellWidth-r.cellHeight)*float64(r.Rows) > slackCells*r.cellWidth {
		return nil, &ConvertError{fmt.Sprintf("cells of %v by %v are not square", r.cellWidth, r.cellHeight), fmt.Sprintf("gdalwarp -tr %[1]v %[1]v", r.CellSize())}
	}
	if r.Columns*r.Rows > MaxCells {
		return nil, fmt.Errorf("%d × %d cells are more than the limit of %d; clip the grid", r.Columns, r.Rows, MaxCells)
	}
	g := &Grid{Frame{r.Columns, r.Rows, r.West, r.South, r.cellWidth}, make([]float64, r.Columns*r.Rows)}
	return g, onAllCores(r.blocks(), func(block int) error {
		left, top := block%r.blocksAcross()*r.blockColumns, block/r.blocksAcross()*r.blockRows
		return r.readBlock(block, func(row int, value func(int) float64) {
			for column := range min(r.blockColumns, r.Columns-left) {
				g.Values[(top+row)*r.Columns+left+column] = value(column)
			}
		})
	})
}

// Sample returns the value of the cell under each point, or NaN where there is none.
// It reads each block that it needs once, and holds one row of it at a time.
func (r *Raster) Sample(xs, ys []float64) ([]float64, error) {
	type probe struct{ row, column, point int32 } // within its block
	values, byBlock := slices.Repeat([]float64{math.NaN()}, len(xs)), map[int][]probe{}
	var blocks []int
	for i := range xs {
		across, down := math.Floor((xs[i]-r.West)/r.cellWidth), math.Floor((r.North-ys[i])/r.cellHeight)
		if across >= 0 && across < float64(r.Columns) && down >= 0 && down < float64(r.Rows) {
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
