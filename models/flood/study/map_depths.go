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

const (
	// In metres: no flood stands deeper at a building, and no building stands higher above its own cell's water.
	maxMapDepth, maxFreeboard = 50, 30
	// maxMapDistance, in metres, allows for the inventory of a county around the maps of a town.
	maxMapDistance = 200_000
)

// onMaps reads what the baseline's maps say of each building.
func (l *loader) onMaps(c *columns) (err error) {
	for row := range l.Buildings {
		b := &l.Buildings[row]
		if l.inDegrees() {
			b.X += l.Frame.Bounds().TurnsToward(b.X)
		}
		if !(l.Length.toSI(l.Frame.Bounds().Distance(b.X, b.Y)) <= maxMapDistance) {
			return c.Errorf(row, "building %q at (%.10g, %.10g) is far from the maps, which cover %s%s", b.ID, b.X, b.Y, l.Frame.Extent(), degreesHint(*b))
		}
		if l.Frame.Bounds().Distance(b.X, b.Y) > 0 {
			l.OffMaps++
		}
	}
	if l.OffMaps == len(l.Buildings) {
		return fmt.Errorf("%s: no building lies on the maps, which cover %s", c.Name(), l.Frame.Extent())
	}
	if l.holdsLevels() {
		l.grounds = readGrounds(c)
		if c.err != nil {
			return c.err
		}
		if l.grounds.column == "" && l.file.terrainName() == "" {
			return errors.New("maps of levels need the ground: give the buildings a column ground_ft or ground_m, or give a [terrain]")
		}
	}
	if l.file.terrainName() != "" {
		if err := l.onTerrain(l.sampleTerrain); err != nil {
			return err
		}
	}
	l.baseline.Maps, err = l.readMaps("maps.files", l.file.Maps.Files, "[maps]", l.file.Maps.DamageBegins)
	return err
}

