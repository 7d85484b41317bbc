package study

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestMapsOfLevelsHaveTheirTerrainChecked(t *testing.T) {
	withZero := brook.Mapped("level").Replace("terrain.asc", "104.2", "0")
	load(t, withZero) // which may be the sea under a cliff
	expectRefusal(t, withZero.Append("buildings.csv", "edge,50,850,,HOME,0,100000,50000\n"), "0 in row 1, column 1")
	expectRefusal(t, brook.Mapped("level").Append("buildings.csv", "high,850,650,108.8,HOME,0,100000,50000\n"), `the terrain around building "high"`)
	load(t, brook.Mapped("level").Append("buildings.csv", "bank,850,450,105,HOME,0,100000,50000\n"))
}

func TestFloorsDoNotRiseInTheUnitOfTheMaps(t *testing.T) {
	inFeet := func() brook.Site { return brook.Mapped("depth").Replace("study.toml", "unit = 'm'", "unit = 'ft'") }
	for name, site := range map[string]brook.Site{
		"with a terrain": inFeet(),
		"without one":    inFeet().Replace("study.toml", "[terrain]\nfile = \"terrain.asc\"\nunit = \"m\"\nunchecked = true\n", ""),
	} {
		s := load(t, site.Append("study.toml", "[[scenario]]\nname = 'stilts'\nraise_floors = 1\n"))
		if rise := s.Scenarios[1].Portfolio.Buildings[0].Floor - s.Scenarios[0].Portfolio.Buildings[0].Floor; math.Abs(rise-1) > 1e-9 {
			t.Errorf("%s, floors rise by %v m", name, rise)
		}
	}
}
