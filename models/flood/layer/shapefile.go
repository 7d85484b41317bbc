package layer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// ShapefileMagic starts a .shp file.
const ShapefileMagic = "\x00\x00\x27\x0a"

// ErrShapefile is mended by any GIS that saves the layer again.
var ErrShapefile = errors.New("its .shp and .dbf files are damaged, or were edited in place")

// ReadShapefile reads the features of a .shp file and its .dbf, whose texts are in the code page that its .cpg names, if it has one.
// The layout is that of ESRI's technical description of 1998. Errors start with name.
func ReadShapefile(name string, shp, dbf []byte, codePage string, want Want) (*Layer, error) {
	shapes, err := splitShapes(shp)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	header, records, hasText, ok := readDBF(dbf, codePage)
	if !ok || len(records) != len(shapes) {
		return nil, fmt.Errorf("%s: %w", name, ErrShapefile)
	}
	l, rows := new(Layer), make([][]string, 0, len(records))
	hasID := table.OfFeatures(name, header, nil, nil).Has(IDColumn)
	if !hasID {
		header = append(header, IDColumn)
	}
	for i, record := range records {
		if record == nil {
			continue
		}
		rows = append(rows, append(record, strconv.Itoa(i))[:len(header)])
		r := reader{data: shapes[i], order: binary.LittleEndian}
		if s := r.shape(); r.failed || !l.add(s, want) {
			return nil, fmt.Errorf("%s: feature %d: %w", name, i+1, want.refusal())
		}
	}
	l.Table = table.OfFeatures(name, header, rows, hasText)
	return l, nil
}

// splitShapes follows the records after the file's header. Each is its number and its length in 16-bit words, both big-endian, and then a shape.
func splitShapes(shp []byte) (shapes [][]byte, err error) {
	const headerBytes = 100
	if len(shp) < headerBytes {
		return nil, ErrShapefile
	}
	for rest := shp[headerBytes:]; len(rest) > 0; {
		if len(rest) < 8 || int(binary.BigEndian.Uint32(rest)) != len(shapes)+1 || int(binary.BigEndian.Uint32(rest[4:])) > (len(rest)-8)/2 {
			return nil, ErrShapefile
		}
		end := 8 + 2*int(binary.BigEndian.Uint32(rest[4:]))
		shapes, rest = append(shapes, rest[8:end]), rest[end:]
	}
	return shapes, nil
}

// shape reads one record. Heights and measures come last, so they need no skipping.
func (r *reader) shape() shape {
	const boxBytes = 32
	switch r.word() {
	case 0:
		return shape{}
	case 1, 11, 21: // a point, with a height, or with a measure
		return dot(r.point())
	case 8, 18, 28: // points
		r.take(boxBytes)
		r.failed = r.word() != 1 || r.failed
		return dot(r.point())
	case 5, 15, 25: // polygons
		r.take(boxBytes)
		return shape{Areas, polygonsOf(r.rings())}
	case 3, 13, 23: // lines
		r.take(boxBytes)
		return shape{Lines, []polygon{r.rings()}}
	}
	r.failed = true
	return shape{}
}

func (r *reader) rings() (rings [][]point) {
	parts, points := r.word(), r.word()
	starts, corners := repeat(r, parts, r.word), repeat(r, points, r.point)
	starts = append(starts, points)
	r.failed = r.failed || !slices.IsSorted(starts)
	for i := 1; i < len(starts) && !r.failed; i++ {
		rings = append(rings, corners[starts[i-1]:starts[i]])
	}
	return rings
}

// polygonsOf tells holes by their winding, which is not that of the largest ring.
func polygonsOf(rings [][]point) []polygon {
	areas, largest := make([]float64, len(rings)), 0.0
	for i, ring := range rings {
		if len(ring) > 0 {
			areas[i], _, _ = moments(ring, ring[0])
		}
		if math.Abs(areas[i]) > math.Abs(largest) {
			largest = areas[i]
		}
	}
	var outer []polygon
	var holes polygon
	for i, ring := range rings {
		if areas[i]*largest < 0 {
			holes = append(holes, ring)
		} else {
			outer = append(outer, polygon{ring})
		}
	}
	if len(outer) > 0 { // placeOf does not care which has them
		outer[0] = append(outer[0], holes...)
	}
	return outer
}
