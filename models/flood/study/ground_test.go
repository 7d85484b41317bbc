package study

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// streetStudy has cells of 4 m, and a house at the middle of column 10 and row 10 for each ground.
func streetStudy(height func(column, row int) float64, grounds ...any) brook.Site {
	site := brook.New().Replace("study.toml", "from = 400\nto = 500", "")
	site["terrain.asc"], site["buildings.csv"] = asciiGrid(4, height), "id,x,y,occtype,found_ht,val_struct,val_cont,ground_m\n"
	for id, ground := range grounds {
		site.Append("buildings.csv", fmt.Sprintf("%d,42,42,HOME,0,1000,0,%v\n", id, ground))
	}
	return site
}

// terraced is flat land at 20 m, with rings of heights around column 10 and row 10.
func terraced(rings ...float64) func(column, row int) float64 {
	return func(column, row int) float64 {
		if ring := max(column-10, 10-column, row-10, 10-row); ring < len(rings) {
			return rings[ring]
		}
		return 20
	}
}

func TestABuildingThatIsABlockHasTheWaterAtItsFoot(t *testing.T) {
	blocks := func(site brook.Site, answer bool) brook.Site {
		return site.Replace("study.toml", "[terrain]", fmt.Sprint("[terrain]\nblocks = ", answer))
	}
	house := terraced(23, 23)
	for name, c := range map[string]struct {
		site brook.Site
		bed  float64
	}{
		"a block":                    {blocks(streetStudy(house, ""), true), 20},
		"one with a blurred wall":    {blocks(streetStudy(terraced(23, 23, 20.8), ""), true), 20},
		"one that is cut out":        {blocks(streetStudy(terraced(noData, noData), ""), true), 20},
		"a tower on a wider roof":    {blocks(streetStudy(terraced(40, 23, 23, 23, 23), ""), true), 20},
		"one whose ground is given":  {streetStudy(house, 20.1), 20},
		"a mound, by the key":        {blocks(streetStudy(house, ""), false), 23},
		"a mound, by its own ground": {streetStudy(house, 22.9), 23},
		"a mound with slopes":        {streetStudy(terraced(23, 22.3, 21.6, 20.9), ""), 23},
	} {
		site := load(t, c.site).Scenarios[0].Site
		if plot := site.Plots[0]; site.River.Terrain.Bed[plot.Cell] != c.bed || plot.Ground < c.bed-0.11 || plot.Ground > c.bed+0.11 {
			t.Errorf("%s has a ground of %v, and its cell %v", name, plot.Ground, site.River.Terrain.Bed[plot.Cell])
		}
	}
	expectRefusal(t, streetStudy(terraced(noData), ""), "has no data")
	expectRefusal(t, streetStudy(house, ""), "Set terrain.blocks")
	expectRefusal(t, blocks(streetStudy(house, 23), true), "on the roof of its block")
}

func TestGroundsThatShareAShiftAreRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	shifted := func(metres float64) brook.Site {
		grounds := []any{"", "", ""}
		for range 30 {
			grounds = append(grounds, 20+metres+0.2*random.NormFloat64(), "")
		}
		return streetStudy(terraced(), grounds...)
	}
	for range 10 {
		load(t, shifted(0))
		expectRefusal(t, shifted(-0.5), "m below the terrain, as if they had two vertical datums")
		expectRefusal(t, shifted(0.9), "m above the terrain")
	}
	levels := brook.Mapped("level")
	levels["terrain.asc"] = asciiGrid(100, func(int, int) float64 { return 101 })
	expectRefusal(t, levels, "two vertical datums")
}

func TestAScenariosTerrainIsAsIfItWereTheBaselines(t *testing.T) {
	filled := terraced(20.8, 20.8, 20.4)
	scenario := streetStudy(terraced(), "").Append("fill.asc", asciiGrid(4, filled)).Append("study.toml", "[[scenario]]\nname = 'x'\nterrain = 'fill.asc'")
	if got, want := &load(t, scenario).Scenarios[1].Site, &load(t, streetStudy(filled, "")).Scenarios[0].Site; !bytes.Equal(sim.Encode(got), sim.Encode(want)) {
		t.Errorf("the house stands at %+v, and not %+v", got.Plots, want.Plots)
	}
}

func TestABuildingInALeveesCellHasTheWaterOfItsOwnSide(t *testing.T) {
	const columns, own = 20, 10 // its cell runs from x = 40 to 44
	for lineX, column := range map[float64]int{40.5: own, 41.9: own, 42.1: own + 1, 42.9: own + 1, 43.5: own, 50: own} {
		levee := fmt.Sprintf("[[scenario]]\nname = 's'\nlevee = [{line = [[%v, 10], [%[1]v, 70]], raise = 2}]\n", lineX)
		scenarios := load(t, streetStudy(terraced(), "").Replace("buildings.csv", ",42,", ",43,").Append("study.toml", levee)).Scenarios
		before, after := scenarios[0].Site.Plots[0], scenarios[1].Site.Plots[0]
		if before.Cell%columns != own || after.Cell != before.Cell+column-own || after.Ground != before.Ground {
			t.Errorf("a levee at x = %v takes the house from %+v to %+v", lineX, before, after)
		}
	}
}
