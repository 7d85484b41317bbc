package grid

import "math"

// TurnsToward returns the whole turns, in degrees, that bring a longitude nearest to the middle of some bounds in degrees.
// Maps count longitudes from −180 or from 0, and one that crosses the date line must pass 180.
func (b Bounds) TurnsToward(longitude float64) float64 {
	if b.West <= longitude && longitude <= b.East {
		return 0
	}
	return float64(360 * math.Round((float64((b.West+b.East)/2)-longitude)/360))
}

// CountLongitudesAs gives a raster in degrees the longitudes that lie nearest to some bounds.
func (r *Raster) CountLongitudesAs(other Bounds) {
	r.inDegrees = true
	if r.Overlaps(other) {
		return
	}
	r.place.x += other.TurnsToward(float64((r.West + r.East) / 2))
	r.Bounds = r.place.bounds(r.Columns, r.Rows)
}
