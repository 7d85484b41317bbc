package grid

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestEveryWayToSayWhatTheValuesAre(t *testing.T) {
	for name, want := range map[string]string{
		"ngvd29": "0.3048 NGVD29", "ellipsoid": "the ellipsoid", "own-system": "NAVD88", "keys-1.0": "1 NAVD88", "esri": "0.3048 NAVD88",
		"ras": "0.3048 water levels", "speed": "values in feet/sec", "netcdf": "0.01 MLLW", "band": "0.3048",
	} {
		r, _, err := readTIFF(fileBytes(t, "testdata/says-"+name+".tif"))
		if err != nil {
			t.Fatal(name, err)
		}
		var said []string
		for _, h := range r.Heights {
			said = append(said, fmt.Sprintf("%.4g", h.Unit.Metres), h.Datum)
		}
		said = slices.DeleteFunc(append(said, r.Holds), func(text string) bool { return text == "" || text == "0" })
		if got := strings.Join(slices.Compact(said), " "); got != want {
			t.Errorf("%s says %q, want %q", name, got, want)
		}
	}
}

func TestAGridFromTheSouthReadsNorthUp(t *testing.T) {
	_, g, err := readTIFF(fileBytes(t, "testdata/northward.tif"))
	want := sampleGrid()
	rows := slices.Collect(slices.Chunk(want.Values, want.Columns))
	slices.Reverse(rows)
	if want.Values = slices.Concat(rows...); err != nil || fmt.Sprint(g) != fmt.Sprint(want) {
		t.Errorf("%v: %v", err, g)
	}
}

func TestATurnedGridIsSampledInItsOwnCells(t *testing.T) {
	data := fileBytes(t, "testdata/rotated.tif")
	r, err := OpenTIFF(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		column, row := 50*random.Float64()-5, 30*random.Float64()-5
		want := math.NaN()
		if column >= 0 && column < 40 && row >= 0 && row < 20 {
			want = sampleGrid().Values[int(row)*40+int(column)]
		}
		got, err := r.Sample([]float64{500000 + 10*column + row}, []float64{4400200 + column - 10*row})
		if err != nil || fmt.Sprint(got[0]) != fmt.Sprint(want) {
			t.Fatalf("column %v and row %v have %v, want %v: %v", column, row, got, want, err)
		}
	}
}

func TestATypeIsKnownByItsWords(t *testing.T) {
	for text, want := range map[string]string{
		"Depth": Depths, "Depth (Max)": Depths, "WSE": Levels, "Water Surface Elevation (Max)": Levels, "Elevation": Terrain,
		"Depth * Velocity": "Depth * Velocity", "D * V": "D * V", "Float32": "",
	} {
		var r Raster
		if r.note("", "TYPE", text); r.Holds != want {
			t.Errorf("%q holds %q", text, r.Holds)
		}
	}
}
