package grid

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// maxSidecarBytes allows for histograms and tables of attributes.
const maxSidecarBytes = 64 << 20

// A sidecar is the file NAME.aux.xml, in which GIS programs keep what they were told of a grid.
type sidecar struct {
	SRS, GeoTransform string
	Items             []sidecarItem `xml:"Metadata>MDI"`
	// Control points move a grid, as GDAL and as ArcGIS write them.
	Points        []struct{} `xml:"GCPList>GCP"`
	ESRIPoints    []struct{} `xml:"Metadata>GeodataXform>SourceGCPs>Double"`
	TopESRIPoints []struct{} `xml:"GeodataXform>SourceGCPs>Double"`
	Band          struct {
		NoDataValue, Scale, Offset, UnitType string
		Items                                []sidecarItem `xml:"Metadata>MDI"`
	} `xml:"PAMRasterBand"`
}

type sidecarItem struct {
	Key  string `xml:"key,attr"`
	Text string `xml:",chardata"`
}

// CheckSidecars refuses the raster at path if the files beside it make a GIS show another grid than we read.
//
// They are not read as part of the grid. A GIS rewrites them with statistics whenever
// it opens one, and that must not change which files a study consists of.
func (r *Raster) CheckSidecars(path string) error {
	if _, err := os.Stat(path + ".msk"); err == nil {
		return errMasked
	}
	file, err := os.Open(path + ".aux.xml")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var s sidecar
	if xml.NewDecoder(io.LimitReader(file, maxSidecarBytes)).Decode(&s) != nil {
		return nil // a GIS ignores it too
	}
	if len(s.Points)+len(s.ESRIPoints)+len(s.TopESRIPoints) > 0 {
		return &ConvertError{"the .aux.xml file beside it moves it with control points", warp + " -ot Float32 -dstnodata -9999"}
	}
	if what := r.differenceFrom(s); what != "" {
		return &ConvertError{fmt.Sprintf("the .aux.xml file beside it gives it another %s", what), translate}
	}
	own := len(r.Heights)
	for _, item := range slices.Concat(s.Items, s.Band.Items, []sidecarItem{{"UnitType", s.Band.UnitType}}) {
		r.note("its .aux.xml file's", item.Key, item.Text)
	}
	if system, err := crs.Parse(s.SRS); err == nil {
		r.AddHeights("its .aux.xml file", system)
	}
	r.sidecarHeights = r.Heights[own:]
	return nil
}

// OwnUnit returns the unit of heights that the grid names, if any. A sidecar's does not count, since an export lacks that file.
func (r *Raster) OwnUnit() crs.Unit {
	for _, heights := range r.Heights {
		if heights.Unit.Metres > 0 && !slices.Contains(r.sidecarHeights, heights) {
			return heights.Unit
		}
	}
	return crs.Unit{}
}

func (r *Raster) differenceFrom(s sidecar) string {
	own := cmp.Or(r.tiff, &tiffCells{scale: 1})
	differs := func(text string, ours float64) bool {
		theirs, err := parseMarker(strings.TrimSpace(text))
		return err == nil && !math.IsNaN(theirs) && !isMissing(theirs, ours)
	}
	switch {
	case differs(s.Band.Scale, own.scale):
		return "scale"
	case differs(s.Band.Offset, own.offset):
		return "offset"
	case r.tiff == nil: // an ASCII grid's header has the last word on the rest
	case differs(s.Band.NoDataValue, own.missing):
		return "marker for missing data"
	case s.GeoTransform != "" && !r.liesAt(s.GeoTransform):
		return "place"
	case s.SRS != "" && !r.isIn(s.SRS):
		return "coordinate system"
	}
	return ""
}

// liesAt takes GDAL's six numbers, which are those of a placing.
func (r *Raster) liesAt(transform string) bool {
	var p placing
	_, err := fmt.Sscan(strings.ReplaceAll(transform, ",", " "), &p.x, &p.xByColumn, &p.xByRow, &p.y, &p.yByColumn, &p.yByRow)
	xs, ys := p.corners(r.Columns, r.Rows)
	ownXs, ownYs := r.place.corners(r.Columns, r.Rows)
	near := func(a, b float64) bool { return math.Abs(a-b) <= slackCells*r.CellSize() }
	return err == nil && slices.EqualFunc(xs[:], ownXs[:], near) && slices.EqualFunc(ys[:], ownYs[:], near)
}

func (r *Raster) isIn(wkt string) bool {
	system, err := crs.Parse(wkt)
	return err == nil && r.System != nil && !r.System.Contradicts(system, r.West, r.North)
}
