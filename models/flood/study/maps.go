package study

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	minMaps, maxMaps = 2, 64
	maxPeriod        = 1_000_000
	// overviewCells is the longer side of the grid on which a study of maps shows its chance of flooding.
	overviewCells = 1000
	// In metres: no flood stands deeper at a building, and no building stands higher above its own cell's water.
	maxMapDepth, maxFreeboard = 50, 30
	// maxMapDistance, in metres, allows for the inventory of a county around the maps of a town.
	maxMapDistance  = 200_000
	metresPerDegree = 111_000
)

// mapsFile is the table [maps] of a study file.
type mapsFile struct {
	Files map[string]string `toml:"files"` // by return period
	Holds string            `toml:"holds"`
	Unit  string            `toml:"unit"`
	CRS   string            `toml:"crs"`
}

// Maps is a scenario's floods, as another model has mapped them.
type Maps struct {
	Floods []MappedFlood // the most frequent first
	// WetChance is, for each cell of the study's frame, one over the shortest period in which it is wet.
	WetChance []float64
}

// MappedFlood is one map, as the buildings meet it.
type MappedFlood struct {
	File   string
	Period float64
	Depths []float64 // in metres above each building's ground, or 0
}

// Wet returns how many buildings have water above their ground.
func (f MappedFlood) Wet() (count int) {
	for _, depth := range f.Depths {
		if depth > 0 {
			count++
		}
	}
	return count
}

// checkKeysOfMaps refuses the solver's settings beside [maps], where they would do nothing.
func checkKeysOfMaps(text []byte) error {
	var keys map[string]any
	if err := tomltext.Decode(text, &keys); err != nil {
		return err
	}
	usable := []string{"version", "name", "seed", "years", "years_per_shard", "precision", "uncertainty", "currency", "pool", "terrain", "buildings", "maps", "scenario"}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if !slices.Contains(usable, strings.ToLower(key)) && keys[key] != sim.Fast {
			return fmt.Errorf("%s is for the solver, which [maps] replaces; delete one of the two", key)
		}
	}
	return nil
}

func (l *loader) holdsLevels() bool { return strings.EqualFold(l.file.Maps.Holds, "level") }

// floodsNamed returns the maps of a table of files, without their depths.
func floodsNamed(key string, files map[string]string) (floods []MappedFlood, err error) {
	for _, text := range slices.Sorted(maps.Keys(files)) {
		period, err := strconv.ParseFloat(text, 64)
		if err != nil || !(period >= 1 && period <= maxPeriod) {
			return nil, fmt.Errorf("%s has the key %q, but each must be a return period in years, from 1 to %d", key, text, maxPeriod)
		}
		if slices.ContainsFunc(floods, func(f MappedFlood) bool { return f.Period == period || f.File == files[text] }) {
			return nil, fmt.Errorf("%s repeats the period %s, or the file %s", key, text, files[text])
		}
		floods = append(floods, MappedFlood{File: files[text], Period: period})
	}
	slices.SortFunc(floods, func(a, b MappedFlood) int { return cmp.Compare(a.Period, b.Period) })
	return floods, checkBounds(bound{"the number of " + key, float64(len(floods)), minMaps, maxMaps})
}

