package layer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func pointOfBlob(blob []byte) (point, error) {
	if s, ok := shapeOfBlob(blob); ok && s.holds != Lines {
		return s.place(), nil
	}
	return nowhere, errGeometry
}

// GDAL wrote the other two files of lines from the GeoJSON.
func readersOfLines(t *testing.T, want Want) map[string]func() (*Layer, error) {
	return map[string]func() (*Layer, error){
		"GeoJSON": func() (*Layer, error) {
			return ReadGeoJSON("f", bytes.NewReader(fileBytes(t, "testdata/lines.geojson")), want)
		},
		"GeoPackage": func() (*Layer, error) { return ReadGeoPackage("f", "testdata/lines.gpkg", "", want) },
		"Shapefile": func() (*Layer, error) {
			return ReadShapefile("f", fileBytes(t, "testdata/lines.shp"), fileBytes(t, "testdata/lines.dbf"), "", want)
		},
	}
}

func TestEveryFormatGivesTheSameLines(t *testing.T) {
	for name, read := range readersOfLines(t, Lines) {
		if l, err := read(); err != nil || fmt.Sprint(l.Paths) != "[[{[0 4 4] [1 1 3]}] [{[5 6] [5 7]} {[8 9] [8 2]}] []]" {
			t.Errorf("%s: %v, %v", name, l, err)
		}
	}
	for want, refusal := range map[Want]string{Places: "neither a point nor a footprint", Areas: "not a polygon"} {
		for name, read := range readersOfLines(t, want) {
			if _, err := read(); !strings.Contains(fmt.Sprint(err), "feature 1: its geometry is "+refusal) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestAnAreaLeavesOutItsHolesAndSharesNoBorder(t *testing.T) {
	square := func(west, side float64) Path {
		return Path{[]float64{west, west + side, west + side, west}, []float64{0, 0, side, side}}
	}
	holed, beside := NewArea([]Path{square(0, 10), square(2, 3)}), NewArea([]Path{square(10, 10)})
	if !holed.Covers(1, 1) || holed.Covers(3, 1) || holed.Covers(11, 1) || holed.Covers(10, 5) == beside.Covers(10, 5) {
		t.Error("a place is on the wrong side")
	}
}

func FuzzPaths(f *testing.F) {
	f.Add(fileBytes(f, "testdata/lines.geojson"), fileBytes(f, "testdata/lines.shp"))
	dbf := fileBytes(f, "testdata/lines.dbf")
	f.Fuzz(func(t *testing.T, text, shp []byte) {
		for _, want := range []Want{Lines, Areas} {
			if l, err := ReadGeoJSON("f", bytes.NewReader(text), want); err == nil && len(l.Paths) != l.Len() {
				t.Error("GeoJSON lost a feature")
			}
			if l, err := ReadShapefile("f", shp, dbf, "", want); err == nil && len(l.Paths) != l.Len() {
				t.Error("a Shapefile lost a feature")
			}
		}
	})
}
