package grid

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
)

// maxSide is a continent in cells of five metres.
const maxSide = 1_000_000

const (
	translate = "gdal_translate -co COMPRESS=DEFLATE"
	warp      = "gdalwarp -co COMPRESS=DEFLATE"
)

var errMasked = &ConvertError{"it marks missing data with a mask", warp + " -ot Float32 -dstnodata -9999"}

// OpenTIFF opens a GeoTIFF of one band. It refuses
// whatever it could misread. The raster reads from r for as long as it is used.
func OpenTIFF(r io.ReaderAt, size int64) (*Raster, error) {
	d := firstDirectory(r, size)
	raster := &Raster{Columns: d.integer(tagColumns, 0), Rows: d.integer(tagRows, 0)}
	if d.err != nil {
		return nil, d.err
	}
	if min(raster.Columns, raster.Rows) < 1 || max(raster.Columns, raster.Rows) > maxSide {
		return nil, fmt.Errorf("it has %d × %d cells, and the limit is %d a side", raster.Columns, raster.Rows, maxSide)
	}
	keys, cells := d.geoKeys(), &tiffCells{tiffFile: d.tiffFile, raster: raster}
	for _, step := range []func() error{
		d.checkImage,
		func() error { return d.place(raster, keys) },
		func() error { return cells.describe(d) },
		func() error { return d.readHeightScale(cells, keys) },
		func() error { return d.readMetadata(cells) },
		func() error { return keys.describe(raster) },
	} {
		if err := step(); d.err != nil || err != nil {
			return nil, cmp.Or(d.err, err)
		}
	}
	raster.readBlock, raster.tiff = cells.readBlock, cells
	return raster, nil
}

func (d directory) checkImage() error {
	const palette, maskBit, mostImages = 3, 4, 64
	switch bands := d.integer(tagBands, 1); {
	case bands != 1:
		return &ConvertError{fmt.Sprintf("it has %d bands, and which to read is unclear (-b chooses one)", bands), translate + " -b 1"}
	case d.integer(tagPhotometric, 1) == palette:
		return errors.New("it is a picture with a palette of colours, not a grid of values")
	case d.integer(tagOrientation, 1) != 1 || d.integer(tagFillOrder, 1) != 1:
		return &ConvertError{"its rows or bits are in an unusual order", translate}
	}
	for image, i := d, 0; image.next != 0 && i < mostImages; i++ {
		if image = d.directoryAt(image.next); image.integer(tagSubfileType, 0)&maskBit != 0 {
			return errMasked
		}
	}
	return nil
}

// place reads where the cells lie.
func (d directory) place(r *Raster, keys geoKeys) error {
	scale, tie, matrix := d.doubles(tagPixelScale), d.doubles(tagTiepoints), d.doubles(tagTransformation)
	p := &r.place
	switch {
	case len(matrix) == 16:
		*p = placing{matrix[3], matrix[0], matrix[1], matrix[7], matrix[4], matrix[5]}
	case len(scale) >= 2 && min(scale[0], scale[1]) < 0:
		return &ConvertError{"its cells have a negative size, which programs read in two ways", warp}
	case len(scale) >= 2 && len(tie) == 6:
		*p = placing{x: tie[3] - float64(tie[0]*scale[0]), xByColumn: scale[0], y: tie[4] + float64(tie[1]*scale[1]), yByRow: -scale[1]}
	case len(tie) > 6:
		return &ConvertError{"it is placed by control points", warp}
	default:
		return &ConvertError{"it does not say where it lies, unless in a world file beside it", translate}
	}
	if keys.codes[keyRasterType] == pixelIsPoint {
		p.x, p.y = p.at(-0.5, -0.5)
	}
	r.Bounds = p.bounds(r.Columns, r.Rows)
	if !(r.East > r.West && r.North > r.South) || math.IsInf(r.East-r.West+r.North-r.South, 0) || p.area() == 0 {
		return errDamagedTIFF
	}
	return nil
}

// readHeightScale reads the third axis of the grid's placing. In a file that has a system
// for heights, GDAL puts the values' scale and offset there, and not in its own tag.
func (d directory) readHeightScale(cells *tiffCells, keys geoKeys) error {
	scale, tie := d.doubles(tagPixelScale), d.doubles(tagTiepoints)
	if keys.codes[keyVertical] == 0 || len(scale) < 3 || len(tie) != 6 || scale[2] == 0 {
		return nil
	}
	cells.scale, cells.offset = scale[2], tie[5]-float64(tie[2]*scale[2])
	if sum := cells.scale + cells.offset; math.IsNaN(sum) || math.IsInf(sum, 0) {
		return errDamagedTIFF
	}
	return nil
}

// readMetadata reads what GDAL records of the values: their scale and offset, and what they are.
func (d directory) readMetadata(cells *tiffCells) (err error) {
	var metadata struct {
		Items []struct {
			Name  string `xml:"name,attr"`
			Role  string `xml:"role,attr"`
			Value string `xml:",chardata"`
		} `xml:"Item"`
	}
	if text := d.text(tagGDALMetadata); text != "" && xml.Unmarshal([]byte(text), &metadata) != nil {
		return errDamagedTIFF
	}
	for _, item := range metadata.Items {
		switch value := strings.TrimSpace(item.Value); item.Role {
		case "scale":
			cells.scale, err = parseValue(value)
		case "offset":
			cells.offset, err = parseValue(value)
		default:
			cells.raster.note("its item", item.Name, value)
		}
		if err != nil {
			return fmt.Errorf("its %s: %w", item.Role, err)
		}
	}
	return nil
}
