package flood

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

const dikeScenario = `
[[scenario]]
name = "dike"
[[scenario.levee]]
line = [[500, 650], [1200, 650]]
raise = 2
`

// Every job and map of either mode must read the solver's cells as the terrain's.
func TestAStudyInLargerCellsHasTheSameLossesAndMaps(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	for _, mode := range []string{sim.Fast, sim.Full} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			results := func(size int) *Results {
				return run(t, load(t, brook.Fine(3).Append("study.toml", dikeScenario), func(f *study.File) {
					f.Hydraulics.Subgrid, f.Mode, f.Years, f.YearsPerShard = &size, mode, 100, 0
				}), t.TempDir(), nil)
			}
			want, got := results(1), results(2)
			if choice := got.Cells.Subgrid; choice.Size != 2 || choice.Against != 1 || !(choice.LevelError > 0 && choice.LevelError < 0.02) {
				t.Errorf("the cells are %+v", choice)
			}
			for i, scenario := range got.Scenarios {
				if share := scenario.AverageAnnualLoss / want.Scenarios[i].AverageAnnualLoss; !(math.Abs(share-1) < 0.03) {
					t.Errorf("%s loses %.3f times as much", scenario.Name, share)
				}
				depths, wantDepths := got.Depths(i, scenario.DepthMaps[0]), want.Depths(i, want.Scenarios[i].DepthMaps[0])
				chances, wantChances := got.WetChances(i), want.WetChances(i)
				for cell := range depths.Cells() {
					if math.Abs(depths.At(cell)-wantDepths.At(cell)) > 0.08 || math.Abs(chances.At(cell)-wantChances.At(cell)) > 0.15 {
						t.Fatalf("in %s, cell %d is %.2f m deep with a chance of %.2f, want %.2f m and %.2f",
							scenario.Name, cell, depths.At(cell), chances.At(cell), wantDepths.At(cell), wantChances.At(cell))
					}
				}
			}
		})
	}
}

func TestAStudySolvesEveryCellUnlessItsFileSaysOtherwise(t *testing.T) {
	t.Parallel()
	s := load(t, brook.Fine(11).Append("study.toml", dikeScenario), func(f *study.File) { f.Hydraulics.DurationHours = new(2.0) })
	laid, err := planner{s, t.TempDir(), Local{}}.layCells(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range laid.solved.Scenarios {
		if cells := len(scenario.Site.River.Terrain.Bed); cells != s.Frame.Cells() || len(laid.pilots) > 0 {
			t.Errorf("%s solves %d of %d cells, after %d pilot jobs", scenario.Name, cells, s.Frame.Cells(), len(laid.pilots))
		}
	}
}

func TestAStudyFitsItsCellsWhateverItsBuildingsAndScenarios(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const size = 2
	fit := func(site brook.Site) subgrid.Choice {
		s := load(t, site, func(f *study.File) { f.Hydraulics.DurationHours, f.Hydraulics.Subgrid = new(2.0), new(size) })
		laid, err := planner{s, t.TempDir(), Local{}}.layCells(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, scenario := range laid.solved.Scenarios {
			if river := &scenario.Site.River; river.Terrain.Subgrid.Size != size || river.Settings.Tuning != laid.size.Subgrid.Tuning {
				t.Errorf("%s has cells of %d with %+v, and the study %+v", scenario.Name, river.Terrain.Subgrid.Size, river.Settings.Tuning, laid.size.Subgrid)
			}
		}
		return laid.size.Subgrid
	}
	alone := brook.Fine(11)
	alone["buildings.csv"] = strings.Join(strings.Split(alone["buildings.csv"], "\n")[:2], "\n")
	if all, one := fit(brook.Fine(11).Append("study.toml", dikeScenario)), fit(alone); all != one || !(all.Error > 0 && all.Error < 0.02) {
		t.Errorf("the study has %+v, and its first building alone %+v", all, one)
	}
}

func TestASubgridsErrorIsMeasuredOnEachTerrainAndWhereNoLandIsWet(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	var terrains []stage[measuredTerrain]
	lay := func(site brook.Site) *laidCells {
		p := planner{load(t, site, func(f *study.File) { f.Hydraulics.Subgrid = new(4) }), t.TempDir(), Local{}}
		laid, err := p.layCells(t.Context())
		if err == nil {
			var group errgroup.Group
			terrains = p.startMeasuring(t.Context(), &group, laid)
			err = group.Wait()
		}
		if err != nil {
			t.Fatal(err)
		}
		return laid
	}
	site := brook.Fine(4).Append("road.csv", "x,y\n").Append("study.toml", `[[scenario]]
name = "road"
levee = [{ cells = "road.csv", raise = 3 }]
[[scenario]]
name = "wall"
levee = [{ line = [[1130, 1], [1130, 899]], raise = 3 }]`)
	for y := 12.5; y < 900; y += 25 {
		site.Append("road.csv", fmt.Sprintln("1137.5,", y))
	}
	laid := lay(site)
	if wall := terrains[2].value().subgrid; wall == nil || wall.LevelError == laid.size.Subgrid.LevelError {
		t.Errorf("with a wall across the river the cells are %+v", wall)
	}
	if road := terrains[1].value().subgrid; road == nil || road.LevelError < 2*laid.size.Subgrid.LevelError {
		t.Errorf("the cells are %+v on the baseline's terrain, and %+v with a road across the river", laid.size.Subgrid, road)
	}
	canal := brook.New().Reshape(4, func(x, y float64) float64 {
		if math.Abs(y-450-120*math.Sin(x/150)) < 60 {
			return 100 - x/1000
		}
		return 120
	})
	if cells := lay(canal).size.Subgrid; cells.Error == 0 {
		t.Errorf("a river that keeps to its banks has cells of %+v", cells)
	}
}

func TestACulvertInsideOneLargeCellIsRefused(t *testing.T) {
	t.Parallel()
	site := brook.Fine(4).Append("study.toml", "[[culvert]]\nends = [[810, 460], [880, 460]]\ndiameter = 2\n")
	_, err := Run(t.Context(), load(t, site, func(f *study.File) { f.Hydraulics.Subgrid = new(4) }), t.TempDir(), Local{})
	if err == nil || !strings.Contains(err.Error(), "at (812, 462) has both ends in one of the solver's cells") {
		t.Errorf("got %v", err)
	}
}

// An analyst calibrates with one flood, which loads only a part of the study.
func TestOneFloodIsThatOfTheStudysMap(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	path := brook.Fine(3).Replace("study.toml", "[hydraulics]", "[hydraulics]\nsubgrid = 3").Write(t)
	whole, err := study.Load(path, nil)
	water, waterErr := study.LoadWater(path)
	if err != nil || waterErr != nil {
		t.Fatal(err, waterErr)
	}
	results := run(t, whole, t.TempDir(), nil)
	mapped := results.Scenarios[0].DepthMaps[0]
	size, _ := water.SizeOfPeriod(sim.MapPeriods[0])
	one, err := Solve(t.Context(), water, &water.Scenarios[0], sim.Event{Size: size}, nil, t.TempDir(), Local{})
	if err != nil || one.Subgrid != results.Cells.Subgrid {
		t.Fatalf("%v; the flood's cells are %+v, and the study's %+v", err, one.Subgrid, results.Cells.Subgrid)
	}
	depths := results.Depths(0, mapped)
	for cell := range depths.Cells() {
		if math.Abs(one.Depths.At(cell)-depths.At(cell)) > 0.002 {
			t.Fatalf("cell %d is %.4f m deep, and %.4f m on the map", cell, one.Depths.At(cell), depths.At(cell))
		}
	}
}