// mapFrame finds what the baseline's maps cover, and in which system.
func (l *loader) mapFrame() (err error) {
	f := l.file.Maps
	if !l.holdsLevels() && !strings.EqualFold(f.Holds, "depth") {
		return fmt.Errorf(`maps.holds is %q, but must be "depth" or "level"`, f.Holds)
	}
	if l.elevation, err = lengthUnit("maps.unit", f.Unit); err != nil {
		return err
	}
	floods, err := floodsNamed("maps.files", f.Files)
	if err != nil {
		return err
	}
	all, cell := grid.Bounds{West: math.Inf(1), South: math.Inf(1), East: math.Inf(-1), North: math.Inf(-1)}, math.Inf(1)
	for _, flood := range floods {
		if err := l.folder.raster("maps.files", flood.File, func(r *grid.Raster) error {
			all = grid.Bounds{West: min(all.West, r.West), South: min(all.South, r.South), East: max(all.East, r.East), North: max(all.North, r.North)}
			if cell = min(cell, r.CellSize()); l.System == nil {
				return l.adoptSystem("maps.crs", f.CRS, r)
			}
			return l.checkSamePlane(r)
		}); err != nil {
			return err
		}
	}
	cells := func(length float64) float64 { return max(math.Ceil(length/cell-0.001), 1) }
	cell *= math.Ceil(cells(max(all.East-all.West, all.North-all.South)) / overviewCells)
	rows := cells(all.North - all.South)
	l.Frame = grid.Frame{Columns: int(cells(all.East - all.West)), Rows: int(rows), West: all.West, South: all.North - float64(rows*cell), CellSize: cell}

	l.Flow, l.baseline.Peaks.Mapped = Unit{"years", 1}, true

	switch {
	case l.System == nil:
		l.Length = l.elevation
	case l.System.Geographic:
		l.Length = Unit{"deg", metresPerDegree}
	default:
		l.Length = Unit{unitName(l.System), l.System.Unit.Metres}
		l.MapScale, _ = scaleOf(l.System, all) // only the report's scale bar needs it
	}
	return nil
}

// onMaps reads what the baseline's maps say of each building.
func (l *loader) onMaps(c *columns) (err error) {
	for row, b := range l.Buildings {
		if !(l.Length.toSI(l.Frame.Bounds().Distance(b.X, b.Y)) <= maxMapDistance) {
			return c.Errorf(row, "building %q at (%.10g, %.10g) is far from the maps, which cover %s%s", b.ID, b.X, b.Y, l.Frame.Extent(), degreesHint(b))
		}
		if l.Frame.Bounds().Distance(b.X, b.Y) > 0 {
			l.OffMaps++
		}
	}
	if l.OffMaps == len(l.Buildings) {
		return fmt.Errorf("%s: no building lies on the maps, which cover %s", c.Name(), l.Frame.Extent())
	}
	if l.holdsLevels() {
		var column string
		if l.grounds, column, _ = readGrounds(c); c.err != nil {
			return c.err
		} else if column == "" && l.file.Terrain.File == "" {
			return errors.New("maps of levels need the ground: give the buildings a column ground_ft or ground_m, or give a [terrain]")
		}
	}
	if l.file.Terrain.File != "" {
		if err := l.sampleTerrain(c); err != nil {
			return err
		}
	}
	l.baseline.Maps, err = l.readMaps("maps.files", l.file.Maps.Files)
	return err
}

// sample returns a raster's values in metres, at the buildings and at the cells of the study's frame.
func (l *loader) sample(r *grid.Raster, unit Unit) (atBuildings, atCells []float64, err error) {
	if err := l.checkSamePlane(r); err != nil {
		return nil, nil, err
	}
	count := len(l.Buildings) + l.Frame.Columns*l.Frame.Rows
	xs, ys := make([]float64, 0, count), make([]float64, 0, count)
	for _, b := range l.Buildings {
		xs, ys = append(xs, b.X), append(ys, b.Y)
	}
	for cell := range l.Frame.Columns * l.Frame.Rows {
		x, y := l.Frame.Centre(cell%l.Frame.Columns, cell/l.Frame.Columns)
		xs, ys = append(xs, x), append(ys, y)
	}
	values, err := r.Sample(xs, ys)
	if err != nil {
		return nil, nil, err
	}
	values = converted(values, unit, metre)
	return slices.Clone(values[:len(l.Buildings)]), values[len(l.Buildings):], nil
}

