package layer

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
)

// GDAL wrote these from the features of shapes.geojson.
func shapefile(t testing.TB, name string) (shp, dbf []byte) {
	return fileBytes(t, "testdata/"+name+".shp"), fileBytes(t, "testdata/"+name+".dbf")
}

func described(l *Layer) string {
	ids, _ := l.Texts(IDColumn)
	names, _ := l.Texts("name")
	values, _ := l.Texts("value")
	return fmt.Sprintf("%v %v %q %v %v", ids, names, values, l.X, l.Y)
}

func TestAShapefileGivesTheSameFeatures(t *testing.T) {
	for name, want := range map[string]string{
		"points":     `[0 1 2] [007 Müller lost] ["1.234" "" "5"] [500001 500003 NaN] [4.400002e+06 4.400004e+06 NaN]`,
		"footprints": `[0 1 2] [yard wings lost] ["3" "" "5"] [3 8.5 NaN] [2 1 NaN]`,
	} {
		shp, dbf := shapefile(t, name)
		if l, err := ReadShapefile("f", shp, dbf, "CP850", Places); err != nil || described(l) != want {
			t.Errorf("%s: %v\n got %s\nwant %s", name, err, described(l), want)
		}
	}
}

func TestADeletedRecordIsLeftOut(t *testing.T) {
	shp, dbf := shapefile(t, "footprints")
	l, err := ReadShapefile("f", shp, bytes.Replace(dbf, []byte(" yard"), []byte("*yard"), 1), "", Places)
	if want := `[1 2] [wings lost] ["" "5"] [8.5 NaN] [1 NaN]`; err != nil || described(l) != want {
		t.Errorf("%v: %s", err, described(l))
	}
}

func TestAShapefileThatIsCutShortIsRefused(t *testing.T) {
	shp, dbf := shapefile(t, "footprints")
	for size := range shp {
		if _, err := ReadShapefile("f", shp[:size], dbf, "", Places); !errors.Is(err, ErrShapefile) {
			t.Fatalf("%d bytes of the .shp: %v", size, err)
		}
	}
	for size := range len(dbf) - 1 { // the last only marks the end
		if _, err := ReadShapefile("f", shp, dbf[:size], "", Places); !errors.Is(err, ErrShapefile) {
			t.Fatalf("%d bytes of the .dbf: %v", size, err)
		}
	}
}

func FuzzShapefile(f *testing.F) {
	for _, name := range []string{"points", "footprints"} {
		shp, dbf := shapefile(f, name)
		f.Add(shp, dbf)
	}
	f.Fuzz(func(t *testing.T, shp, dbf []byte) {
		if l, err := ReadShapefile("f", shp, dbf, "", Places); err == nil && len(l.X) != l.Len() {
			t.Errorf("%d rows have %d points", l.Len(), len(l.X))
		}
	})
}
