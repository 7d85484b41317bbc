package works

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/units"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// Point is a place in the study's map coordinates.
type Point struct{ X, Y float64 }

// Distance is in the unit of those coordinates.
func (p Point) Distance(to Point) float64 {
	return math.Sqrt(float64((to.X-p.X)*(to.X-p.X)) + float64((to.Y-p.Y)*(to.Y-p.Y)))
}

func (g *Ground) centreOf(cell int) (p Point) {
	p.X, p.Y = g.Frame.Centre(cell%g.Frame.Columns, cell/g.Frame.Columns)
	return p
}

// OnGrid returns a place on the map as package walls has it.
func (p Point) OnGrid(frame grid.Frame) walls.Point {
	return walls.Point{X: (p.X - frame.West) / frame.CellSize, Y: (frame.North() - p.Y) / frame.CellSize}
}

// cellOnOwnSide returns the cell that takes or gives the water at a point in another.
// It reports false if the two are parted all the same, for want of any cell on that side.
func (g *Ground) cellOnOwnSide(at Point, home int) (cell int, found bool) {
	if g.Levees == nil {
		return home, true
	}
	spot := g.Levees.Spot(at.OnGrid(g.Frame))
	return spot.Cell, spot.Floor <= max(spot.Bed, g.Levees.Terrain.Bed[home])+lowestLevee
}

// wallBetween returns the crest of the highest wall between two cells, or -Inf.
func (g *Ground) wallBetween(a, b int) float64 {
	if g.Levees == nil {
		return math.Inf(-1)
	}
	return g.Levees.WallBetween(a, b)
}

func (g *Ground) leveeRaises(cell int) bool { return g.Levees != nil && g.Levees.Raises(cell) }

// CellAt returns the cell under a point.
func (g *Ground) CellAt(p Point) (cell int, inside bool) {
	column, row, inside := g.Frame.Locate(p.X, p.Y)
	return row*g.Frame.Columns + column, inside
}

// Ground is what is known of the land on which works are laid. Its methods do not change it.
type Ground struct {
	Frame          grid.Frame
	Length, Height units.Unit     // in which the study file gives coordinates and heights
	FlowUnit       string         // as the study file has it, since only a pump needs one
	Baseline       *hydro.Terrain // before any scenario's changes
	Levees         *walls.Layout  // the scenario's, once they are laid, or nil
	// ReadCells returns the points of a levee that lists them in a file.
	ReadCells func(LeveeFile) ([]Point, error)
}
