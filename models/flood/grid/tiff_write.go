package grid

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// WriteTIFF writes a GeoTIFF of 32-bit floats, in a system that may be nil. It is not
// compressed, because a compressor's bytes change with its version, and these must not.
func (f Field) WriteTIFF(w io.Writer, system *crs.System) error {
	const headerBytes, missing = 8, -9999
	rowBytes := uint32(4 * f.Columns)
	offsets, sizes := make([]uint32, f.Rows), make([]uint32, f.Rows)
	for row := range offsets {
		offsets[row], sizes[row] = headerBytes+uint32(row)*rowBytes, rowBytes
	}
	d := directoryWriter{start: headerBytes + uint32(f.Rows)*rowBytes}
	d.add(tagColumns, typeLong, uint32(f.Columns))
	d.add(tagRows, typeLong, uint32(f.Rows))
	d.add(tagBitsPerSample, typeShort, uint16(32))
	d.add(tagCompression, typeShort, uint16(uncompressed))
	d.add(tagPhotometric, typeShort, uint16(1))
	d.add(tagStripOffsets, typeLong, offsets)
	d.add(tagBands, typeShort, uint16(1))
	d.add(tagRowsPerStrip, typeLong, uint32(1))
	d.add(tagStripBytes, typeLong, sizes)
	d.add(tagSampleFormat, typeShort, uint16(formatFloat))
	d.add(tagPixelScale, typeDouble, []float64{f.CellSize, f.CellSize, 0})
	d.add(tagTiepoints, typeDouble, []float64{0, 0, 0, f.West, f.North(), 0})
	d.addSystem(system)
	d.add(tagGDALMissingData, typeText, []byte("-9999\x00"))

	out, order := bufio.NewWriter(w), binary.LittleEndian
	write := func(data []byte) { _, _ = out.Write(data) } // Flush reports it
	write(order.AppendUint32([]byte("II*\x00"), d.start+uint32(len(d.values))))
	for cell := range f.Cells() {
		value := f.At(cell)
		if math.IsNaN(value) {
			value = missing
		}
		write(order.AppendUint32(out.AvailableBuffer(), math.Float32bits(float32(value))))
	}
	write(d.values)
	write(order.AppendUint16(nil, d.count))
	write(order.AppendUint32(d.entries, 0))
	return out.Flush()
}

// directoryWriter collects entries, in order of tag, and the values that do not fit in them.
type directoryWriter struct {
	start           uint32 // of the values, in the file
	count           uint16
	entries, values []byte
}

func (d *directoryWriter) add(tag, kind uint16, values any) {
	order := binary.LittleEndian
	data, _ := binary.Append(nil, order, values) // fails only on a type of no fixed size
	d.entries = order.AppendUint32(order.AppendUint16(order.AppendUint16(d.entries, tag), kind), uint32(uint64(len(data))/typeBytes[uint64(kind)]))
	if d.count++; len(data) <= 4 {
		d.entries = append(d.entries, append(data, 0, 0, 0)[:4]...)
		return
	}
	d.entries = order.AppendUint32(d.entries, d.start+uint32(len(d.values)))
	d.values = append(append(d.values, data...), make([]byte, len(data)%2)...)
}

func (d *directoryWriter) addSystem(s *crs.System) {
	keys := func(model, key, home, count, value int) {
		d.add(tagGeoKeys, typeShort, []uint16{
			1, 1, 0, 3, keyModelType, 0, 1, uint16(model), keyRasterType, 0, 1, pixelIsArea, uint16(key), uint16(home), uint16(count), uint16(value),
		})
	}
	switch {
	case s == nil:
	case s.Code > 0 && s.Code < userDefined && s.Geographic:
		keys(modelGeographic, keyGeographic, 0, 1, s.Code)
	case s.Code > 0 && s.Code < userDefined:
		keys(modelProjected, keyProjected, 0, 1, s.Code)
	case s.WKT != "" && len(s.WKT) < userDefined:
		citation := wktCitation + s.WKT + "|"
		keys(userDefined, keyProjectedCitation, tagGeoTexts, len(citation), 0)
		d.add(tagGeoTexts, typeText, []byte(citation+"\x00"))
	}
}
