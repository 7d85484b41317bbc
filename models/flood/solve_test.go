package flood

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// The tests run the solver without vectors, and the kernel with them.
func TestKernelFloodsAsItsSourceDoesOnThisProcessor(t *testing.T) {
	t.Parallel()
	for _, site := range []brook.Site{brook.New(), brook.Flashy()} {
		s := load(t, site, nil)
		one, err := Solve(t.Context(), s, &s.Scenarios[0], sim.Event{Size: 300}, nil, t.TempDir(), Local{})
		if err != nil {
			t.Fatal(err)
		}
		here := s.Scenarios[0].Site.Solve(300)
		for cell := range one.Depths.Cells() {
			depth := one.Depths.At(cell)
			if depth > 0 && math.Abs(depth-here.Depth(cell)) > 1e-6 || cell == 4*16 && depth == 0 {
				t.Fatalf("cell %d is %v m deep in the kernel, and %v m here", cell, depth, here.Depth(cell))
			}
		}
	}
}

func TestCharlestonHasThePeaksAndAreasOfSFINCS(t *testing.T) {
	t.Parallel()
	data := outside.Path(t, "coast-charleston")
	const sea = `terrain = { file = '%[1]s/terrain.tif', unit = "m" }
hydraulics = { roughness = '%[1]s/manning.tif', series = '%[1]s/forcing.csv' }
sea = { edge = "east", from = 3_623_000, to = 3_627_000, below = -1, cut_off = "wet", level = %[2]q }
`
	const land = "inflow = { point = [590671, 3633992], flow = 'inflow_m3s' }\nrain = { rate = 'rain_mm_h' }"
	for _, c := range []struct {
		level, more                 string
		harbor, cooper, stono, area float64
	}{
		{"tide_m", "", 1.666, 1.802, -0.087, 68}, {"surge_m", "", 3.180, 3.387, 1.635, 155}, {"surge_m", land, 3.181, 3.388, 1.851, 173.7},
	} {
		path := filepath.Join(t.TempDir(), "study.toml")
		if err := os.WriteFile(path, []byte(fmt.Sprintf(sea, data, c.level)+c.more), 0o644); err != nil {
			t.Fatal(err)
		}
		s, err := study.LoadWater(path)
		if err != nil {
			t.Fatal(err)
		}
		points, err := s.ReadPoints(filepath.Join(data, "points.csv"), "")
		if err != nil {
			t.Fatal(err)
		}
		one, err := Solve(t.Context(), s, &s.Scenarios[0], sim.Event{}, points, t.TempDir(), Local{})
		if err != nil {
			t.Fatal(err)
		}
		off := max(math.Abs(one.Points[0].Level-c.harbor), math.Abs(one.Points[4].Level-c.cooper), math.Abs(one.Points[6].Level-c.stono))
		if off > 0.05 || math.Abs(one.LandArea/c.area-1) > 0.03 {
			t.Errorf("%+v: %+v on %v km²", c, one.Points, one.LandArea)
		}
	}
}
