package layer

import (
	"encoding/binary"
	"math"
	"slices"
)

// The kinds of geometry in Well-Known Binary. ISO adds 1000 for heights, 2000 for measures, and 3000 for both.
const (
	wkbPoint, wkbLine, wkbPolygon, wkbMultiPoint, wkbMultiLine, wkbMultiPolygon = 1, 2, 3, 4, 5, 6
	wkbArcs, wkbCompoundCurve, wkbCurvePolygon, wkbMultiCurve, wkbMultiSurface  = 8, 9, 10, 11, 12
)

// shapeOfBlob reads a GeoPackage's geometry: "GP", a version, flags, a system's number,
// an envelope whose size the flags give, and then Well-Known Binary.
func shapeOfBlob(blob []byte) (_ shape, ok bool) {
	const headerBytes, emptyFlag = 8, 0x10
	if len(blob) == 0 {
		return shape{}, true
	}
	if len(blob) < headerBytes || string(blob[:3]) != "GP\x00" || blob[3]>>1&7 > 4 {
		return shape{}, false
	}
	if blob[3]&emptyFlag != 0 {
		return shape{}, true
	}
	r := reader{data: blob}
	r.take(headerBytes + []int{0, 32, 48, 48, 64}[blob[3]>>1&7])
	s := r.geometry()
	return s, !r.failed
}

// A reader of geometry gives zeros once it has failed.
type reader struct {
	data       []byte
	order      binary.ByteOrder
	extraBytes int // after each point's x and y
	failed     bool
}

func (r *reader) take(size int) (taken []byte) {
	if r.failed = r.failed || size > len(r.data); r.failed {
		return make([]byte, size)
	}
	taken, r.data = r.data[:size], r.data[size:]
	return taken
}

func (r *reader) word() uint32 { return r.order.Uint32(r.take(4)) }

// kind reads the start of a geometry.
func (r *reader) kind() uint32 {
	if r.order = binary.BigEndian; r.take(1)[0] == 1 {
		r.order = binary.LittleEndian
	}
	code := r.word()
	if code >= 4000 {
		return 0
	}
	r.extraBytes = []int{0, 8, 8, 16}[code/1000]
	return code % 1000
}

func (r *reader) geometry() shape {
	switch kind := r.kind(); {
	case kind == wkbPoint, kind == wkbMultiPoint && r.word() == 1 && r.kind() == wkbPoint:
		return dot(r.point())
	case kind == wkbPolygon, kind == wkbCurvePolygon:
		return shape{Areas, []polygon{r.polygon(kind)}}
	case kind == wkbMultiPolygon, kind == wkbMultiSurface:
		return shape{Areas, listOf(r, func() polygon { return r.polygon(r.kind()) })}
	case kind == wkbLine, kind == wkbArcs, kind == wkbCompoundCurve:
		return shape{Lines, []polygon{{r.course(kind)}}}
	case kind == wkbMultiLine, kind == wkbMultiCurve:
		return shape{Lines, []polygon{listOf(r, r.ring)}}
	}
	r.failed = true
	return shape{}
}

func (r *reader) point() point {
	data := r.take(16 + r.extraBytes)
	return point{x: math.Float64frombits(r.order.Uint64(data)), y: math.Float64frombits(r.order.Uint64(data[8:]))}
}

func (r *reader) polygon(kind uint32) polygon {
	if kind == wkbCurvePolygon {
		return listOf(r, r.ring)
	}
	r.failed = r.failed || kind != wkbPolygon
	return listOf(r, func() []point { return listOf(r, r.point) })
}

// ring reads the outline of a curved footprint, as ArcGIS keeps a bay window.
func (r *reader) ring() []point { return r.course(r.kind()) }

func (r *reader) course(kind uint32) []point {
	if kind == wkbCompoundCurve {
		return slices.Concat(listOf(r, func() []point { return r.curve(r.kind()) })...)
	}
	return r.curve(kind)
}

func (r *reader) curve(kind uint32) []point {
	if kind == wkbArcs {
		return straightened(listOf(r, r.point))
	}
	r.failed = r.failed || kind != wkbLine
	return listOf(r, r.point)
}

// listOf reads a count, and so many items.
func listOf[T any](r *reader, read func() T) []T { return repeat(r, r.word(), read) }

func repeat[T any](r *reader, count uint32, read func() T) (items []T) {
	for ; count > 0 && !r.failed; count-- {
		items = append(items, read())
	}
	return items
}
