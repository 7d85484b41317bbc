package layer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

type box struct{ west, south, east, north float64 }

func (b box) holds(p point) bool {
	return p.x > b.west && p.x < b.east && p.y > b.south && p.y < b.north
}

func (b box) ring() []point {
	return []point{{x: b.west, y: b.south}, {x: b.east, y: b.south}, {x: b.east, y: b.north}, {x: b.west, y: b.north}}
}

func TestAFootprintsPlaceLiesInIt(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		size := func() float64 { return 1 + 20*draw.Float64() }
		yard := box{0, 0, size(), size()}
		outer := box{-size(), -size(), yard.east + size(), yard.north + size()}
		hall := box{outer.east + size(), 0, outer.east + 50, size()}
		open := box{yard.west, yard.south, yard.east, outer.north}
		u := slices.Concat(outer.ring()[:3], []point{open.ring()[2], open.ring()[1], open.ring()[0], open.ring()[3], outer.ring()[3]})
		for name, shape := range map[string]struct {
			polygons []polygon
			void     box
		}{
			"a court":                    {[]polygon{{outer.ring(), yard.ring()}}, yard},
			"a U":                        {[]polygon{{u}}, open},
			"two halls":                  {[]polygon{{hall.ring()}, {outer.ring()}}, box{}},
			"a court, as in a Shapefile": {[]polygon{{hall.ring(), yard.ring()}, {outer.ring()}}, yard},
		} {
			at := placeOf(shape.polygons)
			if inHall := len(shape.polygons) > 1 && hall.holds(at); !inHall && (!outer.holds(at) || shape.void.holds(at)) {
				t.Fatalf("%s, %v, has its place at %v", name, shape.polygons, at)
			}
		}
		if at := placeOf([]polygon{{yard.ring()}}); math.Abs(at.x-yard.east/2)+math.Abs(at.y-yard.north/2) > 1e-9 {
			t.Fatalf("%v has its place at %v", yard, at)
		}
	}
}

func TestAShedInTheYardIsNotTheLargestPart(t *testing.T) {
	outer, yard, shed, store := box{-50, -50, 50, 50}, box{-40, -40, 40, 40}, box{-2, -2, 2, 2}, box{-10, 60, 10, 90}
	for name, polygons := range map[string][]polygon{
		"in parts":          {{outer.ring(), yard.ring()}, {shed.ring()}, {store.ring()}},
		"as in a Shapefile": {{shed.ring(), yard.ring()}, {outer.ring()}, {store.ring()}},
	} {
		if at := placeOf(polygons); !outer.holds(at) || yard.holds(at) {
			t.Errorf("%s, it has its place at %v", name, at)
		}
	}
}
