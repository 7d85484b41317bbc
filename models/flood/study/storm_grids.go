package study

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// StormGrid is what a study keeps of another model's flood. A catalogue has thousands, so it keeps only what is wet.
type StormGrid struct {
	Buildings sim.WetBuildings
	// Cells is the bytes of sim.WetCells on the study's frame, whose levels are depths.
	Cells []byte

	wet, blank bool
	reach      grid.Bounds
}

func (f *CatalogueFile) asMaps() *mapsFile {
	return &mapsFile{Holds: f.Holds, Unit: f.Unit, CRS: f.CRS, Mounds: f.Mounds}
}

// gridsOf returns a catalogue's as maps that have no period.
func (l *loader) gridsOf(c *Catalogue) (maps []MappedFlood, err error) {
	for i := range c.Storms {
		file, err := l.folder.Open("its grid", c.Storms[i].gridFile)
		if err != nil {
			return nil, c.errorIn(&c.Storms[i], err)
		}
		_ = file.Close() // it was only read
		maps = append(maps, MappedFlood{File: c.Storms[i].gridFile})
	}
	return maps, nil
}

// stormGrid reads a file as if it were one of [maps].
func (l *loader) stormGrid(name string) (*StormGrid, error) {
	if g := l.stormGrids[name]; g != nil {
		return g, nil
	}
	own, err := l.readerOfGrids()
	if err != nil {
		return nil, err
	}
	flood, wet := MappedFlood{File: name}, make([]float64, l.Frame.Cells())
	if err := own.folder.Raster("its grid", name, func(r *grid.Raster) error { return own.readMap(r, &flood, 1, wet) }); err != nil {
		return nil, err
	}
	cells := sim.NewWetCells(l.Frame.Columns, 0)
	for cell := range wet {
		if depth := sim.LevelStep; wet[cell] > 0 {
			if flood.Cells != nil {
				depth = max(depth, float64(flood.Cells[cell]))
			}
			cells.Add(cell, hydro.Surface{Level: min(depth, units.MaxElevation)}, true)
		}
	}
	g := &StormGrid{Buildings: sim.WetOf(flood.Depths), Cells: cells.Encode(), blank: flood.blank, reach: flood.reach}
	g.wet, l.datum, l.Height, l.stormGrids[name] = cells.Len()+len(g.Buildings) > 0, own.datum, l.elevation, g
	l.NoDepthMaps = flood.Cells == nil
	return g, nil
}

// readerOfGrids returns a loader that is set up as for [maps], even if other storms need the solver.
func (l *loader) readerOfGrids() (*loader, error) {
	if l.file.Maps != nil {
		return l, nil
	}
	if l.Subgrid > 1 {
		return nil, fmt.Errorf("a catalogue with both grids and series needs hydraulics.subgrid to be 1, and it is %d", l.Subgrid)
	}
	own := l.clone()
	own.file.Maps, own.grounds.metres = l.file.Catalogue.asMaps(), nil
	own.file.Terrain.Blocks = nil // the plots have the ground at their feet
	for _, plot := range l.baseline.Site.Plots {
		own.grounds.metres = append(own.grounds.metres, plot.Ground)
	}
	return own, own.mapUnits()
}

// checkSomeWater refuses grids that a failed run may have left. Those of a scenario, or over one town of a region, may well be dry.
func (l *loader) checkSomeWater(c *Catalogue) error {
	mayBeDry := c != l.baseline.Catalogue || l.file.Catalogue.town != ""
	if slices.ContainsFunc(c.Storms, func(s Storm) bool { return s.Grid == nil || s.Grid.wet || mayBeDry && !s.Grid.blank }) {
		return nil
	}
	return fmt.Errorf("no grid in %s has any water; check catalogue.holds and the grids' marker for missing data", c.File)
}

// checkStormCover refuses a scenario's grid that would seem to spare a building only because it ends short of it.
func (l *loader) checkStormCover(storm *Storm) error {
	before := l.baseline.Catalogue.Storms
	at, found := slices.BinarySearchFunc(before, storm.ID, func(s Storm, id string) int { return CompareStorms(s.ID, id) })
	if !found || before[at].Grid == nil || storm.Grid == nil {
		return nil
	}
	for row := range before[at].Grid.Buildings.All {
		if b := l.Buildings[row]; storm.Grid.reach.Distance(b.X, b.Y) > 0 {
			return fmt.Errorf("%s does not reach building %q, which the baseline's %s floods; give it the same extent", storm.gridFile, b.ID, before[at].gridFile)
		}
	}
	return nil
}
