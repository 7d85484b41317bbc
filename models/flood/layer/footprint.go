package layer

import (
	"cmp"
	"slices"
)

// placeOf returns a point of a footprint. That is its centroid, unless that lies outside it, as in the
// yard of a U or between two halls. It is then the centroid of its largest part, or else the middle of that part's widest span.
func placeOf(polygons []polygon) point {
	at := centroid(polygons)
	rings := slices.Concat(polygons...) // a Shapefile does not say which part has a hole
	if len(rings) == 0 || covers(rings, at) {
		return at
	}
	outline := largestOutline(polygons)
	largest := centroid([]polygon{outline})
	spans, widest := spansOf(outline, rings, largest.y), 0.0
	if len(spans) == 0 { // another part lies on top of it
		spans = spansOf(outline, outline, largest.y)
	}
	for _, span := range spans {
		if span[0] < largest.x && largest.x <= span[1] {
			return point{largest.x, largest.y, at.span}
		}
		if width := span[1] - span[0]; width > widest {
			at.x, at.y, widest = span[0]+float64(width/2), largest.y, width
		}
	}
	return at
}

// spansOf returns the stretches of a line from west to east that lie within one ring of a footprint, and within no other.
// So they leave out its courtyards, and any other part that stands in one.
func spansOf(outline, rings polygon, y float64) (spans [][2]float64) {
	const inOutline, inOther = 1, 2
	type cut struct {
		x    float64
		step int
	}
	var cuts []cut
	for _, ring := range rings {
		step := inOther
		if len(ring) > 0 && len(outline) > 0 && &ring[0] == &outline[0][0] {
			step = inOutline
		}
		for _, x := range crossings(polygon{ring}, y) {
			cuts, step = append(cuts, cut{x, step}), -step
		}
	}
	slices.SortStableFunc(cuts, func(a, b cut) int { return cmp.Compare(a.x, b.x) })
	within := 0
	for i := 1; i < len(cuts); i++ {
		within += cuts[i-1].step
		if within == inOutline && cuts[i-1].x < cuts[i].x {
			spans = append(spans, [2]float64{cuts[i-1].x, cuts[i].x})
		}
	}
	return spans
}

func largestOutline(polygons []polygon) (largest polygon) {
	most := 0.0
	for _, rings := range polygons {
		if len(rings) == 0 || len(rings[0]) == 0 {
			continue
		}
		if area, _, _ := moments(rings[0], rings[0][0]); max(area, -area) > most {
			largest, most = rings[:1], max(area, -area)
		}
	}
	return largest
}

// crossings returns where some rings cross a line from west to east, in order. It is inside them from each odd one to the next.
func crossings(rings polygon, y float64) (xs []float64) {
	for _, ring := range rings {
		for i, from := range ring {
			if to := ring[(i+1)%len(ring)]; (from.y > y) != (to.y > y) {
				xs = append(xs, from.x+(to.x-from.x)*(y-from.y)/(to.y-from.y))
			}
		}
	}
	slices.Sort(xs)
	return xs
}

func covers(rings polygon, at point) bool {
	before, _ := slices.BinarySearch(crossings(rings, at.y), at.x)
	return before%2 == 1
}
