package layer

import (
	"encoding/binary"
	"math"
)

// The kinds of geometry in Well-Known Binary. ISO adds 1000 for heights, 2000 for measures, and 3000 for both.
const wkbPoint, wkbPolygon, wkbMultiPoint, wkbMultiPolygon = 1, 3, 4, 6

// pointOfBlob reads a GeoPackage's geometry: "GP", a version, flags, a system's number,
// an envelope whose size the flags give, and then Well-Known Binary.
func pointOfBlob(blob []byte) (point, error) {
	const headerBytes, emptyFlag = 8, 0x10
	if len(blob) == 0 {
		return nowhere, nil
	}
	if len(blob) < headerBytes || string(blob[:3]) != "GP\x00" || blob[3]>>1&7 > 4 {
		return nowhere, errGeometry
	}
	if blob[3]&emptyFlag != 0 {
		return nowhere, nil
	}
	r := wkbReader{data: blob}
	r.take(headerBytes + []int{0, 32, 48, 48, 64}[blob[3]>>1&7])
	at := r.geometry()
	if r.failed {
		return nowhere, errGeometry
	}
	return at, nil
}

// wkbReader gives zeros once it has failed.
type wkbReader struct {
	data       []byte
	order      binary.ByteOrder
	extraBytes int // after each point's x and y
	failed     bool
}

func (r *wkbReader) take(size int) (taken []byte) {
	if r.failed = r.failed || size > len(r.data); r.failed {
		return make([]byte, size)
	}
	taken, r.data = r.data[:size], r.data[size:]
	return taken
}

// kind reads the start of a geometry.
func (r *wkbReader) kind() uint32 {
	if r.order = binary.BigEndian; r.take(1)[0] == 1 {
		r.order = binary.LittleEndian
	}
	code := r.order.Uint32(r.take(4))
	if code >= 4000 {
		return 0
	}
	r.extraBytes = []int{0, 8, 8, 16}[code/1000]
	return code % 1000
}

func (r *wkbReader) geometry() point {
	switch kind := r.kind(); {
	case kind == wkbPoint, kind == wkbMultiPoint && r.order.Uint32(r.take(4)) == 1 && r.kind() == wkbPoint:
		return r.point()
	case kind == wkbPolygon:
		return centroid([]polygon{r.polygon()})
	case kind == wkbMultiPolygon:
		return centroid(listOf(r, func() polygon {
			r.failed = r.kind() != wkbPolygon || r.failed
			return r.polygon()
		}))
	}
	r.failed = true
	return nowhere
}

func (r *wkbReader) point() point {
	data := r.take(16 + r.extraBytes)
	return point{math.Float64frombits(r.order.Uint64(data)), math.Float64frombits(r.order.Uint64(data[8:]))}
}

func (r *wkbReader) polygon() polygon { return listOf(r, func() []point { return listOf(r, r.point) }) }

func listOf[T any](r *wkbReader, read func() T) (items []T) {
	for count := r.order.Uint32(r.take(4)); count > 0 && !r.failed; count-- {
		items = append(items, read())
	}
	return items
}
