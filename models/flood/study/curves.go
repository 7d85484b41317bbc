package study

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// maxHeight bounds a floor's height and a curve's depths, in feet or metres.
const maxHeight = 1000

// occupancies is each kind of building, by its name in upper case.
type occupancies map[string]*damage.Occupancy

func (l *loader) readCurves() (occupancies, error) {
	t, err := l.folder.table("buildings.curves", l.file.Buildings.Curves, "damage_pct")
	if err != nil {
		return nil, err
	}
	c := &columns{Table: t}
	names, parts := c.texts("occtype"), c.texts("part")
	depths := c.metres("depth", -maxHeight, maxHeight)
	points := l.readPoints(c)
	if c.err != nil {
		return nil, c.err
	}
	kinds, curves := occupancies{}, make([]*damage.Curve, len(points))
	for row, point := range points {
		name := strings.ToUpper(names[row])
		if kinds[name] == nil {
			kinds[name] = &damage.Occupancy{Value: chance.Triangle{Min: 1, Mode: 1, Max: 1}}
		}
		var curve *damage.Curve
		switch strings.ToLower(parts[row]) {
		case "structure":
			curve = &kinds[name].Structure
		case "contents", "content":
			curve = &kinds[name].Contents
		default:
			return nil, t.Errorf(row, "part is %q, but must be structure or contents", parts[row])
		}
		point.Depth = depths[row]
		at, repeated := slices.BinarySearchFunc(curve.Points, point, func(a, b damage.Point) int { return cmp.Compare(a.Depth, b.Depth) })
		if repeated {
			return nil, t.Errorf(row, "the curve for %q already has this depth", names[row])
		}
		curve.Points, curve.Normal = slices.Insert(curve.Points, at, point), curve.Normal || point.SD > 0
		curves[row] = curve
	}
	// A lone point is most likely a misspelt row of another curve.
	if row := slices.IndexFunc(curves, func(curve *damage.Curve) bool { return len(curve.Points) == 1 }); row >= 0 {
		return nil, t.Errorf(row, "no other row is of the %s curve for %q", parts[row], names[row])
	}
	return kinds, nil
}

// readPoints reads each row's damage and its spread.
func (l *loader) readPoints(c *columns) []damage.Point {
	// A spread may reach past 0 or 100%; samples are clamped.
	const widest = 1000
	modes, sds := c.numbers("damage_pct", 0, 100), c.optional("sd_pct", 0, widest)
	mins, maxes := c.optional("min_pct", -widest, widest), c.optional("max_pct", 0, widest)
	dists := make([]string, c.Len())
	if c.Has("dist") {
		dists = c.texts("dist")
	}
	if c.err != nil {
		return nil
	}
	// A spreadsheet holds 45% as 0.45.
	if len(modes) > 0 && slices.Max(modes) > 0 && slices.Max(modes) <= 1 {
		c.fail(fmt.Errorf("%s: no damage_pct is over 1, so they look like fractions; write 45 for 45%%", c.Name()))
	}
	points := make([]damage.Point, c.Len())
	for row, mode := range modes {
		least, most, sd := mode, mode, 0.0
		switch strings.ToLower(dists[row]) {
		case "none":
		case "":
			least, most, sd = orElse(mins[row], mode), orElse(maxes[row], mode), orElse(sds[row], 0)
		case "normal":
			sd = sds[row]
		case "triangular":
			least, most = mins[row], maxes[row]
		default:
			c.fail(c.Errorf(row, "dist is %q, but must be normal, triangular or none", dists[row]))
		}
		if math.IsNaN(sd) || !(least <= mode && mode <= most) {
			c.fail(c.Errorf(row, "a normal point needs sd_pct, and a triangular one min_pct ≤ damage_pct ≤ max_pct"))
		}
		if !l.UncertaintyIncluded {
			least, most, sd = mode, mode, 0
		}
		points[row] = damage.Point{Share: chance.Triangle{Min: least / 100, Mode: mode / 100, Max: most / 100}, SD: sd / 100}
	}
	return points
}

// readErrors adds the uncertainty of floors and values. Kinds that the file
// lacks are dropped, so that no building is taken to be certain by accident.
func (l *loader) readErrors(kinds occupancies) (occupancies, error) {
	if l.file.Buildings.Occupancy == "" || !l.UncertaintyIncluded {
		return kinds, nil
	}
	t, err := l.folder.table("buildings.occupancy", l.file.Buildings.Occupancy, "occtype")
	if err != nil {
		return nil, err
	}
	c := &columns{Table: t}
	names, floors := c.texts("occtype"), c.metres("first_floor_sd", 0, maxHeight)
	below, above := c.numbers("value_minus_pct", 0, 100), c.numbers("value_plus_pct", 0, 1000)
	if c.err != nil {
		return nil, c.err
	}
	listed := occupancies{}
	for row, name := range names {
		name = strings.ToUpper(name)
		if listed[name] != nil {
			return nil, t.Errorf(row, "occtype %q is repeated", names[row])
		}
		if kind := kinds[name]; kind != nil {
			kind.FloorSD = floors[row]
			kind.Value = chance.Triangle{Min: 1 - below[row]/100, Mode: 1, Max: 1 + above[row]/100}
			listed[name] = kind
		}
	}
	return listed, nil
}