// sampleTerrain reads the terrain for the report's picture, and for the ground under maps of levels.
func (l *loader) sampleTerrain(c *columns) error {
	f := l.file.Terrain
	unit, err := lengthUnit("terrain.elevation_unit", cmp.Or(f.ElevationUnit, f.Unit))
	if err != nil {
		return err
	}
	var beds, overview []float64
	if err := l.folder.raster("terrain.file", f.File, func(r *grid.Raster) (err error) {
		beds, overview, err = l.sample(r, unit)
		return cmp.Or(err, checkHeightUnit("terrain.elevation_unit", unit, r))
	}); err != nil {
		return err
	}
	for cell, bed := range overview {
		overview[cell] = orElse(bed, hydro.Wall)
	}
	l.baseline.Site.River.Terrain.Bed = overview
	for row, ground := range l.grounds {
		if gap := math.Abs(ground - beds[row]); gap > maxTypicalGap+maxGroundGap || ground == 0 && gap > maxGroundGap {
			return c.Errorf(row, "the ground of building %q lies %.0f %s from %s; correct it, or empty it to use the terrain", l.Buildings[row].ID, gap/unit.SI, unit.Name, f.File)
		}
		l.grounds[row] = orElse(ground, beds[row])
	}
	return nil
}

func (l *loader) readMaps(key string, files map[string]string) (*Maps, error) {
	floods, err := floodsNamed(key, files)
	if err != nil {
		return nil, err
	}
	m := &Maps{Floods: floods, WetChance: make([]float64, l.Frame.Columns*l.Frame.Rows)}
	for i := range floods {
		if err := l.folder.raster(key, floods[i].File, func(r *grid.Raster) error { return l.readMap(r, &floods[i], m.WetChance) }); err != nil {
			return nil, err
		}
		// Models disagree with themselves at a few buildings, which is kept. They do not lose half their water.
		if i > 0 && sum(floods[i].Depths) < sum(floods[i-1].Depths)/2 {
			return nil, fmt.Errorf("%s: the %v-year map puts less than half as much water at the buildings as the %v-year map; check their periods and units",
				key, floods[i].Period, floods[i-1].Period)
		}
	}
	return m, nil
}

func (l *loader) readMap(r *grid.Raster, flood *MappedFlood, wetChance []float64) error {
	depths, cells, err := l.sample(r, l.elevation)
	if err = cmp.Or(err, checkHeightUnit("maps.unit", l.elevation, r)); err != nil {
		return err
	}
	for row, value := range depths {
		if depths[row], err = l.depthAt(row, value); err != nil {
			return l.inventory.Errorf(row, "building %q: %w", l.Buildings[row].ID, err)
		}
	}
	flood.Depths = depths
	bed := l.baseline.Site.River.Terrain.Bed
	for cell, value := range cells {
		wet := value > 0
		if l.holdsLevels() {
			wet = !math.IsNaN(value) && (bed == nil || value > bed[cell])
		}
		if wet {
			wetChance[cell] = max(wetChance[cell], 1/flood.Period)
		}
	}
	return nil
}

// depthAt turns a map's value at a building into the water above its ground.
func (l *loader) depthAt(row int, value float64) (float64, error) {
	unit, depth := l.elevation, value
	switch {
	case math.IsNaN(value):
		return 0, nil
	case l.holdsLevels() && math.IsNaN(l.grounds[row]):
		return 0, errors.New("it has no ground to measure the level from")
	case l.holdsLevels():
		depth -= l.grounds[row]
	}
	if depth > maxMapDepth || depth < -maxFreeboard && l.holdsLevels() {
		return 0, fmt.Errorf("the value %.6g puts the water %.0f %s from its ground; check maps.holds, maps.unit and the map's marker for missing data",
			value/unit.SI, math.Abs(depth)/unit.SI, unit.Name)
	}
	return max(depth, 0), nil
}

func (l *loader) replaceMaps(f scenarioFile, s *Scenario) (err error) {
	switch {
	case s.Maps == nil && f.Maps != nil:
		return errors.New("it has maps, but the study has no [maps]")
	case s.Maps != nil && (f.Terrain != "" || f.Levees != nil || f.FlowFactor != nil):
		return errors.New("terrain, levee and flow_factor need the solver; give the scenario maps of its own instead")
	case f.Maps == nil:
		return nil
	}
	s.Maps, err = l.readMaps("maps", f.Maps)
	s.Changes = append(s.Changes, fmt.Sprintf("%d flood maps of its own", len(f.Maps)))
	return err
}
