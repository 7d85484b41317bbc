package study

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

func withChanges(site brook.Site, keys string) brook.Site {
	return site.Append("study.toml", "\n[[scenario]]\nname = 'x'\n"+keys+"\n")
}

// The brook's building 100 + i stands at x = 350 + 100i, and at y = 650 or 550 by turns. The first zone has a hole around 102.
const zones = `{"features": [
{"properties": {"zone": "A"}, "geometry": {"type": "Polygon", "coordinates": [[[300, 500], [700, 500], [700, 700], [300, 700]], [[540, 640], [560, 640], [560, 660], [540, 660]]]}},
{"properties": {"zone": "B"}, "geometry": {"type": "Polygon", "coordinates": [[[600, 500], [800, 500], [800, 700], [600, 700]]]}}]}`

const wallLines = `{"features": [
{"properties": {"name": "north"}, "geometry": {"type": "MultiLineString", "coordinates": [[[120, 510], [700, 520]], [[700, 520], [1500, 510]]]}},
{"properties": {"name": "far"}, "geometry": {"type": "LineString", "coordinates": [[120, 310], [9000, 310]]}}]}`

func choosing(keys string) brook.Site {
	return withChanges(brook.New(), keys).Append("zones.geojson", zones).Append("walls.geojson", wallLines).
		Append("bare.txt", "\ufeff103\r\n\r\n100\r\n").Append("ids.csv", "Offers\nowner;ID\nA;103.0\nB;100.0\n").Append("slip.txt", "100\n1O3\n")
}

func TestBuildingsAreChosenByColumnsAreasAndLists(t *testing.T) {
	for where, want := range map[string]string{
		"id = [100, '103']":      "[100 103]",
		"listed_in = [100, 103]": "[100 103]",
		"listed_in = 'bare.txt'": "[100 103]",
		"listed_in = 'ids.csv'":  "[100 103]",
		"within = [[300, 600], [800.5, 600], [800, 700], [300, 700]]": "[100 102 104]",
		"within = 'zones.geojson'":                                    "[100 101 103 104]",
		"within = { file = 'zones.geojson', where = { zone = 'B' } }": "[103 104]",
		"within = 'zones.geojson', id = [101, 102]":                   "[101]",
		"occtype = ['shop'], listed_in = [100, 102]":                  "[102]",
	} {
		s := load(t, choosing("remove_where = { "+where+" }"))
		var removed []string
		for row, b := range s.Scenarios[1].Portfolio.Buildings {
			if b.Structure+b.Contents == 0 {
				removed = append(removed, s.Buildings[row].ID)
			}
		}
		if fmt.Sprint(removed) != want || s.Scenarios[0].Portfolio.Buildings[0].Structure == 0 {
			t.Errorf("%s removes %v, and not %s", where, removed, want)
		}
	}
}

func TestAScenarioScalesAndRemovesBuildings(t *testing.T) {
	x := load(t, choosing("value_factor = 2\nvalue_where = { occtype = 'SHOP' }\nremove_where = { id = 105 }")).Scenarios[1]
	if got := []float64{x.ValueFactor(0), x.ValueFactor(2), x.ValueFactor(5), x.Portfolio.Buildings[2].Contents}; !slices.Equal(got, []float64{1, 2, 0, 100 * 100_000}) {
		t.Errorf("got %v", got)
	}
	if got := fmt.Sprintf("%q", append(x.Changes, x.Differences...)); got != `["the values of 4 buildings × 2" "1 building bought out and removed" "the buildings" "the values"]` {
		t.Error(got)
	}
}

func TestALayersLinesMakeTheLeveeOfTheStudyFile(t *testing.T) {
	typed := load(t, choosing("levee = [{ line = [[120, 510], [700, 520], [1500, 510]], raise = 2 }]"))
	read := load(t, choosing("levee = [{ lines = 'walls.geojson', where = { name = 'north' }, raise = 2 }]"))
	if site := &read.Scenarios[1].Site; len(site.River.Terrain.Weirs) == 0 || !bytes.Equal(sim.Encode(site), sim.Encode(&typed.Scenarios[1].Site)) {
		t.Error("the two levees differ")
	}
}

func TestBadChoicesAreRefused(t *testing.T) {
	sites := map[string]brook.Site{}
	for want, keys := range map[string]string{
		"no row has [id:999]":           "remove_where = { id = [100, 999] }",
		"no row has one of the values":  "remove_where = { id = [] }",
		`slip.txt has the id "1O3"`:     "remove_where = { listed_in = 'slip.txt' }",
		"no header with a column id":    "remove_where = { listed_in = 'curves.csv' }",
		"zones.geojson: no column id":   "remove_where = { listed_in = 'zones.geojson' }",
		"it would remove every":         "remove_where = {}",
		"remove_where chooses no":       "remove_where = { within = 'zones.geojson', occtype = 'SHOP' }",
		"no building stands in it":      "raise_floors = 1\nraise_where = { within = [[0, 0], [1, 0], [1, 1]] }",
		"three or more corners":         "remove_where = { within = [[0, 0], [900, 0], [900]] }",
		"or { file =":                   "remove_where = { within = { file = 'zones.geojson', zone = 'B' } }",
		"its geometry is not a polygon": "remove_where = { within = 'walls.geojson' }",
		"ids.csv is not a GeoPackage":   "remove_where = { within = 'ids.csv' }",
		"give a value_factor above 0":   "value_where = { id = 100 }",
		"for a fifth more, is 120":      "value_factor = 120",
		"its geometry is not a line":    "levee = [{ lines = 'zones.geojson', raise = 2 }]",
		"from (120, 310): point 2":      "levee = [{ lines = 'walls.geojson', raise = 2 }]",
	} {
		sites[want] = choosing(keys)
	}
	checkRefusals(t, sites)
}
