package layer

import "math"

// halvings cut each half of an arc into 32 chords, which leaves a centroid within a thousandth of the radius.
const halvings = 5

// straightened returns corners along a chain of circular arcs, each of which passes through three points.
func straightened(points []point) (corners []point) {
	for ; len(points) >= 3; points = points[2:] {
		from, through, to := points[0], points[1], points[2]
		if c, ok := circleThrough(from, through, to); ok {
			corners = c.follow(c.follow(corners, from, through, halvings), through, to, halvings)
		} else {
			corners = append(corners, from, through)
		}
	}
	return append(corners, points...)
}

// A circle's radius is negative if it is followed clockwise.
type circle struct {
	centre point
	radius float64
}

func circleThrough(from, through, to point) (c circle, ok bool) {
	ax, ay, bx, by := through.x-from.x, through.y-from.y, to.x-from.x, to.y-from.y
	a2, b2 := float64(ax*ax)+float64(ay*ay), float64(bx*bx)+float64(by*by)
	turn := float64(ax*by) - float64(ay*bx)
	x, y := (float64(a2*by)-float64(b2*ay))/(2*turn), (float64(b2*ax)-float64(a2*bx))/(2*turn)
	if from == to { // a whole circle, by the ends of a diameter
		x, y = float64(ax/2), float64(ay/2)
	}
	radius := math.Sqrt(float64(x*x) + float64(y*y))
	const flattest = 1e4 // beyond which the centre is too far away to be exact
	return circle{point{x: from.x + x, y: from.y + y}, math.Copysign(radius, turn)}, radius > 0 && radius < flattest*math.Sqrt(a2) && through != to
}

// follow appends corners from one point of the circle up to another. It needs no angles, which processors round differently.
func (c circle) follow(corners []point, from, to point, halvings int) []point {
	if halvings == 0 {
		return append(corners, from)
	}
	x, y := to.x-from.x, to.y-from.y
	reach := c.radius / math.Sqrt(float64(x*x)+float64(y*y))
	middle := point{x: c.centre.x + float64(reach*y), y: c.centre.y - float64(reach*x)}
	return c.follow(c.follow(corners, from, middle, halvings-1), middle, to, halvings-1)
}
