package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// maxCoordinate is several times round the Earth, in feet.
	maxCoordinate = 1e9
	// A smaller cell is almost surely in degrees.
	minCellSize = 0.1
	// surveyFootSlack, in metres, makes the two kinds of foot one unit.
	surveyFootSlack = 1e-5
	// National grids keep distances to within trueScaleSlack, and are taken as they are.
	// The solver's cells are square and alike, which a map may miss by unevenScaleSlack.
	trueScaleSlack, unevenScaleSlack = 0.005, 0.03
)

// terrain reads the study's grid, which is the frame of everything else.
func (l *loader) terrain() (err error) {
	f := l.file.Terrain
	if l.Length, err = lengthUnit("terrain.unit", f.Unit); err != nil {
		return err
	}
	if l.Length != l.Length.onMaps() {
		return fmt.Errorf(`terrain.unit is %q, but coordinates are in "ft" or "m"; give the unit of heights as terrain.elevation_unit`, f.Unit)
	}
	if l.elevation, err = lengthUnit("terrain.elevation_unit", cmp.Or(f.ElevationUnit, f.Unit)); err != nil {
		return err
	}
	return l.baselineTerrain(l.elevation, func(r *grid.Raster) (err error) {
		if err := l.adoptSystem("terrain.crs", f.CRS, r); err != nil {
			return err
		}
		switch {
		case l.System != nil && l.System.Geographic, r.CellSize() < minCellSize:
			return &grid.ConvertError{Problem: fmt.Sprintf("cells of %v look like degrees", r.CellSize()), Command: warpToUTM(r.Bounds)}
		case l.System != nil && math.Abs(l.System.Unit.Metres-l.Length.SI) > surveyFootSlack:
			return fmt.Errorf("terrain.unit is %q, but %s says %q; if only the heights differ, set terrain.elevation_unit",
				l.Length.Name, l.System.Source, l.System.Unit.Name)
		}
		if l.MapScale, err = scaleOf(l.System, r.Bounds); err != nil {
			return err
		}
		l.Frame, l.baseline.Site.River.Terrain, err = l.terrainOf(l.file.terrainName(), r)
		return err
	})
}

// adoptSystem takes the study's coordinate system from a grid, or else from a key.
func (l *loader) adoptSystem(key, name string, r *grid.Raster) (err error) {
	l.CRS = name
	l.System, err = systemOf(key, name, r)
	if l.CRS == "" && l.System != nil && l.System.Code != 0 {
		l.CRS = fmt.Sprint("EPSG:", l.System.Code)
	}
	return err
}

// systemOf returns the system that a grid has or a key names. If both say, they must agree.
func systemOf(key, name string, r *grid.Raster) (*crs.System, error) {
	named, err := crs.Named(name)
	switch {
	case named == nil && (name == "" || r.System != nil):
		return r.System, nil
	case err != nil:
		return nil, fmt.Errorf("%s: %w", key, err)
	case named == nil:
		return nil, fmt.Errorf(`%s is %q, but must be a code such as "EPSG:2965"; for any other system, put a .prj file beside the grid`, key, name)
	case r.System != nil && r.System.Contradicts(named, r.West, r.North):
		return nil, fmt.Errorf("%s is %s (%s), but %s says %s; correct one", key, name, named.Name, r.System.Source, r.System.Name)
	}
	named.Source = key
	r.AddHeights(key, named)
	if r.System != nil && r.System.WKT != "" {
		r.System.Withdrawn = min(r.System.Withdrawn, named.Withdrawn) // the key says which it means
		return r.System, nil
	}
	return named, nil
}

// scaleOf returns how many map units stand for one on the ground. In Web Mercator it is 1.3 at 40° north.
func scaleOf(system *crs.System, b grid.Bounds) (float64, error) {
	if system == nil {
		return 1, nil
	}
	const advice = "project the grid to its UTM zone with gdalwarp -t_srs"
	least, most := math.Inf(1), 0.0
	for _, corner := range [][2]float64{{b.West, b.North}, {b.East, b.North}, {b.West, b.South}, {b.East, b.South}} {
		east, north, err := system.Scale(corner[0], corner[1])
		if err != nil {
			return 0, fmt.Errorf("%w; %s", err, advice)
		}
		least, most = min(least, east, north), max(most, east, north)
	}
	scale := math.Round(1e4*math.Sqrt(least*most)) / 1e4
	switch {
	case !(most/least-1 <= unevenScaleSlack):
		return 0, fmt.Errorf("%s stretches distances here by between %.2f and %.2f times; %s", system.Name, least, most, advice)
	case math.Abs(scale-1) <= trueScaleSlack:
		return 1, nil
	}
	return scale, nil
}

// mapUnit is the unit of coordinates. Far from their origin, it matters which foot that is.
func (l *loader) mapUnit() Unit {
	if l.System == nil || l.System.Geographic {
		return l.Length
	}
	return Unit{l.Length.Name, l.System.Unit.Metres}
}

func (l *loader) terrainOf(name string, r *grid.Raster) (grid.Frame, hydro.Terrain, error) {
	if err := l.checkHeights(r, name, grid.Terrain, "terrain.elevation_unit", l.elevation); err != nil {
		return grid.Frame{}, hydro.Terrain{}, err
	}
	g, err := r.Read()
	if err != nil {
		return grid.Frame{}, hydro.Terrain{}, err
	}
	cellMetres := l.Length.toSI(g.CellSize) / l.MapScale
	if err := l.checkLand(surface{g, l.elevation, cellMetres}); err != nil {
		return grid.Frame{}, hydro.Terrain{}, err
	}
	for i, value := range g.Values {
		g.Values[i] = orElse(l.elevation.toSI(value), hydro.Wall)
	}
	return g.Frame, hydro.Terrain{Columns: g.Columns, Rows: g.Rows, CellSize: cellMetres, Bed: g.Values}, nil
}

func (l *loader) checkLand(land surface) error {
	if err := land.checkValues(); err != nil || l.file.unitsAreGiven() { // a seam is only a guess
		return err
	}
	return land.checkSeams()
}

// onFrame lends use a grid that must have the terrain's cells.
func (l *loader) onFrame(key, name string, use func(*grid.Raster) error) error {
	return l.folder.raster(key, name, func(r *grid.Raster) error {
		const slackCells = 0.01
		f := l.Frame
		apart := max(math.Abs(r.West-f.West), math.Abs(r.East-f.East()), math.Abs(r.South-f.South), math.Abs(r.North-f.North()))
		if r.Columns != f.Columns || r.Rows != f.Rows || apart/f.CellSize > slackCells {
			return errors.New("it must have the same cells as " + l.file.terrainName())
		}
		return cmp.Or(l.checkSamePlane(r), use(r))
	})
}

func (l *loader) checkSamePlane(r *grid.Raster) error {
	if l.System != nil && r.System != nil && r.System.Contradicts(l.System, r.West, r.North) {
		return fmt.Errorf("its coordinate system is %s, but the study's is %s; project it with gdalwarp -t_srs", r.System.Name, l.System.Name)
	}
	return nil
}
