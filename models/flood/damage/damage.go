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
	Structure, Contents float64 // the values, in cents, that its two curves give shares of
}

// Curve gives the share of a value that is lost, by depth above the first floor. A
// year reads the curve that lies at one quantile of every point. It is zero below the
// first point and level after the last. Where the spread narrows, a sampled point can
// lie below an earlier one, so it is lifted: more water never costs less.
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