// alignLongitudes makes a grid in degrees count them as the study's frame does.
func (l *loader) alignLongitudes(r *grid.Raster) {
	if l.inDegrees() {
		r.CountLongitudesAs(l.Frame.Bounds())
	}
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

// readMaps takes the key that lists the files, and the table that may say where their damage begins.
func (l *loader) readMaps(key string, files map[string]string, table string, begins *float64) (*Maps, error) {
	floods, err := l.floodsNamed(key, files)
	if err != nil {
		return nil, err
	}
	m := &Maps{Floods: floods, WetChance: make([]float64, l.Frame.Columns*l.Frame.Rows)}
	if begins != nil {
		if err := m.beginAt(*begins, len(l.Buildings)); err != nil {
			return nil, err
		}
	}
	floods = m.Given()
	for i := range floods {
		share := nearestYears(m.Floods, len(m.Floods)-len(floods)+i)
		if err := l.folder.raster(key, floods[i].File, func(r *grid.Raster) error { return l.readMap(r, &floods[i], share, m.WetChance) }); err != nil {
			return nil, err
		}
		if err := l.checkCover(floods[i], floods[:i]); err != nil {
			return nil, err
		}
		// Models disagree with themselves at a few buildings, which is kept. They do not lose half their water.
		if i > 0 && sum(floods[i].Depths) < sum(floods[i-1].Depths)/2 {
			return nil, fmt.Errorf("%s: the %v-year map puts less than half as much water at the buildings as the %v-year map; check their periods and units",
				key, floods[i].Period, floods[i-1].Period)
		}
	}
	if l.baseline.Maps != nil { // a scenario may keep all the water out
		if !slices.ContainsFunc(floods, func(f MappedFlood) bool { return !f.blank }) {
			return nil, fmt.Errorf("%s: no map has any value, as after a failed run; if all is dry, give one of them a depth of 0, or a level below the ground", key)
		}
	} else if sum(m.WetChance) == 0 && !slices.ContainsFunc(floods, func(f MappedFlood) bool { return f.Wet() > 0 }) {
		return nil, fmt.Errorf("%s: no map has any water; check maps.holds and the maps' marker for missing data", key)
	}
	if begins == nil {
		l.needBeginning(table, floods[0])
	}
	return m, nil
}

// nearestYears returns the share of years whose return period lies nearest to a map's, in logarithm. Those below the first map are dry.
func nearestYears(floods []MappedFlood, i int) float64 {
	beyondMiddle := func(a, b MappedFlood) float64 { return 1 / math.Sqrt(a.Period*b.Period) }
	share := beyondMiddle(floods[max(i-1, 0)], floods[i])
	if i+1 < len(floods) {
		share -= beyondMiddle(floods[i], floods[i+1])
	}
	return share
}

func (l *loader) readMap(r *grid.Raster, flood *MappedFlood, share float64, wetChance []float64) error {
	l.alignLongitudes(r)
	depths, cells, err := l.sample(r, l.elevation)
	holds := grid.Depths
	if l.holdsLevels() {
		holds = grid.Levels
	}
	if named, _ := crs.Named(l.file.Maps.CRS); named != nil {
		r.AddHeights("maps.crs", named)
	}
	if err = cmp.Or(err, l.checkHeights(r, flood.File, holds, "maps.unit", l.elevation)); err != nil {
		return err
	}
	flood.blank = !slices.ContainsFunc(slices.Concat(depths, cells), func(v float64) bool { return !math.IsNaN(v) })
	if err := cmp.Or(l.checkZeroLevels(depths, cells), l.checkSign(depths, cells), l.checkMapMarkers(slices.Concat(depths, cells))); err != nil {
		return err
	}
	for row, value := range depths {
		if depths[row], err = l.depthAt(row, value); err != nil {
			return l.inventory.Errorf(row, "building %q: %w", l.Buildings[row].ID, err)
		}
	}
	slack := r.CellSize() + l.Frame.CellSize // since maps with other cells end in other places
	flood.reach = grid.Bounds{West: r.West - slack, South: r.South - slack, East: r.East + slack, North: r.North + slack}
	if l.inDegrees() && flood.reach.East-flood.reach.West >= 360 { // it goes all the way round
		flood.reach.West, flood.reach.East = math.Inf(-1), math.Inf(1)
	}
	flood.Depths, l.Height = depths, l.elevation
	bed := l.baseline.Site.River.Terrain.Bed
	for cell, value := range cells {
		wet := value > 0
		if l.holdsLevels() {
			wet = !math.IsNaN(value) && (bed == nil || value > bed[cell])
		}
		if wet {
			wetChance[cell] += share
		}
		if l.holdsLevels() && bed != nil {
			value -= bed[cell]
		}
		if !l.holdsLevels() || bed != nil {
			flood.Cells = append(flood.Cells, float32(max(orElse(value, 0), 0)))
		}
	}
	return l.checkHoles(r, flood)
}

// checkMapMarkers refuses a marker that would count as deep water. A depth or a level that is real is about as common as some value near it.
func (l *loader) checkMapMarkers(metres []float64) error {
	const few, farCommoner, beside = 8, 10, 0.05
	for _, marker := range markers {
		at, near, others, counts := 0, 0, 0, map[float64]int{}
		for _, value := range metres {
			switch value /= l.elevation.SI; {
			case float32(value) == float32(marker):
				at++
			case math.Abs(value-marker) <= beside*marker:
				counts[value]++
				near, others = max(near, counts[value]), others+1
			case !math.IsNaN(value):
				others++
			}
		}
		if stillWater := l.holdsLevels() && others == 0; marker > 0 && at > max(few, farCommoner*near) && !stillWater {
			return fmt.Errorf("many of its cells are exactly %v, and hardly any near that; if it is the marker for dry or missing cells, declare it, "+
				"and if it is water, add a little to it", marker)
		}
	}
	return nil
}

// checkSign refuses a map that counts its depths downward. A level less the ground is negative too, but only where it is dry.
func (l *loader) checkSign(atBuildings, atCells []float64) error {
	values := slices.Concat(atBuildings, atCells)
	if l.holdsLevels() || slices.ContainsFunc(values, func(v float64) bool { return v > 0 }) || !slices.ContainsFunc(values, func(v float64) bool { return v < 0 }) {
		return nil
	}
	return errors.New("it has negative depths and no positive one; count depths upward from the ground, and make dry cells 0 or missing")
}

// checkZeroLevels refuses a map of levels that has 0 in its dry cells, if that would flood land below the datum.
// Water that really passes the datum has some level just above it, and one just below, in about as many cells as lie exactly at it.
func (l *loader) checkZeroLevels(atBuildings, atCells []float64) error {
	const nearMetres = 0.11 // a map may be rounded to decimetres
	counts, above, below := map[float64]int{}, 0, 0
	for _, level := range slices.Concat(atBuildings, atCells) {
		if !(math.Abs(level) <= nearMetres) {
			continue
		}
		if counts[level]++; level > 0 {
			above = max(above, counts[level])
		} else if level < 0 {
			below = max(below, counts[level])
		}
	}
	if !l.holdsLevels() || counts[0] <= 2*max(min(above, below), 1) {
		return nil
	}
	for row, level := range atBuildings {
		if level == 0 && l.grounds.metres[row] < 0 {
			return fmt.Errorf("many of its cells are exactly 0, which would flood building %q and all else below the datum; if they are dry, "+
				"declare 0 as the marker for missing data, and if the water does stand at 0, add a millimetre to it", l.Buildings[row].ID)
		}
	}
	for cell, level := range atCells {
		if level == 0 && l.baseline.Site.River.Terrain.Bed == nil { // nothing shows land below it
			atCells[cell] = math.NaN()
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
	case l.holdsLevels() && math.IsNaN(l.grounds.metres[row]):
		return 0, errors.New("it has no ground to measure the level from")
	case l.holdsLevels():
		depth -= l.grounds.metres[row]
	}
	if depth > maxMapDepth || depth < -maxFreeboard && l.holdsLevels() {
		return 0, fmt.Errorf("the value %.6g puts the water %.0f %s from its ground; check maps.holds, maps.unit and the map's marker for missing data",
			value/unit.SI, math.Abs(depth)/unit.SI, unit.Name)
	}
	return max(depth, 0), nil
}
