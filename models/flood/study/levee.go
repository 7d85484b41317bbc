package study

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// nearCentre is a share of a cell. A levee whose points are all so near to centres names cells, and draws no line.
const nearCentre = 1.0 / 20

// A sketch gathers a scenario's levees, before they are laid on the terrain together.
type sketch struct {
	lines           []walls.Piece
	surveyed, named []walls.Mark
}

// buildLevees puts lines on the faces between cells, and raises the cells that are named.
func (l *loader) buildLevees(f scenarioFile, s *Scenario) error {
	if l.built = nil; len(f.Levees) == 0 {
		return nil
	}
	var drawn sketch
	levees := make([]*walls.Levee, len(f.Levees))
	for i, written := range f.Levees {
		var err error
		if levees[i], err = l.sketchLevee(written, &drawn); err != nil {
			return fmt.Errorf("levee %d: %w", i+1, err)
		}
	}
	terrain := s.Site.River.Terrain
	land := terrain.Bed
	surveyed, alone := walls.Join(drawn.surveyed)
	named, _ := walls.Join(drawn.named)
	raised := l.raiseCells(&terrain, slices.Concat(drawn.named, alone))
	l.built = walls.Lay(terrain, land, slices.Concat(drawn.lines, surveyed, walls.ToCellsSides(named)), mouths(&s.Site.River))
	for i, levee := range levees {
		height := l.heightAsWritten(f.Levees[i])
		switch {
		case raised[levee] > 0 && levee.Whole:
			s.Changes = append(s.Changes, fmt.Sprintf("%d levee cells raised %s", raised[levee], height))
		case raised[levee] > 0 || !levee.Whole && l.built.Stands(levee):
			s.Changes = append(s.Changes, "a levee raised "+height)
		default:
			return fmt.Errorf("levee %d: no ground would rise %s; crest is an elevation, and raise a height", i+1, height)
		}
	}
	s.Site.River.Terrain, s.levees = l.built.Terrain, l.built
	l.standBesideLevees(s, land)
	l.noteCrests(s, land)
	return nil
}

func (l *loader) heightAsWritten(f levee) string {
	if f.Crest != nil {
		return fmt.Sprintf("to %v %s", *f.Crest, l.elevation.Name)
	}
	return fmt.Sprintf("by %v %s", *f.Raise, l.elevation.Name)
}

func (l *loader) sketchLevee(f levee, drawn *sketch) (levee *walls.Levee, err error) {
	switch {
	case (f.Crest == nil) == (f.Raise == nil):
		return nil, errors.New("give either crest or raise")
	case f.Crest != nil:
		levee, err = &walls.Levee{Height: l.elevation.toSI(*f.Crest)}, checkBounds(l.elevation.aboveDatum("crest", *f.Crest))
	default:
		levee, err = &walls.Levee{Height: l.elevation.toSI(*f.Raise), Raised: true}, checkBounds(bound{"raise", *f.Raise, 0.001, l.elevation.widened(maxHeight)})
	}
	if err != nil {
		return nil, err
	}
	if f.Lines != "" {
		return levee, l.sketchLines(f, levee, drawn)
	}
	points, err := l.leveePoints(f)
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

// sketchLines takes each line of a layer as if the study file had it.
func (l *loader) sketchLines(f levee, levee *walls.Levee, drawn *sketch) error {
	if f.Line != nil || f.Cells != "" {
		return errNoCourse
	}
	features, err := l.readPaths("lines", f.Lines, f.Layer, f.Where, layer.Lines)
	if err != nil {
		return err
	}
	for _, path := range slices.Concat(features...) {
		line := make([][]float64, len(path.X))
		for i, x := range path.X {
			line[i] = []float64{x, path.Y[i]}
		}
		corners, err := l.pointsOfLine(line)
		if err != nil {
			return fmt.Errorf("%s, in the line from (%.10g, %.10g): %w; clip the layer, or choose its lines with where", f.Lines, path.X[0], path.Y[0], err)
		}
		drawn.lines = append(drawn.lines, walls.Line(l.allOnGrid(corners), levee)...)
	}
	return nil
}

var errNoCourse = errors.New("give either a line of two or more points, or a file of cells, or a layer of lines")

// leveePoints returns those of a line in their order, or those of a table.
func (l *loader) leveePoints(f levee) (_ []walls.Point, err error) {
	var written []point
	switch {
	case f.Layer != "":
		err = errors.New("layer goes with the key lines")
	case len(f.Line) >= 2 && f.Cells == "" && f.Where == nil:
		written, err = l.pointsOfLine(f.Line)
	case f.Cells != "" && f.Line == nil:
		written, err = l.pointsListed(f)
	default:
		err = errNoCourse
	}
	return l.allOnGrid(written), err
}

func (l *loader) allOnGrid(written []point) (points []walls.Point) {
	for _, p := range written {
		points = append(points, l.onGrid(p))
	}
	return points
}

func (l *loader) pointsOfLine(line [][]float64) (points []point, err error) {
	for i, written := range line {
		if len(written) != 2 {
			return nil, fmt.Errorf("point %d is not [x, y]", i+1)
		}
		points = append(points, l.withinEdges(point{written[0], written[1]}))
		if _, inside := l.cellAt(points[i]); !inside {
			return nil, fmt.Errorf("point %d is off the terrain, which covers %s", i+1, l.Frame.Extent())
		}
	}
	return points, nil
}

// withinEdges moves a point that lies on the terrain's east or south edge, which belongs to no cell, just inside it.
func (l *loader) withinEdges(p point) point {
	at, hair := l.onGrid(p), l.Frame.CellSize/1000
	if math.Abs(at.X-float64(l.Frame.Columns)) < 1e-6 {
		p.x -= hair
	}
	if math.Abs(at.Y-float64(l.Frame.Rows)) < 1e-6 {
		p.y += hair
	}
	return p
}

// raiseCells gives a terrain beds of its own, and returns how many each levee has raised.
// It measures from the land, so that a cell where two levees meet is not raised twice.
func (l *loader) raiseCells(terrain *hydro.Terrain, marks []walls.Mark) map[*walls.Levee]int {
	land, counts, seen := terrain.Bed, map[*walls.Levee]int{}, map[walls.Mark]bool{}
	if len(marks) > 0 {
		terrain.Bed = slices.Clone(land)
	}
	for _, m := range marks {
		cell := int(m.Y)*l.Frame.Columns + int(m.X)
		if crest := m.Crest(land[cell]); land[cell] < hydro.Wall && crest > land[cell] && !seen[m] {
			terrain.Bed[cell], seen[m] = max(terrain.Bed[cell], crest), true
			counts[m.Levee]++
		}
	}
	return counts
}

// mouths returns the cells by which water enters or leaves.
func mouths(river *hydro.River) (cells []int) {
	for _, outlet := range waysOut(river) {
		cells = append(cells, outlet.Cell)
	}
	for _, inflow := range river.Inflows {
		cells = append(cells, inflow.Cells...)
	}
	return cells
}
