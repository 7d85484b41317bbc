// Package damage prices the water in a building. Lengths are in metres.
package damage

import "github.com/tidepool-compute/tidepool/models/flood/chance"

// Portfolio is a study's buildings and the kinds that they belong to.
type Portfolio struct {
	Occupancies []Occupancy
	Buildings   []Building
}

// Occupancy is a kind of building.
type Occupancy struct {
	Structure, Contents Curve
	FloorSD             float64         // normal error of the first floor's height
	Value               chance.Triangle // factor on the structure's value
}

// Building is one row of an inventory.
type Building struct {
	ID                  uint64  // decides its draws; below 1<<chance.IDBits
	Occupancy           int     // index into the portfolio's
	Floor               float64 // height of the first floor above the ground
	Onset               float64 // depth above that floor at which damage begins
	Structure, Contents float64 // values in cents
}

// Loss returns a building's loss in one year, in whole cents, with water
// standing at a positive depth above its ground.
func (p *Portfolio) Loss(source chance.Source, year uint64, b *Building, water float64) int64 {
	kind := &p.Occupancies[b.Occupancy]
	floor, value, structure, contents := source.Draw(year, chance.Building, b.ID)
	depth := water - b.Floor - kind.FloorSD*chance.Normal(chance.Uniform(floor))
	if depth < b.Onset {
		return 0
	}
	loss := b.Structure*kind.Value.Quantile(chance.Uniform(value))*kind.Structure.Share(depth, chance.Uniform(structure)) +
		b.Contents*kind.Contents.Share(depth, chance.Uniform(contents))
	return int64(loss + 0.5)
}

// Curve gives the share of a value that is lost, by depth above the first floor.
type Curve struct {
	Points []Point // by rising depth
	Normal bool    // whether any point has an SD
}

// Point is a curve's share at one depth: triangular, plus a normal error.
type Point struct {
	Depth float64
	Share chance.Triangle
	SD    float64
}

// Share reads the curve that lies at quantile u of every point. It is zero below
// the first point and level after the last. Where the spread narrows, a sampled
// point can lie below an earlier one, so it is lifted: more water never costs less.
func (c *Curve) Share(depth, u float64) float64 {
	if len(c.Points) == 0 || depth < c.Points[0].Depth {
		return 0
	}
	z := 0.0
	if c.Normal {
		z = chance.Normal(u)
	}
	share, shareDepth := 0.0, 0.0
	for i := range c.Points {
		point := &c.Points[i]
		next := point.Share.Mode + z*point.SD
		if point.Share.Min != point.Share.Max {
			next = point.Share.Quantile(u) + z*point.SD
		}
		if next < share {
			next = share
		} else if next > 1 {
			next = 1
		}
		if point.Depth > depth {
			return share + (next-share)*(depth-shareDepth)/(point.Depth-shareDepth)
		}
		share, shareDepth = next, point.Depth
	}
	return share
}
