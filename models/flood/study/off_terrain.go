package study

import (
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/study/works"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// OffTerrain is the buildings that a study leaves out because it has no ground under them. They are in none of its results.
type OffTerrain struct {
	IDs   []string `json:"ids"`
	Value float64  `json:"value"`
}

// leaveOutOffTerrain drops those from the inventory, if the study asks for that.
func (l *loader) leaveOutOffTerrain(c *table.Reader) error {
	switch rule := l.file.Buildings.OffTerrain; strings.ToLower(rule) {
	case "":
		return nil
	case "leave out":
	default:
		return fmt.Errorf(`buildings.off_terrain is %q, but can only be "leave out"`, rule)
	}
	structures, contents := c.OptionalFloats("val_struct", 0, maxValue), c.OptionalFloats("val_cont", 0, maxValue)
	if c.Err != nil {
		return c.Err
	}
	all, priced, off := l.Buildings, l.baseline.Portfolio.Buildings, new(OffTerrain)
	l.Buildings, l.baseline.Portfolio.Buildings = nil, nil
	c.Keep(func(row int) bool {
		if !l.hasGroundUnder(all[row]) {
			off.IDs, off.Value = append(off.IDs, all[row].ID), off.Value+table.OrElse(structures[row], 0)+table.OrElse(contents[row], 0)
			return false
		}
		l.Buildings, l.baseline.Portfolio.Buildings = append(l.Buildings, all[row]), append(l.baseline.Portfolio.Buildings, priced[row])
		return true
	})
	if len(l.Buildings) == 0 {
		return fmt.Errorf("%s: every building is off the %s, as the first is at (%.10g, %.10g); the study covers %s%s",
			c.Name(), l.gridKey(), all[0].X, all[0].Y, l.Frame.Extent(), degreesHint(all[0]))
	}
	if len(off.IDs) > 0 {
		l.OffTerrain = off
	}
	return nil
}

func (l *loader) hasGroundUnder(b Building) bool {
	if bounds := l.Frame.Bounds(); l.file.Maps != nil {
		if l.inDegrees() {
			b.X += bounds.TurnsToward(b.X)
		}
		return bounds.Distance(b.X, b.Y) == 0
	}
	terrain, blocks := &l.baseline.Site.River.Terrain, l.file.Terrain.Blocks
	cell, inside := l.works().CellAt(works.Point{X: b.X, Y: b.Y})
	if !inside || terrain.Bed[cell] < hydro.Wall {
		return inside
	}
	// A small hole may be the building itself. Dropping all such would lose a town in silence.
	return (blocks == nil || *blocks) && l.works().FootOfBlock(terrain, cell) != cell
}
