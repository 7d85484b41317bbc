package study

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// maxTypicalGap, in metres, is how far the typical building's ground may lie from
	// the terrain. More means another unit or datum, not a coarse grid.
	maxTypicalGap = 5
	// maxCommonShift, in metres, is how far most grounds may lie to one side of the terrain. Surveys
	// differ by less, and most datums by more. A large cell gets a two-hundredth of its side too.
	maxCommonShift = 0.25
	// fewGrounds may lie to one side by chance.
	fewGrounds = 7
	// maxGroundGap, in metres, is how far one building's ground may lie beyond the heights
	// of its cell and the eight around it. A large cell hides more, and gets a fiftieth of its side too.
	maxGroundGap = 3
	// seaLevelSlack, in metres, is how near to 0 that terrain must come for a ground of exactly 0 to be believed.
	seaLevelSlack = 0.5
)

// grounds is the buildings' own ground heights.
type grounds struct {
	metres []float64 // NaN where a building has none
	column string    // empty if all are NaN
	unit   Unit
}

func readGrounds(c *columns) grounds {
	column, unit, ok := lengthColumn(c.Table, "ground")
	if !ok {
		return grounds{slices.Repeat([]float64{math.NaN()}, c.Len()), "", metre}
	}
	c.checkUnitsAgree("ground", heightRounding)
	return grounds{converted(c.optional(column, unit.widened(minElevation), unit.widened(maxElevation)), unit, metre), column, unit}
}

// ground stands the buildings on the baseline's terrain.
func (l *loader) ground(c *columns) (err error) {
	l.grounds = readGrounds(c)
	if c.err != nil {
		return c.err
	}
	l.baseline.Site.Plots, err = l.plotsOn(&l.baseline.Site.River.Terrain)
	return err
}

// plotsOn finds each building's cell and ground.
func (l *loader) plotsOn(terrain *hydro.Terrain) ([]sim.Plot, error) {
	plots, beds := make([]sim.Plot, len(l.Buildings)), make([]float64, len(l.Buildings))
	for row := range plots {
		cell, err := l.cellOf(terrain, row)
		if err != nil {
			return nil, l.inventory.Errorf(row, "building %q %w", l.Buildings[row].ID, err)
		}
		plots[row], beds[row] = sim.Plot{Spot: terrain.Middle(cell), Ground: orElse(l.grounds.metres[row], terrain.Bed[cell])}, terrain.Bed[cell]
	}
	if err := l.checkGroundsAsAWhole(beds, terrain.CellSize); err != nil {
		return nil, err
	}
	for row, plot := range plots {
		lowest, highest := l.heightsAround(terrain, plot.Cell)
		if err := l.checkGround(row, lowest, highest, terrain.CellSize); err != nil {
			return nil, err
		}
	}
	return plots, nil
}

// checkGround compares a building's own ground, if it has one, with the terrain's heights around it.
func (l *loader) checkGround(row int, lowest, highest, cellMetres float64) error {
	ground, unit := l.grounds.metres[row], l.grounds.unit
	if gap := max(lowest-ground, ground-highest); gap > maxGroundGap+cellMetres/50 || ground == 0 && gap > seaLevelSlack {
		return l.inventory.Errorf(row, "%s is %.6g, but the terrain around building %q lies between %.1f and %.1f; correct it, or empty it to use the terrain",
			l.grounds.column, ground/unit.SI, l.Buildings[row].ID, lowest/unit.SI, highest/unit.SI)
	}
	return nil
}

// cellOf returns the cell whose water a building has. An error completes a sentence about the building.
func (l *loader) cellOf(terrain *hydro.Terrain, row int) (int, error) {
	b, ground, blocks := l.Buildings[row], l.grounds.metres[row], l.file.Terrain.Blocks
	across, down, ok := l.Frame.Locate(b.X, b.Y)
	if !ok {
		return 0, fmt.Errorf("at (%.10g, %.10g) is off the terrain, which covers %s%s", b.X, b.Y, l.Frame.Extent(), degreesHint(b))
	}
	cell := down*l.Frame.Columns + across
	top := terrain.Bed[cell]
	if top >= hydro.Wall {
		if foot := l.footOfBlock(terrain, cell); foot != cell && blocks != nil && *blocks {
			return foot, nil
		}
		return 0, errors.New("stands where the terrain has no data; if the buildings were cut out of it, set terrain.blocks = true")
	}
	onTop := ground > top-float64(wallHeight(terrain)/2)
	if blocks != nil && !*blocks || blocks == nil && onTop {
		return cell, nil
	}
	foot := l.footOfBlock(terrain, cell)
	switch height := (top - terrain.Bed[foot]) / l.elevation.SI; {
	case foot == cell:
	case onTop:
		return 0, fmt.Errorf("has its %s on the roof of its block, %.1f %s above the ground; correct it, or empty it to use the terrain", l.grounds.column, height, l.elevation.Name)
	case blocks == nil && math.IsNaN(ground):
		return 0, fmt.Errorf("stands on a block of terrain, %.1f %s above all around it. Set terrain.blocks = true if such blocks are the buildings themselves, "+
			"or false if they are land", height, l.elevation.Name)
	}
	return foot, nil
}

// checkGroundsAsAWhole refuses grounds that have another unit or datum than the terrain under them.
func (l *loader) checkGroundsAsAWhole(beds []float64, cellMetres float64) error {
	var above, apart []float64
	for row, ground := range l.grounds.metres {
		if gap := ground - beds[row]; !math.IsNaN(gap) {
			above, apart = append(above, gap), append(apart, math.Abs(gap))
		}
	}
	if len(above) <= fewGrounds {
		return nil
	}
	name, column, unit := l.inventory.Name(), l.grounds.column, l.grounds.unit
	if gap := median(apart); gap > maxTypicalGap+cellMetres/50 {
		return fmt.Errorf("%s: %s is typically %.0f %s from the terrain; check both units and the datum", name, column, gap/unit.SI, unit.Name)
	}
	if shift, found := commonShift(above, cellMetres); found {
		return fmt.Errorf("%s: %s is typically %.2f %s %s the terrain, as if they had two vertical datums; shift one to the other's, or remove the column to use the terrain",
			name, column, math.Abs(shift)/unit.SI, unit.Name, sideOf(shift))
	}
	return nil
}

// commonShift finds whether most of some differences in height lie to one side, by more than two surveys of one place do.
func commonShift(metres []float64, cellMetres float64) (shift float64, found bool) {
	if len(metres) <= fewGrounds {
		return 0, false
	}
	slices.Sort(metres)
	shift, oneSided := metres[len(metres)/2], metres[len(metres)/4] > 0 || metres[len(metres)*3/4] < 0
	return shift, oneSided && math.Abs(shift) > maxCommonShift+cellMetres/200
}

func sideOf(shift float64) string {
	if shift < 0 {
		return "below"
	}
	return "above"
}

func degreesHint(b Building) string {
	if math.Abs(b.X) > 180 || math.Abs(b.Y) > 90 {
		return ""
	}
	return "; if these are degrees, call their columns longitude and latitude"
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
