package layer

import (
	"bytes"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// GDAL 3.13 wrote shapes.gpkg from shapes.geojson, and added a layer with one line.
const geoJSONFile, geoPackageFile = "testdata/shapes.geojson", "testdata/shapes.gpkg"

func fileBytes(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestBothFormatsGiveTheSameLayer(t *testing.T) {
	oddPath := filepath.Join(t.TempDir(), "50% #1.gpkg")
	if err := os.WriteFile(oddPath, fileBytes(t, geoPackageFile), 0o644); err != nil {
		t.Fatal(err)
	}
	for format, read := range map[string]func() (*Layer, error){
		"GeoJSON":    func() (*Layer, error) { return ReadGeoJSON("f", bytes.NewReader(fileBytes(t, geoJSONFile)), Places) },
		"GeoPackage": func() (*Layer, error) { return ReadGeoPackage("f", oddPath, "shapes", Places) },
	} {
		l, err := read()
		if err != nil {
			t.Fatalf("%s: %v", format, err)
		}
		names, _ := l.Texts("name")
		values, _ := l.SparseNumbers("value")
		const want = "26916 [007 Müller yard wings lost] [1.234 NaN 3 NaN 5] [500001 500003 3 8.5 NaN] [4.400002e+06 4.400004e+06 2 1 NaN]"
		if got := fmt.Sprint(l.System.Code, names, values, l.X, l.Y); got != want {
			t.Errorf("%s:\n got %s\nwant %s", format, got, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	inCollection := func(geometry string) string { return `{"features": [{"geometry": ` + geometry + `}]}` }
	for text, want := range map[string]string{
		`[1]`: "not a GeoJSON", `{"type": "Feature"}`: "not a GeoJSON", `{"features": []`: "not a GeoJSON", `{"features": []} {}`: "not a GeoJSON",
		`{"features": [], "crs": {"properties": {"name": "mine"}}}`:          "has no EPSG code",
		inCollection(`{"type": "LineString", "coordinates": [[0,0],[1,1]]}`): "feature 1: its geometry is neither",
		inCollection(`{"type": "MultiPoint", "coordinates": [[0,0],[1,1]]}`): "feature 1: its geometry is neither",
		inCollection(`{"type": "Point", "coordinates": [0]}`):                "feature 1: its geometry is neither",
	} {
		if _, err := ReadGeoJSON("f", strings.NewReader(text), Places); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
	for layerName, want := range map[string]string{"": `["roads" "shapes"]; name one`, "shape": "name one", "roads": "feature 1: its geometry is neither"} {
		if _, err := ReadGeoPackage("f", geoPackageFile, layerName, Places); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("layer %q: got %v, want %s", layerName, err, want)
		}
	}
}

func FuzzGeoJSON(f *testing.F) {
	f.Add(fileBytes(f, geoJSONFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		if l, err := ReadGeoJSON("f", bytes.NewReader(data), Places); err == nil && (len(l.X) != l.Len() || len(l.Y) != l.Len()) {
			t.Errorf("%d rows have %d points", l.Len(), len(l.X))
		}
	})
}

func FuzzGeoPackage(f *testing.F) {
	sample, path := fileBytes(f, geoPackageFile), filepath.Join(f.TempDir(), "f.gpkg")
	for _, near := range []string{"SQLite", "CREATE TABLE \"shapes\"", "CREATE TABLE gpkg_geometry_columns", "PROJCS", "GP\x00", "yard"} {
		f.Add(uint32(bytes.LastIndex(sample, []byte(near))), []byte(near))
	}
	// A fuzzer gets nowhere with a whole database, so it writes over one place.
	f.Fuzz(func(t *testing.T, at uint32, patch []byte) {
		data := bytes.Clone(sample)
		copy(data[int(at)%len(data):], patch)
		if err := os.WriteFile(path, data, 0o644); err != nil {
			t.Fatal(err)
		}
		if l, err := ReadGeoPackage("f", path, "shapes", Places); err == nil {
			if _, _ = l.SparseNumbers("value"); len(l.X) != l.Len() {
				t.Errorf("%d rows have %d points", l.Len(), len(l.X))
			}
		}
	})
}

func FuzzGeometry(f *testing.F) {
	corner := strings.Repeat("000000000000f03f", 2)
	for _, wkb := range []string{"0101000000" + corner, "01060000000100000001030000000100000002000000" + corner + corner} {
		blob, _ := hex.DecodeString("4750000100000000" + wkb)
		if at, err := pointOfBlob(blob); err != nil || at != (point{x: 1, y: 1}) {
			f.Fatalf("got %v, %v", at, err)
		}
		f.Add(blob)
	}
	f.Fuzz(func(_ *testing.T, blob []byte) { _, _ = pointOfBlob(blob) })
}

// editedGeoPackage returns a copy of the sample, which stays open after the statements.
func editedGeoPackage(t *testing.T, statements string) (path string) {
	path = filepath.Join(t.TempDir(), "town.gpkg")
	err := os.WriteFile(path, fileBytes(t, geoPackageFile), 0o644)
	db, _ := sql.Open("sqlite", path)
	t.Cleanup(func() { db.Close() })
	if _, execErr := db.Exec(statements); err != nil || execErr != nil {
		t.Fatal(err, execErr)
	}
	return path
}

func TestANumberThatIsStoredAsTextIsNeverTakenForAThousandth(t *testing.T) {
	shp, dbf := shapefile(t, "points")
	asText := bytes.Clone(dbf)
	asText[bytes.Index(dbf, []byte("value"))+11] = 'C'
	asText = regexp.MustCompile(`\.\d+`).ReplaceAllFunc(asText, func(decimals []byte) []byte {
		return fmt.Appendf(nil, "%-*s", len(decimals), bytes.TrimRight(decimals, ".0"))
	})
	for format, read := range map[string]func() (*Layer, error){
		"GeoJSON": func() (*Layer, error) {
			return ReadGeoJSON("f", strings.NewReader(`{"features": [{"properties": {"value": "250.000", "height": 0.5}}]}`), Places)
		},
		"GeoPackage": func() (*Layer, error) {
			return ReadGeoPackage("f", editedGeoPackage(t, "ALTER TABLE shapes DROP value; ALTER TABLE shapes ADD value TEXT DEFAULT '250.000'"), "shapes", Places)
		},
		"Shapefile": func() (*Layer, error) { return ReadShapefile("f", shp, asText, "", Places) },
	} {
		l, err := read()
		if err != nil {
			t.Fatalf("%s: %v", format, err)
		}
		if values, err := l.SparseNumbers("value"); !strings.Contains(fmt.Sprint(err), "decimals or thousands") {
			t.Errorf("%s: got %v, %v", format, values, err)
		}
	}
	for properties, want := range map[string]float64{
		`"worth": 250.000`: 250, `"worth": "250.000", "height": "0,5"`: 250_000, `"worth": "250,000", "height": "0.5"`: 250_000, `"worth": "250.5"`: 250.5,
	} {
		l, err := ReadGeoJSON("f", strings.NewReader(`{"features": [{"properties": {`+properties+`}}]}`), Places)
		if err != nil || l.Alias(map[string]string{"val_struct": "worth"}) != nil {
			t.Fatal(err)
		}
		if values, err := l.Numbers("val_struct"); err != nil || values[0] != want {
			t.Errorf("%s: got %v, %v", properties, values, err)
		}
	}
}

func TestGeoJSONAsArcGISWritesIt(t *testing.T) {
	l, err := ReadGeoJSON("f", strings.NewReader(`{"crs": {"type": "name", "properties": {"name": "EPSG:102100"}},
		"features": [{"id": 0, "geometry": {"type": "Point", "coordinates": [1, 2, null]}, "properties": {"FID": 7}}]}`), Places)

	if err != nil {
		t.Fatal(err)
	}
	if ids, err := l.Texts(IDColumn); fmt.Sprint(ids, l.System.Code) != "[7] 3857" {
		t.Errorf("got %v in %s, %v", ids, l.System.Name, err)
	}
	if _, err := ReadGeoJSON("f", strings.NewReader(`{"features": [{"attributes": {"FID": 7}, "geometry": {"x": 1, "y": 2}}]}`), Places); !errors.Is(err, ErrESRI) {
		t.Errorf("got %v", err)
	}
}

func TestAViewIsALayer(t *testing.T) {
	const register = `; INSERT INTO gpkg_geometry_columns SELECT 'doubled', column_name, geometry_type_name, srs_id, z, m FROM gpkg_geometry_columns WHERE table_name = 'shapes'`
	l, err := ReadGeoPackage("f", editedGeoPackage(t, `CREATE VIEW doubled AS SELECT fid, geom, 2 * value AS value FROM shapes`+register), "doubled", Places)
	if err != nil {
		t.Fatal(err)
	}
	if values, err := l.SparseNumbers("value"); fmt.Sprint(values) != "[2.468 NaN 6 NaN 10]" {
		t.Errorf("got %v, %v", values, err)
	}
	_, err = ReadGeoPackage("f", editedGeoPackage(t, `CREATE VIEW doubled AS SELECT fid, ST_Centroid(geom) AS geom FROM shapes`+register), "doubled", Places)
	if !strings.Contains(fmt.Sprint(err), "is a view") {
		t.Errorf("got %v", err)
	}
}

func TestAGeoPackageInMidEditIsRefusedUnderAnyName(t *testing.T) {
	const edit = "CREATE TABLE notes AS SELECT zeroblob(100000)"
	for statements, want := range map[string]string{
		"PRAGMA journal_mode = WAL; " + edit:     "not yet in the file",
		"PRAGMA cache_size = 1; BEGIN; " + edit:  "unfinished edit",
		"PRAGMA journal_mode = PERSIST; " + edit: "<nil>",
	} {
		paths := []string{editedGeoPackage(t, statements)}
		if link := filepath.Join(t.TempDir(), "link.gpkg"); os.Symlink(paths[0], link) == nil { // Windows may not allow it
			paths = append(paths, link)
		}
		for _, path := range paths {
			if _, err := ReadGeoPackage("f", path, "shapes", Places); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s, as %s: got %v", statements, filepath.Base(path), err)
			}
		}
	}
}
