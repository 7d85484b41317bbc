package grid

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
)

// The tags of TIFF 6.0, GeoTIFF 1.1 and GDAL that we read or write.
const (
	tagSubfileType     = 254
	tagColumns         = 256
	tagRows            = 257
	tagBitsPerSample   = 258
	tagCompression     = 259
	tagPhotometric     = 262
	tagFillOrder       = 266
	tagStripOffsets    = 273
	tagOrientation     = 274
	tagBands           = 277
	tagRowsPerStrip    = 278
	tagStripBytes      = 279
	tagPredictor       = 317
	tagTileColumns     = 322
	tagTileRows        = 323
	tagTileOffsets     = 324
	tagTileBytes       = 325
	tagSampleFormat    = 339
	tagPixelScale      = 33550
	tagTiepoints       = 33922
	tagTransformation  = 34264
	tagGeoKeys         = 34735
	tagGeoNumbers      = 34736
	tagGeoTexts        = 34737
	tagGDALMetadata    = 42112
	tagGDALMissingData = 42113
)

// The types of a tag's values.
const (
	typeText   = 2
	typeShort  = 3
	typeLong   = 4
	typeDouble = 12
	typeLong8  = 16
)

var typeBytes = map[uint64]uint64{1: 1, typeText: 1, typeShort: 2, typeLong: 4, typeDouble: 8, typeLong8: 8}

// maxTagBytes holds the offsets of eight million tiles, and maxTags is twenty times the usual number.
const maxTagBytes, maxTags = 64 << 20, 500

var errDamagedTIFF = errors.New("the GeoTIFF is damaged or cut short")

// IsTIFF reports whether a file that starts with these bytes is a TIFF or a BigTIFF.
func IsTIFF(start []byte) bool {
	return len(start) >= 4 && slices.Contains([]string{"II*\x00", "MM\x00*", "II+\x00", "MM\x00+"}, string(start[:4]))
}

// tiffFile reads a TIFF's structure, and keeps the first error.
type tiffFile struct {
	r         io.ReaderAt
	size      uint64
	order     binary.ByteOrder
	wordBytes uint64 // of an offset: 4, or 8 in a BigTIFF
	err       error
}

// A directory is one image's tags.
type directory struct {
	*tiffFile
	tags map[uint64]tag
	next uint64
}

type tag struct{ kind, count, offset uint64 }

func (f *tiffFile) holds(offset, count uint64) bool {
	return offset <= f.size && count <= f.size-offset
}

func (f *tiffFile) bytes(offset, count uint64) []byte {
	if f.err == nil && (!f.holds(offset, count) || count > maxTagBytes) {
		f.err = errDamagedTIFF
	}
	if f.err != nil {
		return nil
	}
	data := make([]byte, count)
	if n, err := f.r.ReadAt(data, int64(offset)); n < len(data) {
		f.err = err
	}
	return data
}

// unsigned reads 1, 2, 4 or 8 bytes, and takes none for zero.
func unsigned(order binary.ByteOrder, data []byte) uint64 {
	switch len(data) {
	case 1:
		return uint64(data[0])
	case 2:
		return uint64(order.Uint16(data))
	case 4:
		return uint64(order.Uint32(data))
	case 8:
		return order.Uint64(data)
	}
	return 0
}

func (f *tiffFile) integerAt(offset, size uint64) uint64 {
	return unsigned(f.order, f.bytes(offset, size))
}

func firstDirectory(r io.ReaderAt, size int64) directory {
	f := &tiffFile{r: r, size: uint64(size), order: binary.LittleEndian, wordBytes: 4}
	if start := f.bytes(0, 4); !IsTIFF(start) {
		f.err = errDamagedTIFF
	} else if start[0] == 'M' {
		f.order = binary.BigEndian
	}
	if f.integerAt(2, 2) == '+' {
		f.wordBytes = 8
	}
	return f.directoryAt(f.integerAt(f.wordBytes, f.wordBytes))
}

// directoryAt reads a count, that many entries, and the offset of the next directory. An
// entry is a tag, a type, a count, and the values if they fit in a word or else their offset.
func (f *tiffFile) directoryAt(at uint64) directory {
	d, countBytes := directory{tiffFile: f, tags: map[uint64]tag{}}, uint64(2)
	if f.wordBytes == 8 {
		countBytes = 8
	}
	entries := f.integerAt(at, countBytes)
	if entries > maxTags {
		f.err = errDamagedTIFF
		return d
	}
	for at += countBytes; entries > 0; entries, at = entries-1, at+4+2*f.wordBytes {
		t := tag{f.integerAt(at+2, 2), min(f.integerAt(at+4, f.wordBytes), maxTagBytes+1), at + 4 + f.wordBytes}
		if t.count*typeBytes[t.kind] > f.wordBytes {
			t.offset = f.integerAt(t.offset, f.wordBytes)
		}
		d.tags[f.integerAt(at, 2)] = t
	}
	d.next = f.integerAt(at, f.wordBytes)
	return d
}

// words returns a tag's values, which must have one of the types.
func (d directory) words(id uint64, kinds ...uint64) (words []uint64) {
	t, ok := d.tags[id]
	if ok && !slices.Contains(kinds, t.kind) {
		d.err = errDamagedTIFF
	}
	for word := range slices.Chunk(d.bytes(t.offset, t.count*typeBytes[t.kind]), int(max(typeBytes[t.kind], 1))) {
		words = append(words, unsigned(d.order, word))
	}
	return words
}

func (d directory) integers(id uint64) []uint64 { return d.words(id, typeShort, typeLong, typeLong8) }

func (d directory) integer(id uint64, otherwise int) int {
	if values := d.integers(id); len(values) > 0 {
		return int(min(values[0], math.MaxInt32))
	}
	return otherwise
}

func (d directory) doubles(id uint64) (values []float64) {
	for _, word := range d.words(id, typeDouble) {
		values = append(values, math.Float64frombits(word))
	}
	return values
}

func (d directory) text(id uint64) string {
	return strings.TrimRight(string(d.bytes(d.tags[id].offset, d.tags[id].count)), "\x00")
}
