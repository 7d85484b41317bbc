package grid

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"testing"
)

func TestEverySpellingOfAMarkerThatGDALReads(t *testing.T) {
	const ascii = "ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\nNODATA_value %s\n1.5 %s\n"
	for _, marker := range []string{"nan", "NaN", "-nan", "-nan(ind)", "1.#QNAN", "-1.#QNAN0", "1.#SNAN", "-1.#IND", "-1.#IND00", "1.#INF", "-1.#INF00", "inf", "-Infinity"} {
		if g, err := Parse("a.asc", fmt.Appendf(nil, ascii, marker, marker)); err != nil || g.Values[0] != 1.5 || !math.IsNaN(g.Values[1]) {
			t.Errorf("%s in an ASCII grid: %v, %v", marker, g, err)
		}
		if _, g, err := readTIFF(tiffWithMarker(t, marker)); err != nil || g.Values[0] != 1.5 || !math.IsNaN(g.Values[1]) {
			t.Errorf("%s in a GeoTIFF: %v, %v", marker, g, err)
		}
	}
	for _, cell := range []string{"1.#INF", "inf", "1.#", "nano"} {
		if g, err := Parse("a.asc", fmt.Appendf(nil, ascii, "-9999", cell)); err == nil {
			t.Errorf("the cell %s gives %v", cell, g.Values)
		}
	}
}

// tiffWithMarker returns a GeoTIFF of 1.5 and a missing cell.
func tiffWithMarker(t *testing.T, marker string) []byte {
	missing, _ := parseMarker(marker)
	var file bytes.Buffer
	if err := (&Grid{Frame{2, 1, 0, 0, 1}, []float64{1.5, 7.25}}).Field().WriteTIFF(&file, nil); err != nil {
		t.Fatal(err)
	}
	order := binary.LittleEndian
	data := bytes.Replace(file.Bytes(), order.AppendUint32(nil, math.Float32bits(7.25)), order.AppendUint32(nil, math.Float32bits(float32(missing))), 1)
	entry := bytes.Index(data, order.AppendUint16(order.AppendUint16(nil, tagGDALMissingData), 2))
	order.PutUint32(data[entry+4:], 16)
	order.PutUint32(data[entry+8:], uint32(len(data)))
	return append(data, append([]byte(marker), make([]byte, 16)...)...)
}
