package grid

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

const header = "ncols 2\nnrows 2\nxllcorner 100\nyllcorner 200\ncellsize 10\n"

func TestGridsAsProgramsWriteThem(t *testing.T) {
	const want = "&{{2 2 100 200 10} [1.5 2 NaN 4]}"
	for name, text := range map[string]string{
		"plain":          header + "NODATA_value -1\n1.5 2\n-1 4\n",
		"default marker": header + "1.5 2 -9999 4",
		"centres":        "NCOLS\t2\r\nNROWS 2\r\nXLLCENTER 105\r\nYLLCENTER 205\r\nCELLSIZE 10,0\r\n\r\n 1,5 2\r\n nan 4\r\n",
		"dx and dy":      strings.Replace(header, "cellsize", "dx 10\ndy", 1) + "NODATA_value nan\n1.5 2\n-nan 4\n",
		"GDAL's float":   header + "NODATA_value -3.4028234663852885981e+38\n1.5 2\n-3.402823466e+38 4\n",
	} {
		if g, err := Parse("g", []byte(text)); err != nil || fmt.Sprint(g) != want {
			t.Errorf("%s: %v, %v", name, g, err)
		}
	}
}

func TestBrokenGrids(t *testing.T) {
	for text, want := range map[string]string{
		"":                  "no cells",
		"x,y,z\n1,2,3\n":    "line 1: expected an ESRI ASCII grid",
		header + "1 2\n3\n": "3 values, but its header promises 2 × 2",
		header + "1 2\n3 x": `line 7: "x" is not a number`,
		header + "dx 1\n1":  "not square",
		strings.Replace(header, "2", "1e9", 1) + "1": "more than the limit",
		strings.Replace(header, "2", "1.5", 1) + "1": "no grid has",
		header + "cellsize 5\n1":                     "gives cellsize twice",
		header + "xllcenter 5\n1":                    "both xllcorner and xllcenter",
	} {
		if _, err := Parse("g", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v; want %s", text, err, want)
		}
	}
}

func TestLocate(t *testing.T) {
	frame := Frame{2, 2, 100, 200, 10}
	for point, want := range map[[2]float64]string{
		{100, 220}: "0 0 true", {119.9, 200.1}: "1 1 true", {110, 215}: "1 0 true",
		{99.9, 210}: "0 0 false", {120, 210}: "0 0 false", {105, 200}: "0 0 false", {1e300, 210}: "0 0 false",
	} {
		if got := fmt.Sprint(frame.Locate(point[0], point[1])); got != want {
			t.Errorf("%v: %s, want %s", point, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(header + "NODATA_value -1\n1.5 2\n-1 4\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		g, err := Parse("g", text)
		if err != nil {
			return
		}
		var written bytes.Buffer
		if err := g.Field().Write(&written); err != nil {
			t.Fatal(err)
		}
		if again, err := Parse("g", written.Bytes()); err != nil || again.Frame != g.Frame {
			t.Errorf("%v was written as %s: %v", g, &written, err)
		}
	})
}
