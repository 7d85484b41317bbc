package grid

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// sampleGrid is what testdata/make-tiffs saves.
func sampleGrid() *Grid {
	g := &Grid{Frame: Frame{40, 20, 500000, 4400000, 10}}
	for cell := range 800 {
		value := float64(3*(cell%40) - 2*(cell/40))
		if cell%40 >= 32 {
			value = math.NaN()
		}
		g.Values = append(g.Values, value)
	}
	return g
}

func fileBytes(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func readTIFF(data []byte) (*Raster, *Grid, error) {
	raster, err := OpenTIFF(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, nil, err
	}
	g, err := raster.Read()
	return raster, g, err
}

func tiffs(t testing.TB, pattern string) []string {
	paths, _ := filepath.Glob("testdata/" + pattern + ".tif")
	if len(paths) == 0 {
		t.Fatal("no files")
	}
	return paths
}

func checkIsSample(t *testing.T, name string, data []byte) {
	t.Helper()
	raster, g, err := readTIFF(data)
	if err != nil || fmt.Sprint(g) != fmt.Sprint(sampleGrid()) {
		t.Fatalf("%s: %v: %v", name, err, g)
	}
	if got, err := raster.Sample([]float64{500315, 500005, 500395, 0}, []float64{4400005, 4400195, 4400005, 0}); err != nil || fmt.Sprint(got) != "[55 0 NaN NaN]" {
		t.Errorf("%s: sampled %v, %v", name, got, err)
	}
	project, err := crs.WGS84.To(raster.System)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	if x, y := project(-87, 40); math.Hypot(x-500000, y-4427757.219) > 0.001 {
		t.Errorf("%s: projected to (%v, %v)", name, x, y)
	}
}

func TestEveryEncodingGivesTheSameGrid(t *testing.T) {
	for _, path := range tiffs(t, "good-*") {
		checkIsSample(t, path, fileBytes(t, path))
	}
	if raster, _, err := readTIFF(fileBytes(t, "testdata/heights-in-feet.tif")); err != nil || float32(raster.Heights[len(raster.Heights)-1].Unit.Metres) != float32(1200./3937) {
		t.Errorf("got %+v, %v", raster, err)
	}
}

func TestRefusalsGiveALineThatWorks(t *testing.T) {
	for name, want := range map[string]string{
		"bands": "2 bands", "lerc": "compression", "half": "16 bits", "mask": "mask", "oblong": "not square", "rotated": "rotated",
	} {
		t.Run(name, func(t *testing.T) {
			path := "testdata/" + name + ".tif"
			_, _, err := readTIFF(fileBytes(t, path))
			refusal, ok := errors.AsType[*ConvertError](err)
			if !ok || !strings.Contains(refusal.Problem, want) {
				t.Fatalf("got %v, want %s", err, want)
			}
			converted := filepath.Join(t.TempDir(), "converted.tif")
			runGDAL(t, append(strings.Fields(refusal.Command), path, converted)...)
			if _, _, err := readTIFF(fileBytes(t, converted)); err != nil {
				t.Errorf("after %s: %v", refusal.Command, err)
			}
		})
	}
}

func runGDAL(t *testing.T, words ...string) {
	t.Helper()
	if _, err := exec.LookPath(words[0]); err != nil {
		t.Skip("GDAL is not installed")
	}
	if said, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", words, err, said)
	}
}

func TestWrittenGridsReadBackAlsoThroughGDAL(t *testing.T) {
	coded, _ := crs.Lookup(26916)
	spelt, _ := crs.Parse(coded.WKT)
	for name, system := range map[string]*crs.System{"by code": coded, "by text": spelt} {
		t.Run(name, func(t *testing.T) {
			var written bytes.Buffer
			path := filepath.Join(t.TempDir(), "ours.tif")
			if err := errors.Join(sampleGrid().Field().WriteTIFF(&written, system), os.WriteFile(path, written.Bytes(), 0o644)); err != nil {
				t.Fatal(err)
			}
			checkIsSample(t, "as written", written.Bytes())
			runGDAL(t, "gdal_translate", path, path+".tif")
			checkIsSample(t, "after GDAL", fileBytes(t, path+".tif"))
		})
	}
}

func TestDamageIsRefused(t *testing.T) {
	data := fileBytes(t, "testdata/good-points.tif")
	for size := range data {
		if _, _, err := readTIFF(data[:size]); err == nil {
			t.Fatalf("the first %d of %d bytes were read", size, len(data))
		}
	}
	data[len(data)-1] ^= 1
	if _, _, err := readTIFF(data); !errors.Is(err, errDamagedTIFF) {
		t.Errorf("a wrong checksum gave %v", err)
	}
}

func FuzzTIFF(f *testing.F) {
	for _, path := range tiffs(f, "*") {
		f.Add(fileBytes(f, path))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		raster, err := OpenTIFF(bytes.NewReader(data), int64(len(data)))
		if err != nil || raster.Columns*raster.Rows > 1e6 {
			return
		}
		sampled, sampleErr := raster.Sample([]float64{raster.West + raster.CellSize()/2}, []float64{raster.North - raster.CellSize()/2})
		if g, err := raster.Read(); err == nil && (sampleErr != nil || fmt.Sprint(sampled[0]) != fmt.Sprint(g.Values[0])) {
			t.Errorf("sampled %v, %v, but read %v", sampled, sampleErr, g.Values[0])
		}
	})
}

func TestAPrivateCodeIsNotTakenForAnother(t *testing.T) {
	entry := func(code uint16) []byte {
		data, _ := binary.Append(nil, binary.LittleEndian, []uint16{keyProjected, 0, 1, code})
		return data
	}
	const webMercatorByESRI = 102100 % (1 << 16)
	data := bytes.Replace(fileBytes(t, "testdata/good-strips.tif"), entry(26916), entry(webMercatorByESRI), 1)
	if raster, _, err := readTIFF(data); err == nil {
		t.Errorf("it was read in %s", raster.System.Name)
	}
}

func TestAGridsOwnShiftOfDatumIsHeeded(t *testing.T) {
	raster, _, err := readTIFF(fileBytes(t, "testdata/shifted.tif"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := crs.WGS84.To(raster.System); !strings.Contains(fmt.Sprint(err), "does not shift") {
		t.Errorf("degrees were projected onto it: %v", err)
	}
	// A layer that GDAL has projected onto it comes back with other names.
	for shift, same := range map[string]bool{"-199.87": true, "-99.87": false} {
		layer, err := crs.Parse(strings.NewReplacer("DATUM[\"", "DATUM[\"D_", "Unknown", "Some", "-199.87", shift).Replace(raster.System.WKT))
		if err == nil {
			_, err = layer.To(raster.System)
		}
		if (err == nil) != same {
			t.Errorf("from a shift of %s: %v", shift, err)
		}
	}
}

func TestAGridInAnotherUnitThanItsCodeIsWrittenWithItsSystem(t *testing.T) {
	inFeet, _ := crs.Lookup(2965)
	want := inFeet.InUnit(linearUnits[metre])
	var file bytes.Buffer
	if err := sampleGrid().Field().WriteTIFF(&file, want); err != nil {
		t.Fatal(err)
	}
	raster, _, err := readTIFF(file.Bytes())
	if err != nil || raster.System == nil || raster.System.Contradicts(want, 100_000, 500_000) {
		t.Errorf("got %+v, %v", raster, err)
	}
}
