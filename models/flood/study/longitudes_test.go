package study

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func TestMapsAndBuildingsMayCountLongitudesFromAnywhere(t *testing.T) {
	for _, c := range []struct{ first, second, house float64 }{
		{170, 170, 170}, {179, 179, -181}, {179, -181, 179}, {284, 284, -76}, {-76, 284, 284}, {284, -76, -76},
	} {
		site := anywhere(4326, 0, 0, "b.csv", "H")
		const grid = "ncols 3\nnrows 1\nxllcorner %v\nyllcorner 10\ncellsize 1\n%s"
		site["a.asc"], site["b.asc"] = fmt.Sprintf(grid, c.first, "1 2 3"), fmt.Sprintf(grid, c.second, "4 5 6")
		site["b.csv"] = fmt.Sprintf("id,longitude,latitude,occtype,found_ht,val_struct,val_cont\n1,%v,10.5,H,0,1,1\n2,%v,10.5,H,0,1,1\n", c.house+1.5, c.house+2.5)
		s := load(t, site)
		floods := s.Scenarios[0].Maps.Floods
		if !slices.Equal(floods[0].Depths, []float64{2, 3}) || !slices.Equal(floods[1].Depths, []float64{5, 6}) || s.Frame.Columns != 3 {
			t.Errorf("%+v: %v and %v, on %v", c, floods[0].Depths, floods[1].Depths, s.Frame)
		}
		if got := s.Buildings[0].Longitude; got != math.Remainder(c.house+1.5, 360) {
			t.Errorf("%+v: the longitude is %v", c, got)
		}
	}
}

func TestMapsOfTheWholeWorldMayStartAtOtherLongitudes(t *testing.T) {
	site := anywhere(4326, 0, 0, "b.csv", "H")
	const grid = "ncols 4\nnrows 1\nxllcorner %v\nyllcorner 0\ncellsize 90\n%s"
	site["a.asc"], site["b.asc"] = fmt.Sprintf(grid, 0, "1 2 3 4"), fmt.Sprintf(grid, -180, "7 8 5 6")
	site["b.csv"] = "id,longitude,latitude,occtype,found_ht,val_struct,val_cont\n1,-75,40,H,0,1,1\n2,10,50,H,0,1,1\n"
	if floods := load(t, site).Scenarios[0].Maps.Floods; !slices.Equal(floods[0].Depths, []float64{4, 1}) || !slices.Equal(floods[1].Depths, []float64{8, 5}) {
		t.Errorf("%v and %v", floods[0].Depths, floods[1].Depths)
	}
}
