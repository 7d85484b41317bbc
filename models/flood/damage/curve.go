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

func (t *triangle) at(x, low, high vec.F) vec.F {
	right := x.Greater(vec.Of(t.split))
	return vec.Select(right, vec.Of(t.most).Add(vec.Of(t.fall).Mul(high)), vec.Of(t.least).Add(vec.Of(t.rise).Mul(low)))
}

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
	first := 0
	for first+1 < len(c.points) && c.points[first+1].to <= shallowest {
		first++
	}
	end := first
	for end < len(c.points) && c.points[end].from < deepest {
		end++
	}
	if end == 0 {
		return nil
	}
	return c.points[c.points[first].back:end]
}

// read turns each of the draws into the share lost at its depth.
func (c *curve) read(draws, depths []vec.F, shallowest, deepest float32) {
	points := c.between(shallowest, deepest)
	depths = depths[:len(draws)]
	for i, x := range draws {
		depth := depths[i]
		var z, low, high, last, share vec.F
		if c.normal {
			z = chance.Normals(x)
		}
		if c.triangular {
			low, high = roots(x)
		}
		for j := range points {
			p := &points[j]
			next := vec.Of(p.share.least)
			if c.triangular {
				next = p.share.at(x, low, high)
			}
			next = vec.Larger(vec.Smaller(next.Add(z.Mul(vec.Of(p.sd))), vec.Of(1)), last.ToBits().And(vec.Word(p.lifted)).BitsToFloat32())
			short := vec.Of(p.to).Sub(vec.Smaller(depth, vec.Of(p.to))).Mul(vec.Of(p.perDepth))
			share = vec.Select(depth.Greater(vec.Of(p.from)), next.Sub(next.Sub(last).Mul(short)), share)
			last = next
		}
		draws[i] = share
	}
}
