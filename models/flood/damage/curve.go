package damage

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// triangle is a chance.Triangle, ready for draws x between −1 and 1. Its value is
// least + rise·√(1 + x) up to split, and most + fall·√(1 − x) above.
type triangle struct{ least, rise, most, fall, split float32 }

func newTriangle(t chance.Triangle) triangle {
	width := t.Max - t.Min
	if width == 0 {
		return triangle{least: float32(t.Mode), split: 1}
	}
	return triangle{
		float32(t.Min), float32(math.Sqrt(width * (t.Mode - t.Min) / 2)),
		float32(t.Max), float32(-math.Sqrt(width * (t.Max - t.Mode) / 2)), float32(2*(t.Mode-t.Min)/width - 1),
	}
}

func roots(x vec.F) (low, high vec.F) { return vec.Of(1).Add(x).Sqrt(), vec.Of(1).Sub(x).Sqrt() }

// curve is a Curve, ready to be read for several years at once. Its depths are
// from a datum below every first point, so that they are positive.
type curve struct {
	points             []point
	normal, triangular bool
}

// point is the end of a straight piece.
type point struct {
	share    triangle
	sd       float32
	from, to float32 // depths; the first piece is a step
	perDepth float32
	// lifted is all ones if some draw puts an earlier point above this one, or else 0.
	// back is the nearest point, from this one down, that is not.
	lifted uint32
	back   int32
}

func newCurve(c *Curve, datum float64) curve {
	ready := curve{points: make([]point, len(c.Points)), normal: c.Normal}
	for i, p := range c.Points {
		ready.triangular = ready.triangular || p.Share.Min != p.Share.Max
		to := float32(p.Depth - datum)
		next := point{share: newTriangle(p.Share), sd: float32(p.SD), from: math.Nextafter32(to, 0), to: to, back: int32(i)}
		if i > 0 {
			last := &ready.points[i-1]
			if last.to < to {
				next.from, next.perDepth = last.to, math.Nextafter32(1/(to-last.to), 0) // rounded down, so no share is negative
			}
			for _, earlier := range c.Points[last.back:i] {
				if !p.alwaysAbove(&earlier) {
					next.lifted, next.back = math.MaxUint32, last.back
				}
			}
		}
		ready.points[i] = next
	}
	return ready
}

func (p *Point) alwaysAbove(q *Point) bool {
	doubt := chance.FarthestNormal * math.Abs(p.SD-q.SD)
	return p.Share.Min-q.Share.Min >= doubt && p.Share.Mode-q.Share.Mode >= doubt && p.Share.Max-q.Share.Max >= doubt
}

// between returns the points that decide the shares at depths in a range. Leaving
// out the others changes no bit, so a year's loss does not depend on its company.
func (c *curve) between(shallowest, deepest float32) []point {
	first, end := span(c.points, shallowest, deepest)
	if end == 0 {
		return nil
	}
	return c.points[c.points[first].back:end]
}

// A reading is four years' way along a curve.
type reading struct {
	depth, draw  vec.F
	z, low, high vec.F // the draw's normal value, and its roots
	last, share  vec.F // at the last point, and at the depth if that has been passed
}

// read finds the shares, for depths within a range.
func (c *curve) read(readings []reading, shallowest, deepest float32) {
	points := c.between(shallowest, deepest)
	if c.normal {
		findNormals(readings)
	}
	if c.triangular {
		walkTriangular(points, readings)
	} else {
		walkNormal(points, readings)
	}
}

// The loops below call nothing and cannot panic. Go's WebAssembly is much quicker so.

//go:noinline
func span(points []point, shallowest, deepest float32) (first, end int) {
	for i := range points {
		if points[i].to <= shallowest {
			first = i
		}
		if points[i].from < deepest {
			end = i + 1
		}
	}
	return first, end
}

//go:noinline
func findNormals(readings []reading) {
	for i := range readings {
		readings[i].z = chance.Normals(readings[i].draw)
	}
}

//go:noinline
func walkNormal(points []point, readings []reading) {
	for i := range points {
		p := &points[i]
		mean, sd, lifted := vec.Of(p.share.least), vec.Of(p.sd), vec.Word(p.lifted)
		from, to, perDepth := vec.Of(p.from), vec.Of(p.to), vec.Of(p.perDepth)
		for j := range readings {
			r := &readings[j]
			r.pass(r.lift(mean.Add(sd.Mul(r.z)), lifted), from, to, perDepth)
		}
	}
}

//go:noinline
func walkTriangular(points []point, readings []reading) {
	for i := range readings {
		r := &readings[i]
		r.low, r.high = roots(r.draw)
	}
	for i := range points {
		p := &points[i]
		t := &p.share
		least, rise, most, fall, split := vec.Of(t.least), vec.Of(t.rise), vec.Of(t.most), vec.Of(t.fall), vec.Of(t.split)
		sd, lifted, from, to, perDepth := vec.Of(p.sd), vec.Word(p.lifted), vec.Of(p.from), vec.Of(p.to), vec.Of(p.perDepth)
		for j := range readings {
			r := &readings[j]
			right := r.draw.Greater(split)
			next := vec.Select(right, most, least).Add(vec.Select(right, fall, rise).Mul(vec.Select(right, r.high, r.low)))
			r.pass(r.lift(next.Add(sd.Mul(r.z)), lifted), from, to, perDepth)
		}
	}
}

// lift keeps a point's share between the last one's, or zero, and 1.
func (r *reading) lift(next vec.F, lifted vec.U) vec.F {
	return vec.Larger(vec.Smaller(next, vec.Of(1)), r.last.ToBits().And(lifted).BitsToFloat32())
}

// pass goes along one straight piece.
func (r *reading) pass(next, from, to, perDepth vec.F) {
	short := to.Sub(vec.Smaller(r.depth, to)).Mul(perDepth)
	r.last, r.share = next, vec.Select(r.depth.Greater(from), next.Sub(next.Sub(r.last).Mul(short)), r.share)
}
