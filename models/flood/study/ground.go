package study

import (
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
	// maxGroundGap, in metres, is how far one building's ground may lie beyond the heights
	// of its cell and the eight around it. A large cell hides more, and gets a fiftieth of its side too.
	maxGroundGap = 3
	// seaLevelSlack, in metres, is how near to 0 that terrain must come for a ground of exactly 0 to be believed.
	seaLevelSlack = 0.5
)

// readGrounds returns each building's ground in metres, or NaN.
func readGrounds(c *columns) (grounds []float64, column string, unit Unit) {
	column, unit, ok := lengthColumn(c.Table, "ground")
	if !ok {
		return slices.Repeat([]float64{math.NaN()}, c.Len()), "", metre
	}
	c.checkUnitsAgree("ground", heightRounding)
	return converted(c.optional(column, minElevation, maxElevation), unit, metre), column, unit
}

// ground finds each building's cell and ground.
func (l *loader) ground(c *columns) error {
	grounds, column, unit := readGrounds(c)
	if c.err != nil {
		return c.err
	}
	site := &l.baseline.Site
	terrain, gaps := &site.River.Terrain, make([]float64, c.Len())
	for row, b := range l.Buildings {
		across, down, ok := l.Frame.Locate(b.X, b.Y)
		if !ok {
			return c.Errorf(row, "building %q at (%.10g, %.10g) is off the terrain, which covers %s%s", b.ID, b.X, b.Y, l.Frame.Extent(), degreesHint(b))
		}
		cell := down*l.Frame.Columns + across
		bed := terrain.Bed[cell]
		if bed >= hydro.Wall {
			return c.Errorf(row, "building %q stands where the terrain has no data", b.ID)
		}
		ground := orElse(grounds[row], bed)
		site.Plots, gaps[row] = append(site.Plots, sim.Plot{Cell: cell, Ground: ground}), math.Abs(ground-bed)
	}
	if gap := median(gaps); gap > maxTypicalGap+terrain.CellSize/50 {
		return fmt.Errorf("%s: %s is typically %.0f %s from the terrain; check both units and the datum", c.Name(), column, gap/unit.SI, unit.Name)
	}
	for row, plot := range site.Plots {
		lowest, highest := math.Inf(1), math.Inf(-1)
		for cell := range around(l.Frame, plot.Cell) {
			if bed := terrain.Bed[cell]; bed < hydro.Wall {
				lowest, highest = min(lowest, bed), max(highest, bed)
			}
		}
		if gap := max(lowest-plot.Ground, plot.Ground-highest); gap > maxGroundGap+terrain.CellSize/50 || plot.Ground == 0 && gap > seaLevelSlack {
			return c.Errorf(row, "%s is %.6g, but the terrain around building %q lies between %.1f and %.1f; correct it, or empty it to use the terrain",
				column, plot.Ground/unit.SI, l.Buildings[row].ID, lowest/unit.SI, highest/unit.SI)
		}
	}
	return nil
}

func degreesHint(b Building) string {
	if math.Abs(b.X) > 180 || math.Abs(b.Y) > 90 {
		return ""
	}
	return "; if these are degrees, call their columns longitude and latitude"
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
