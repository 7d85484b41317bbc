package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
)

// A mosaic forgets what each tile said of its unit and datum, and where their edges were. So a study may list the tiles themselves.

const (
	maxTiles = 2000
	// tileSlackCells is how far a tile's edge may lie from a line of the first one's cells.
	tileSlackCells = 0.01
)

type tileFile struct {
	File          string `toml:"file"`
	ElevationUnit string `toml:"elevation_unit"`
}

type tile struct {
	name   string
	unit   Unit // zero if nothing says
	bounds grid.Bounds
}

// terrainName is what a message calls the baseline's terrain. It is empty if there is none.
func (f *File) terrainName() string {
	if len(f.Terrain.Tiles) > 0 {
		return "terrain.tiles"
	}
	return f.Terrain.File
}

// baselineTerrain lends use the terrain's file, or its tiles as one grid with heights in a unit.
func (l *loader) baselineTerrain(unit Unit, use func(*grid.Raster) error) error {
	f := l.file.Terrain
	switch {
	case len(f.Tiles) == 0:
		return l.folder.raster("terrain.file", f.File, use)
	case f.File != "":
		return errors.New("give either terrain.file or terrain.tiles, not both")
	case len(f.Tiles) > maxTiles:
		return fmt.Errorf("%d tiles are more than the limit of %d", len(f.Tiles), maxTiles)
	}
	m := mosaic{loader: l, unit: unit}
	for _, file := range f.Tiles {
		if err := l.folder.raster("terrain.tiles", file.File, func(r *grid.Raster) error { return m.describe(file, r) }); err != nil {
			return err
		}
	}
	if err := cmp.Or(m.settleUnits(), m.makeFrame()); err != nil {
		return err
	}
	for i, t := range m.tiles {
		if err := l.folder.raster("terrain.tiles", t.name, func(r *grid.Raster) error { return m.lay(i, r) }); err != nil {
			return err
		}
	}
	whole := m.whole.Raster()
	whole.System, l.tileOf = m.system, m.sources
	if err := use(whole); err != nil {
		return fmt.Errorf("terrain.tiles: %w", err)
	}
	return nil
}

type mosaic struct {
	*loader
	unit     Unit
	tiles    []tile
	system   *crs.System
	cellSize float64
	whole    *grid.Grid
	sources  []uint16 // the tile that gave each of its cells a value
}

// describe reads all of a tile but its cells.
func (m *mosaic) describe(file tileFile, r *grid.Raster) (err error) {
	t := tile{name: file.File, unit: Unit{r.OwnUnit().Name, r.OwnUnit().Metres}, bounds: r.Bounds}
	if file.ElevationUnit != "" {
		t.unit, err = lengthUnit("its elevation_unit", file.ElevationUnit)
	}
	if err = cmp.Or(err, m.checkHeights(r, file.File, grid.Terrain, "its elevation_unit", cmp.Or(t.unit, m.unit))); err != nil {
		return err
	}
	if m.system != nil && r.System != nil && r.System.Contradicts(m.system, r.West, r.North) {
		return fmt.Errorf("its coordinate system is %s, but an earlier tile's is %s; project it with gdalwarp -t_srs", r.System.Name, m.system.Name)
	}
	m.tiles, m.system, m.cellSize = append(m.tiles, t), cmp.Or(m.system, r.System), cmp.Or(m.cellSize, r.CellSize())
	first := m.tiles[0].bounds
	onLine := func(length float64) bool {
		return math.Abs(length/m.cellSize-math.Round(length/m.cellSize)) <= tileSlackCells
	}
	if !onLine(r.West-first.West) || !onLine(r.North-first.North) || math.Abs((r.East-r.West)/m.cellSize-float64(r.Columns)) > tileSlackCells {
		return fmt.Errorf("its cells are not in line with those of %s; put all tiles on one grid, with gdalwarp -tap -tr %[2]v %[2]v", m.tiles[0].name, m.cellSize)
	}
	return nil
}

// settleUnits gives the study's unit to the tiles that name none, unless another tile shows that not all have it.
func (m *mosaic) settleUnits() error {
	other := slices.IndexFunc(m.tiles, func(t tile) bool { return t.unit.SI != 0 && !sameLength(t.unit.SI, m.unit.SI) })
	for i, t := range m.tiles {
		if t.unit.SI == 0 && other >= 0 {
			return fmt.Errorf("terrain.tiles: %s has its heights in %s, and %s does not say; give it an elevation_unit", m.tiles[other].name, m.tiles[other].unit.Name, t.name)
		}
		m.tiles[i].unit = cmp.Or(t.unit, m.unit)
	}
	return nil
}

