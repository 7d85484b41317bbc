package layer

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// wkb returns a geometry of so many parts.
func wkb(kind uint32, parts ...[]byte) []byte {
	head, _ := binary.Append([]byte{1}, binary.LittleEndian, []uint32{kind, uint32(len(parts))})
	return append(head, slices.Concat(parts...)...)
}

func TestACurvedFootprintHasItsTrueCentroid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		const east, north, radius = 500_000, 4_400_000, 10
		at := func(reach, angle float64) []byte {
			data, _ := binary.Append(nil, binary.LittleEndian, []float64{east + reach*math.Cos(angle), north + reach*math.Sin(angle)})
			return data
		}
		facing, half := 7*random.Float64(), math.Copysign(0.1+3*random.Float64(), random.NormFloat64())
		from, through, to := at(radius, facing-half), at(radius, facing+half*(random.Float64()-0.5)), at(radius, facing+half)
		sector := wkb(wkbCurvePolygon, wkb(wkbCompoundCurve, wkb(wkbArcs, from, through, to), wkb(wkbLine, to, at(0, 0), from)))
		for reach, shape := range map[float64][]byte{
			2 * radius * math.Sin(half) / (3 * half): wkb(wkbMultiSurface, sector),
			0:                                        wkb(wkbCurvePolygon, wkb(wkbArcs, at(radius, facing), at(-radius, facing), at(radius, facing))),
		} {
			got, err := pointOfBlob(append([]byte("GP\x00\x01\x00\x00\x00\x00"), shape...))
			if off := math.Hypot(got.x-east-reach*math.Cos(facing), got.y-north-reach*math.Sin(facing)); err != nil || !(off < radius/1000.) {
				t.Fatalf("a half-angle of %v and a reach of %v: %v m off, %v", half, reach, off, err)
			}
		}
	}
}
