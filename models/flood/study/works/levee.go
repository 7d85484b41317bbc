package works

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/units"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// nearCentre is a share of a cell. A levee whose points are all so near to centres names cells, and draws no line.
const nearCentre = 1.0 / 20

// A leveePlan gathers a scenario's levees, before they are laid on the terrain together.
type leveePlan struct {
	lines           []walls.Piece
	surveyed, named []walls.Mark
}

// LayLevees puts lines on the faces between cells, and raises the cells that are named. It says in words what each levee changed.
func (g *Ground) LayLevees(files []LeveeFile, river *hydro.River) (built *walls.Layout, changes []string, err error) {
	var drawn leveePlan
	levees := make([]*walls.Levee, len(files))
	for i, written := range files {
		if levees[i], err = g.addLevee(written, &drawn); err != nil {
			return nil, nil, fmt.Errorf("levee %d: %w", i+1, err)
		}
	}
	terrain := river.Terrain
	land := terrain.Bed
	surveyed, alone := walls.Join(drawn.surveyed)
	named, _ := walls.Join(drawn.named)
	raised := g.raiseCells(&terrain, slices.Concat(drawn.named, alone))
	built = walls.Lay(terrain, land, slices.Concat(drawn.lines, surveyed, walls.ToCellsSides(named)), mouths(river))
	for i, levee := range levees {
		height := g.heightAsWritten(files[i])
		switch {
		case raised[levee] > 0 && levee.Whole:
			changes = append(changes, fmt.Sprintf("%d levee cells raised %s", raised[levee], height))
		case raised[levee] > 0 || !levee.Whole && built.Stands(levee):
			changes = append(changes, "a levee raised "+height)
		default:
			return nil, nil, fmt.Errorf("levee %d: no ground would rise %s; crest is an elevation, and raise a height", i+1, height)
		}
	}
	return built, changes, nil
}

func (g *Ground) heightAsWritten(f LeveeFile) string {
	if f.Crest != nil {
		return fmt.Sprintf("to %v %s", *f.Crest, g.Height.Name)
	}
	return fmt.Sprintf("by %v %s", *f.Raise, g.Height.Name)
}

func (g *Ground) addLevee(f LeveeFile, drawn *leveePlan) (levee *walls.Levee, err error) {
	switch {
	case (f.Crest == nil) == (f.Raise == nil):
		return nil, errors.New("give either crest or raise")
	case f.Crest != nil:
		levee, err = &walls.Levee{Height: g.Height.ToSI(*f.Crest)}, g.Height.AboveDatum("crest", *f.Crest)
	default:
		levee, err = &walls.Levee{Height: g.Height.ToSI(*f.Raise), Raised: true}, units.Within("raise", *f.Raise, 0.001, g.Height.Widened(units.MaxHeight))
	}
	if err != nil {
		return nil, err
	}
	points, err := g.leveePoints(f)
	if err != nil {
		return nil, err
	}
	offCentre := func(p walls.Point) bool {
		if f.Line != nil { // it must be a mere dot
			return p.Distance(points[0].Centre()) > nearCentre
		}
		return p.Distance(p.Centre()) > nearCentre
	}
	marks := &drawn.surveyed
	if levee.Whole = !slices.ContainsFunc(points, offCentre); levee.Whole {
		marks = &drawn.named
	} else if f.Line != nil {
		drawn.lines = append(drawn.lines, walls.Line(points, levee)...)
		return levee, nil
	}
	for _, p := range points {
		if levee.Whole {
			p = p.Centre()
		}
		*marks = append(*marks, walls.Mark{Point: p, Levee: levee})
	}
	return levee, nil
}

// leveePoints returns those of a line in their order, or those of a table.
func (g *Ground) leveePoints(f LeveeFile) (points []walls.Point, err error) {
	var written []Point
	switch {
	case len(f.Line) >= 2 && f.Cells == "" && f.Where == nil:
		written, err = g.pointsOfLine(f.Line)
	case f.Cells != "" && f.Line == nil:
		written, err = g.ReadCells(f)
	default:
		err = errors.New("give either a line of two or more points, or a file of cells")
	}
	for _, p := range written {
		points = append(points, p.OnGrid(g.Frame))
	}
	return points, err
}

func (g *Ground) pointsOfLine(line [][]float64) (points []Point, err error) {
	for i, written := range line {
		if len(written) != 2 {
			return nil, fmt.Errorf("point %d is not [x, y]", i+1)
		}
		points = append(points, g.withinEdges(Point{written[0], written[1]}))
		if _, inside := g.CellAt(points[i]); !inside {
			return nil, fmt.Errorf("point %d is off the terrain, which covers %s", i+1, g.Frame.Extent())
		}
	}
	return points, nil
}

// withinEdges moves a point that lies on the terrain's east or south edge, which belongs to no cell, just inside it.
func (g *Ground) withinEdges(p Point) Point {
	at, hair := p.OnGrid(g.Frame), g.Frame.CellSize/1000
	if math.Abs(at.X-float64(g.Frame.Columns)) < 1e-6 {
		p.X -= hair
	}
	if math.Abs(at.Y-float64(g.Frame.Rows)) < 1e-6 {
		p.Y += hair
	}
	return p
}

// raiseCells gives a terrain beds of its own, and returns how many each levee has raised.
// It measures from the land, so that a cell where two levees meet is not raised twice.
func (g *Ground) raiseCells(terrain *hydro.Terrain, marks []walls.Mark) map[*walls.Levee]int {
	land, counts, seen := terrain.Bed, map[*walls.Levee]int{}, map[walls.Mark]bool{}
	if len(marks) > 0 {
		terrain.Bed = slices.Clone(land)
	}
	for _, m := range marks {
		cell := int(m.Y)*g.Frame.Columns + int(m.X)
		if crest := m.Crest(land[cell]); land[cell] < hydro.Wall && crest > land[cell] && !seen[m] {
			terrain.Bed[cell], seen[m] = max(terrain.Bed[cell], crest), true
			counts[m.Levee]++
		}
	}
	return counts
}

// mouths returns the cells by which water enters or leaves.
func mouths(river *hydro.River) (cells []int) {
	for _, outlet := range WaysOut(river) {
		cells = append(cells, outlet.Cell)
	}
	for _, inflow := range river.Inflows {
		cells = append(cells, inflow.Cells...)
	}
	return cells
}

// LeveeFile is a table [[scenario.levee]] of a study file.
type LeveeFile struct {
	Line  [][]float64    `toml:"line"`
	Cells string         `toml:"cells"`
	Where map[string]any `toml:"where"`
	Crest *float64       `toml:"crest"`
	Raise *float64       `toml:"raise"`
}
