package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

func (l *loader) buildLevees(f scenarioFile, s *Scenario) error {
	if l.built = (earthworks{}); len(f.Levees) == 0 {
		return nil
	}
	land := s.Site.River.Terrain.Bed
	bed := slices.Clone(land)
	s.Site.River.Terrain.Bed, l.built = bed, earthworks{levees: f.Levees, land: land, bed: bed, joins: linesByCell{}, joints: linesByCell{}, named: map[int]bool{}}
	for i, levee := range f.Levees {
		change, err := l.buildLevee(levee, land, bed)
		if err != nil {
			return fmt.Errorf("levee %d: %w", i+1, err)
		}
		s.Changes = append(s.Changes, change)
	}
	l.joinSections()
	l.besideLevees(&s.Site)
	return nil
}

// buildLevee measures from the land, so that a cell where two levees meet is not raised twice.
func (l *loader) buildLevee(f levee, land, bed []float64) (change string, err error) {
	var raised func(bed float64) float64
	switch {
	case (f.Crest == nil) == (f.Raise == nil):
		return "", errors.New("give either crest or raise")
	case f.Crest != nil:
		raised = func(float64) float64 { return l.elevation.toSI(*f.Crest) }
		change, err = fmt.Sprintf("to %v", *f.Crest), checkBounds(l.elevation.aboveDatum("crest", *f.Crest))
	default:
		raised = func(bed float64) float64 { return bed + l.elevation.toSI(*f.Raise) }
		change, err = fmt.Sprintf("by %v", *f.Raise), checkBounds(bound{"raise", *f.Raise, 0.001, l.elevation.widened(maxHeight)})
	}
	if err != nil {
		return "", err
	}
	cells, err := l.leveeCells(f)
	if err != nil {
		return "", err
	}
	slices.Sort(cells)
	count := 0
	for _, cell := range slices.Compact(cells) {
		if bed[cell] < hydro.Wall && raised(land[cell]) > land[cell] {
			bed[cell] = max(bed[cell], raised(land[cell]))
			count++
		}
	}
	if count == 0 {
		return "", fmt.Errorf("no cell would rise %s %s; crest is an elevation, and raise a height", change, l.elevation.Name)
	}
	return fmt.Sprintf("%d levee cells raised %s %s", count, change, l.elevation.Name), nil
}

func (l *loader) leveeCells(f levee) ([]int, error) {
	switch {
	case len(f.Line) >= 2 && f.Cells == "" && f.Where == nil:
		return l.cellsAlong(f.Line)
	case f.Cells != "" && f.Line == nil:
		return l.cellsListed(f)
	}
	return nil, errors.New("give either a line of two or more points, or a file of cells")
}

// cellsAlong returns the cells that a line passes through. They touch at sides or corners,
// and water crosses only sides, so the chain is tight.
func (l *loader) cellsAlong(line [][]float64) ([]int, error) {
	var cells []int
	var column, row int
	for i, to := range line {
		if len(to) != 2 {
			return nil, fmt.Errorf("point %d is not [x, y]", i+1)
		}
		lastColumn, lastRow, ok := l.Frame.Locate(to[0], to[1])
		if !ok {
			return nil, fmt.Errorf("point %d is off the terrain, which covers %s", i+1, l.Frame.Extent())
		}
		if i == 0 {
			column, row = lastColumn, lastRow
			cells = append(cells, row*l.Frame.Columns+column)
		}
		for column != lastColumn || row != lastRow {
			from, size := line[i-1], l.Frame.CellSize
			across := leaves(column, lastColumn, (from[0]-l.Frame.West)/size, (to[0]-from[0])/size)
			down := leaves(row, lastRow, (l.Frame.North()-from[1])/size, (from[1]-to[1])/size)
			if across <= down {
				column += cmp.Compare(lastColumn, column)
			}
			if down <= across {
				row += cmp.Compare(lastRow, row)
			}
			cells = append(cells, row*l.Frame.Columns+column)
		}
	}
	return cells, nil
}

// leaves returns the share of its way at which a line leaves a column, or a row, for the last one. Its start and span are in cells.
func leaves(column, last int, start, span float64) float64 {
	switch {
	case column < last:
		return (float64(column+1) - start) / span
	case column > last:
		return (float64(column) - start) / span
	}
	return math.Inf(1)
}
