package study

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// oneHome stands near 87° W and 40° N, which is (500000, 4427757) in its maps' system.
func oneHome(keys, columns, cells string) brook.Site {
	return anywhere(26916, 500_000, 4_427_757, "b", "A").Replace("study.toml", "height_unit", keys+"height_unit").
		Append("b", "id,occtype,found_ht,val_struct,val_cont,"+columns+"\n1,A,0,1,1,"+cells+"\n")
}

func TestThePlacesThatTheStudyNamesAreTheOnesRead(t *testing.T) {
	for name, site := range map[string]brook.Site{
		"degrees beside x and y":    oneHome("columns = {longitude = 'E', latitude = 'N'}, ", "E,N,x,y", "-87,40,-87.01,40"),
		"degrees beside x_m":        oneHome("columns = {longitude = 'E', latitude = 'N'}, ", "E,N,x_m,y_m", "-87,40,500080,4427757"),
		"x and y beside x_m":        oneHome("columns = {x = 'E', y = 'N'}, ", "E,N,x_m,y_m", "500000,4427757,500900,4427757"),
		"a system for degrees only": oneHome("crs = 'EPSG:4269', ", "x_m,y_m,lon,lat", "500000,4427757,-87,40"),
	} {
		if s, err := Load(site.Write(t), nil); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if b := s.Buildings[0]; math.Hypot(b.X-500_000, b.Y-4_427_757) > 1 {
			t.Errorf("%s: %+v", name, b)
		}
	}
}

func TestTheKeyCRSSkipsNoCheckOfThePlaces(t *testing.T) {
	expectRefusal(t, oneHome("crs = 'EPSG:26916', ", "x,y,lon,lat", "500900,4427757,-87,40"), "lie 900 m from its longitude and latitude")
}

func TestDegreesAreWhereTheBuildingWasPriced(t *testing.T) {
	moved := oneHome("", "", "")
	moved["b"] = `{"features": [{"geometry": {"type": "Point", "coordinates": [500000, 4427757.219]},
		"properties": {"id": 1, "occtype": "A", "found_ht": 0, "val_struct": 1, "val_cont": 1, "lon": -87.1, "lat": 40}}]}`
	if b := load(t, moved).Buildings[0]; b.Longitude != -87 || b.Latitude != 40 {
		t.Errorf("a point that was moved in a GIS is at %+v", b)
	}
	old := load(t, oneHome("crs = 'EPSG:4267', ", "lon,lat", "-87,40").Replace("study.toml", "26916", "26716"))
	if b := old.Buildings[0]; !math.IsNaN(b.Longitude) || old.BuildingsSystem.Code != 26716 {
		t.Errorf("degrees of NAD27 pass for WGS 84's: %+v", b)
	}
	if b := load(t, withColumn(brook.New(), "lon,lat", "-87,40")).Buildings[0]; b.Longitude != -87 {
		t.Errorf("on a grid with no system: %+v", b)
	}
}

func TestALayerOfCellsOrPointsIsReadByItsGeometry(t *testing.T) {
	mercator, _ := crs.Lookup(3395)
	toDegrees, _ := mercator.To(crs.WGS84)
	var features []string
	for column := range 8 {
		x, y := toDegrees(float64(350+100*column), 550)
		features = append(features, fmt.Sprintf(`{"geometry": {"type": "Point", "coordinates": [%v, %v]}, "properties": {"x": 50, "y": 50}}`, x, y))
	}
	levee := func(where string) brook.Site {
		return brook.New().Append("terrain.prj", mercator.WKT).Append("study.toml", "[[scenario]]\nname = 'x'\n[[scenario.levee]]\nraise = 1\n"+where).
			Append("l", `{"features": [`+strings.Join(features, ",")+"]}")
	}
	bedOf := func(site brook.Site) []float64 { return load(t, site).Scenarios[1].Site.River.Terrain.Bed }
	site := levee("cells = 'l'")
	want := slices.Clone(load(t, site).Scenarios[0].Site.River.Terrain.Bed)
	for column := range 8 {
		want[3*16+3+column]++
	}
	if !slices.Equal(bedOf(site), want) {
		t.Error("other cells were raised")
	}
	if points, err := load(t, site).ReadPoints(filepath.Join(filepath.Dir(site.Write(t)), "l"), ""); err != nil || points[0].Cell != 3*16+3 {
		t.Errorf("got %v, %v", points, err)
	}
	var squares []string
	for x := 300; x < 1100; x += 100 {
		squares = append(squares, fmt.Sprintf(`{"geometry": {"type": "Polygon", "coordinates": [[[%[1]d, 500], [%[2]d, 500], [%[2]d, 600], [%[1]d, 600], [%[1]d, 500]]]}}`, x, x+100))
	}
	if site["l"] = `{"features": [` + strings.Join(squares, ",") + "]}"; !slices.Equal(bedOf(site), want) {
		t.Error("squares raised other cells than their own")
	}
	site["l"] = `{"features": [{"geometry": {"type": "Polygon", "coordinates": [[[300, 500], [1100, 500], [1100, 600], [300, 500]]]}}]}`
	expectRefusal(t, site, "l has a polygon of several cells")
}