func (m *mosaic) makeFrame() error {
	all := m.tiles[0].bounds
	for _, t := range m.tiles {
		all = all.Union(t.bounds)
	}
	columns, rows := math.Round((all.East-all.West)/m.cellSize), math.Round((all.North-all.South)/m.cellSize)
	if columns*rows > grid.MaxCells {
		return fmt.Errorf("terrain.tiles span %v, which is more than the limit of %d cells; check that all have one coordinate system", all, grid.MaxCells)
	}
	frame := grid.Frame{Columns: int(columns), Rows: int(rows), West: all.West, South: all.South, CellSize: m.cellSize}
	m.whole = &grid.Grid{Frame: frame, Values: slices.Repeat([]float64{math.NaN()}, frame.Cells())}
	m.sources = make([]uint16, frame.Cells())
	return nil
}

// lay fills the cells that earlier tiles have left empty, once a tile is seen to fit those.
func (m *mosaic) lay(index int, r *grid.Raster) error {
	g, err := r.Read()
	if err != nil {
		return err
	}
	t := m.tiles[index]
	if err := (surface{g, t.unit, m.cellMetres()}).checkValues(); err != nil {
		return err
	}
	converted(g.Values, t.unit, m.unit)
	left, top := int(math.Round((g.West-m.whole.West)/m.cellSize)), int(math.Round((m.whole.North()-g.North())/m.cellSize))
	if err := m.checkJoins(index, g, left, top); err != nil {
		return err
	}
	for cell, value := range g.Values {
		if at := (top+cell/g.Columns)*m.whole.Columns + left + cell%g.Columns; math.IsNaN(m.whole.Values[at]) {
			m.whole.Values[at], m.sources[at] = value, uint16(index)
		}
	}
	return nil
}

func (m *mosaic) cellMetres() float64 { return m.Length.toSI(m.cellSize) }

// checkJoins refuses a tile that stands above or below an earlier one all along their join. Land has a step there only by
// a rare chance, which cannot be said of a search of every line on a mosaic.
func (m *mosaic) checkJoins(index int, g *grid.Grid, left, top int) error {
	steps := make([][]float64, index)
	for cell, own := range g.Values {
		column, row := cell%g.Columns, cell/g.Columns
		note := func(across, down int, step float64) {
			if !math.IsNaN(step) {
				earlier := m.sources[(top+row+down)*m.whole.Columns+left+column+across]
				steps[earlier] = append(steps[earlier], m.unit.toSI(step))
			}
		}
		if under := m.whole.At(left+column, top+row); !math.IsNaN(under) {
			note(0, 0, own-under)
			continue
		}
		for _, way := range [...][2]int{{1, 0}, {-1, 0}, {0, 1}, {0, -1}} {
			if beside := m.whole.At(left+column+way[0], top+row+way[1]); !math.IsNaN(beside) && math.IsNaN(g.At(column+way[0], row+way[1])) {
				note(way[0], way[1], stepBeyondSlopes(g.At(column-way[0], row-way[1]), own, beside, m.whole.At(left+column+2*way[0], top+row+2*way[1])))
			}
		}
	}
	for earlier, join := range steps {
		if shift, found := commonShift(join, m.cellMetres()); found {
			return fmt.Errorf("where it meets %s, it typically lies %.2f %s %s that, with heights in %s and %s; check the unit and the vertical datum of each",
				m.tiles[earlier].name, math.Abs(shift)/m.unit.SI, m.unit.Name, sideOf(shift), m.tiles[index].unit.Name, m.tiles[earlier].unit.Name)
		}
	}
	return nil
}

// stepBeyondSlopes takes four heights in a row. It returns what is left of the middle step, beyond any slope between those of the two sides.
func stepBeyondSlopes(inner, own, beside, outer float64) float64 {
	step, first, second := own-beside, inner-own, beside-outer
	return step - min(max(step, min(first, second)), max(first, second))
}

// unitsAreGiven reports whether the study file itself gives every tile's unit.
func (f *File) unitsAreGiven() bool {
	return len(f.Terrain.Tiles) > 0 && !slices.ContainsFunc(f.Terrain.Tiles, func(t tileFile) bool { return t.ElevationUnit == "" })
}
