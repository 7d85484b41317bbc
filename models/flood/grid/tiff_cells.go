package grid

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/image/tiff/lzw"
)

// Sample formats, and predictors.
const (
	formatUnsigned, formatSigned, formatFloat  = 1, 2, 3
	noPredictor, wordPredictor, floatPredictor = 1, 2, 3
)

const uncompressed = 1

// maxWindowBytes is twice what Zstandard's strongest level keeps.
const maxWindowBytes = 256 << 20

func inflate(r io.Reader) (io.ReadCloser, error) { return zlib.NewReader(r) }

// decompressors are by the value of tagCompression.
var decompressors = map[int]func(io.Reader) (io.ReadCloser, error){
	uncompressed: func(r io.Reader) (io.ReadCloser, error) { return io.NopCloser(r), nil },
	5:            func(r io.Reader) (io.ReadCloser, error) { return lzw.NewReader(r, lzw.MSB, 8), nil },
	8:            inflate,
	32946:        inflate,
	32773:        func(r io.Reader) (io.ReadCloser, error) { return io.NopCloser(&packBits{r: bufio.NewReader(r)}), nil },
	50000: func(r io.Reader) (io.ReadCloser, error) {
		decoder, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	},
}

// tiffCells reads the strips or tiles of an image.
type tiffCells struct {
	*tiffFile
	raster         *Raster
	offsets, sizes []uint64
	decompress     func(io.Reader) (io.ReadCloser, error)

	format, sampleBytes, predictor int
	missing                        float64 // NaN if the file has no marker
	absent                         float64 // the cells of a block that a sparse file leaves out
	scale, offset                  float64
}

func (c *tiffCells) describe(d directory) (err error) {
	r := c.raster
	r.blockColumns, r.blockRows = r.Columns, min(d.integer(tagRowsPerStrip, r.Rows), r.Rows)
	c.offsets, c.sizes = d.integers(tagStripOffsets), d.integers(tagStripBytes)
	if _, tiled := d.tags[tagTileColumns]; tiled {
		r.blockColumns, r.blockRows = d.integer(tagTileColumns, 0), d.integer(tagTileRows, 0)
		c.offsets, c.sizes = d.integers(tagTileOffsets), d.integers(tagTileBytes)
	}
	if min(r.blockColumns, r.blockRows) < 1 || max(r.blockColumns, r.blockRows) > maxSide || len(c.offsets) != r.blocks() || len(c.sizes) != r.blocks() {
		return errDamagedTIFF
	}
	for i, offset := range c.offsets {
		if !c.holds(offset, c.sizes[i]) {
			return errDamagedTIFF
		}
	}

	compression, bits := d.integer(tagCompression, uncompressed), d.integer(tagBitsPerSample, 1)
	c.format, c.sampleBytes, c.predictor = d.integer(tagSampleFormat, formatUnsigned), bits/8, d.integer(tagPredictor, noPredictor)
	if c.decompress = decompressors[compression]; c.decompress == nil {
		return &ConvertError{fmt.Sprintf("its compression (number %d) is not LZW, deflate, Zstandard or PackBits", compression), translate}
	}
	if compression == uncompressed || compression == 32773 {
		c.predictor = noPredictor // whatever the tag says, as in libtiff
	}
	sizes := map[int][]int{formatUnsigned: {8, 16, 32}, formatSigned: {8, 16, 32}, formatFloat: {32, 64}}
	if !slices.Contains(sizes[c.format], bits) || c.predictor < noPredictor || c.predictor > floatPredictor {
		return &ConvertError{fmt.Sprintf("its values (%d bits, format %d, predictor %d) are of an unusual kind", bits, c.format, c.predictor), translate + " -ot Float32 -co NBITS=32"}
	}

	c.missing, c.scale = math.NaN(), 1
	if text := strings.TrimSpace(d.text(tagGDALMissingData)); text != "" {
		c.absent = math.NaN()
		if c.missing, err = parseMarker(text); err != nil {
			return fmt.Errorf("its marker for missing data: %w", err)
		}
	}
	return nil
}

