package curvefile

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	// In metres: three basements, and a storey.
	minCurveDepth, maxFloorError = -10, 3
	// widestSpread, in percentage points, reaches far past 0 and 100, where samples are clamped, but stops short of 999.
	widestSpread = 500
)

// Occupancies is each kind of building, by its name in upper case.
type Occupancies map[string]*damage.Occupancy

// Reader checks tables of curves, and turns them into the model's.
type Reader struct {
	Used      map[string]bool // the kinds that some building has, in upper case
	Uncertain bool            // whether the study draws the curves' errors
}

// ReadCurves reads a table that has a row for each point of each curve.
func (r Reader) ReadCurves(t *table.Table) (Occupancies, error) {
	c := &table.Reader{Table: t}
	names, parts := c.Strings("occtype"), c.Strings("part")
	depths := c.Metres("depth", minCurveDepth, units.MaxHeight)
	points := r.readPoints(c)
	if c.Err != nil {
		return nil, c.Err
	}
	kinds, curves := Occupancies{}, make([]*damage.Curve, len(points))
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
	return kinds, r.checkShapes(c, curves, depths)
}

// checkShapes refuses a curve that cannot be right. Those that no building uses may be as they like.
func (r Reader) checkShapes(c *table.Reader, curves []*damage.Curve, depths []float64) error {
	names, parts := c.Strings("occtype"), c.Strings("part")
	for row, curve := range curves {
		at, _ := slices.BinarySearchFunc(curve.Points, depths[row], func(p damage.Point, depth float64) int { return cmp.Compare(p.Depth, depth) })
		switch share, last := curve.Points[at].Share.Mode, at == len(curve.Points)-1; {
		case !r.Used[strings.ToUpper(names[row])]:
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
func (r Reader) readPoints(c *table.Reader) []damage.Point {
	modes, sds := c.Floats("damage_pct", 0, 100), c.OptionalFloats("sd_pct", 0, widestSpread)
	mins, maxes := c.OptionalFloats("min_pct", -widestSpread, widestSpread), c.OptionalFloats("max_pct", 0, widestSpread)
	dists := c.OptionalStrings("dist")
	if c.Err != nil {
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
			least, most, sd = table.OrElse(mins[row], mode), table.OrElse(maxes[row], mode), table.OrElse(sds[row], 0)
		case "normal":
			sd = sds[row]
		case "triangular":
			least, most = mins[row], maxes[row]
		default:
			c.Fail(c.Errorf(row, "dist is %q, but must be normal, triangular or none", dists[row]))
		}
		if math.IsNaN(sd) || !(least <= mode && mode <= most) {
			c.Fail(c.Errorf(row, "a normal point needs sd_pct, and a triangular one min_pct ≤ damage_pct ≤ max_pct"))
		}
		if sds[row] > sd || mins[row] < least && mins[row] != 0 || maxes[row] > most {
			c.Fail(c.Errorf(row, "dist is %q, but the row also gives another kind of spread; empty the cells that do not apply", dists[row]))
		}
		if r.Uncertain {
			points[row].Share.Min, points[row].Share.Max, points[row].SD = least/100, most/100, sd/100
		}
	}
	return points
}

// ReadErrors adds the uncertainty of floors and values. Kinds that the file
// lacks are dropped, so that no building is taken to be certain by accident.
func ReadErrors(kinds Occupancies, t *table.Table) (Occupancies, error) {
	if t == nil {
		return kinds, nil
	}
	c := &table.Reader{Table: t}
	names, floors := c.Strings("occtype"), c.Metres("first_floor_sd", 0, maxFloorError)
	below, above := c.Floats("value_minus_pct", 0, 100), c.Floats("value_plus_pct", 0, widestSpread)
	if c.Err != nil {
		return nil, c.Err
	}
	listed := Occupancies{}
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
