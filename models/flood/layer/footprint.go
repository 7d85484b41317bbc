package layer

import "slices"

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
	if covers(rings, largest) {
		return point{largest.x, largest.y, at.span}
	}
	cuts, all, widest := crossings(outline, largest.y), crossings(rings, largest.y), 0.0
	for i := 1; i < len(all) && len(cuts) > 0; i += 2 {
		if width := all[i] - all[i-1]; width > widest && all[i] > cuts[0] && all[i-1] < cuts[len(cuts)-1] {
			at.x, at.y, widest = all[i-1]+float64(width/2), largest.y, width
		}
	}
	return at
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
