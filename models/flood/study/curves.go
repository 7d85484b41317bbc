package study

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

const (
	// maxHeight bounds a curve's depths and a scenario's changes, in feet or metres.
	maxHeight = 1000
	// In metres: three basements, and a storey.
	minCurveDepth, maxFloorError = -10, 3
	// widestSpread, in percentage points, reaches far past 0 and 100, where samples are clamped, but stops short of 999.
	widestSpread = 500
)

// occupancies is each kind of building, by its name in upper case.
type occupancies map[string]*damage.Occupancy

func (l *loader) readCurves() (occupancies, error) {
	t := l.curves.Curves
	c := &columns{Table: t}
	names, parts := c.texts("occtype"), c.texts("part")
	depths := c.metres("depth", minCurveDepth, maxHeight)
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
	var err error
	if l.bases, err = readBases(c); err != nil {
		return nil, err
	}
	l.assumeBases()
	return kinds, l.checkShapes(c, curves, depths)
}

// checkShapes refuses a curve that cannot be right. Those that no building uses may be as they like.
func (l *loader) checkShapes(c *columns, curves []*damage.Curve, depths []float64) error {
	used := l.usedTypes()
	names, parts := c.texts("occtype"), c.texts("part")
	for row, curve := range curves {
		at, _ := slices.BinarySearchFunc(curve.Points, depths[row], func(p damage.Point, depth float64) int { return cmp.Compare(p.Depth, depth) })
		switch share, last := curve.Points[at].Share.Mode, at == len(curve.Points)-1; {
		case !used[strings.ToUpper(names[row])]:
		case !last && share > curve.Points[at+1].Share.Mode:
			return c.Errorf(row, "damage_pct falls from %.4g here to %.4g at the next depth of the %s curve for %q; more water cannot cost less",
				100*share, 100*curve.Points[at+1].Share.Mode, parts[row], names[row])
		case last && share > 0 && share <= 0.01: // a spreadsheet holds 45% as 0.45
			return c.Errorf(row, "no damage_pct of the %s curve for %q is over 1, so they look like fractions; write 45 for 45%%", parts[row], names[row])
		}
	}
	return nil
}

// readPoints reads each row's damage and its spread.
func (l *loader) readPoints(c *columns) []damage.Point {
	modes, sds := c.numbers("damage_pct", 0, 100), c.optional("sd_pct", 0, widestSpread)
	mins, maxes := c.optional("min_pct", -widestSpread, widestSpread), c.optional("max_pct", 0, widestSpread)
	dists := c.optionalTexts("dist")
	if c.err != nil {
		return nil
	}
	points := make([]damage.Point, c.Len())
	for row, mode := range modes {
		points[row].Share = chance.Triangle{Min: mode / 100, Mode: mode / 100, Max: mode / 100}
		least, most, sd := mode, mode, 0.0
		switch strings.ToLower(dists[row]) {
		case "none":
			continue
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
		if sds[row] > sd || mins[row] < least && mins[row] != 0 || maxes[row] > most {
			c.fail(c.Errorf(row, "dist is %q, but the row also gives another kind of spread; empty the cells that do not apply", dists[row]))
		}
		if l.UncertaintyIncluded {
			points[row].Share.Min, points[row].Share.Max, points[row].SD = least/100, most/100, sd/100
		}
	}
	return points
}

// readErrors adds the uncertainty of floors and values. Kinds that the file
// lacks are dropped, so that no building is taken to be certain by accident.
func (l *loader) readErrors(kinds occupancies) (_ occupancies, err error) {
	t := l.curves.Occupancy
	if l.file.Buildings.Occupancy != "" && l.UncertaintyIncluded {
		t, err = l.folder.table("buildings.occupancy", l.file.Buildings.Occupancy, "occtype")
	}
	if t == nil || err != nil {
		return kinds, err
	}
	c := &columns{Table: t}
	l.noteUnread(t)
	names, floors := c.texts("occtype"), c.metres("first_floor_sd", 0, maxFloorError)
	below, above := c.numbers("value_minus_pct", 0, 100), c.numbers("value_plus_pct", 0, widestSpread)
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