func (c *tiffCells) readBlock(block int, visit rowVisitor) error {
	r := c.raster
	rows := min(r.blockRows, r.Rows-block/r.blocksAcross()*r.blockRows)
	if c.sizes[block] == 0 {
		for row := range rows {
			visit(row, func(int) float64 { return float64(c.absent*c.scale) + c.offset })
		}
		return nil
	}
	stream, err := c.decompress(bufio.NewReader(io.NewSectionReader(c.r, int64(c.offsets[block]), int64(c.sizes[block]))))
	if err != nil {
		return fmt.Errorf("%w: %w", errDamagedTIFF, err)
	}
	defer stream.Close()
	data, predicted := make([]byte, r.blockColumns*c.sampleBytes), true
	value := func(column int) float64 {
		if predicted { // only rows that someone asks for pay for this
			c.undoPredictor(data)
			predicted = false
		}
		return c.value(data, column)
	}
	for row := range rows {
		if _, err := io.ReadFull(stream, data); err != nil {
			return fmt.Errorf("%w: %w", errDamagedTIFF, err)
		}
		predicted = true
		visit(row, value)
	}
	// Deflate's checksum follows a tile's padding.
	if _, err := io.CopyN(io.Discard, stream, int64((r.blockRows-rows)*len(data)+1)); err == zlib.ErrChecksum { //nolint:errorlint // it is never wrapped
		return fmt.Errorf("%w: %w", errDamagedTIFF, err)
	}
	return nil
}

// undoPredictor turns a row of differences into values. The floating-point predictor
// takes differences of bytes, after it has put all the highest bytes first, and so on.
func (c *tiffCells) undoPredictor(row []byte) {
	size := c.sampleBytes
	switch {
	case c.predictor == floatPredictor, c.predictor == wordPredictor && size == 1:
		for i := 1; i < len(row); i++ {
			row[i] += row[i-1]
		}
	case c.predictor == wordPredictor:
		var sum uint64
		var word [8]byte
		for sample := range slices.Chunk(row, size) {
			sum += unsigned(c.order, sample)
			if c.order.PutUint64(word[:], sum); c.order == binary.BigEndian {
				copy(sample, word[8-size:])
			} else {
				copy(sample, word[:])
			}
		}
	}
}

func (c *tiffCells) value(row []byte, column int) float64 {
	var word uint64
	if size := c.sampleBytes; c.predictor == floatPredictor {
		for plane := range size {
			word = word<<8 | uint64(row[plane*c.raster.blockColumns+column])
		}
	} else {
		word = unsigned(c.order, row[column*size:][:size])
	}
	var value float64
	switch spare := 64 - 8*c.sampleBytes; {
	case c.format == formatUnsigned:
		value = float64(word)
	case c.format == formatSigned:
		value = float64(int64(word<<spare) >> spare)
	case c.sampleBytes == 4:
		value = float64(math.Float32frombits(uint32(word)))
	default:
		value = math.Float64frombits(word)
	}
	if isMissing(value, c.missing) {
		return math.NaN()
	}
	return float64(value*c.scale) + c.offset
}

// packBits expands TIFF's run-length code: a count n, then n+1 bytes, or one byte that stands for 1−n.
type packBits struct {
	r   *bufio.Reader
	run []byte
}

func (p *packBits) Read(into []byte) (int, error) {
	for len(p.run) == 0 {
		head, err := p.r.ReadByte()
		count := int(int8(head))
		if err == nil && count > -128 {
			p.run = make([]byte, max(count+1, 1))
			_, err = io.ReadFull(p.r, p.run)
			p.run = bytes.Repeat(p.run, max(1-count, 1))
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(into, p.run)
	p.run = p.run[n:]
	return n, nil
}
