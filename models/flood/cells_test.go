package flood

import (
	"flag"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/internal/madeup"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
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
	for _, mode := range []string{sim.Fast, sim.Full} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			results := func(size int) *Results {
				return run(t, load(t, brook.Fine(3).Append("study.toml", dikeScenario), func(f *study.File) {
					f.Hydraulics.Subgrid, f.Mode, f.Years, f.YearsPerShard = &size, mode, 100, 0
				}), t.TempDir(), nil)
			}
			want, got := results(1), results(2)
			if choice := got.Cells.Subgrid; choice.Size != 2 || choice.Chosen || choice.Against != 1 || !(choice.LevelError > 0 && choice.LevelError < 0.02) {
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

func TestAStudyChoosesItsCellsWhateverItsBuildingsAndScenarios(t *testing.T) {
	t.Parallel()
	choose := func(site brook.Site) *Plan {
		s := load(t, site, func(f *study.File) { f.Hydraulics.DurationHours = new(2.0) })
		plan := &Plan{Scenarios: make([]ScenarioJobs, len(s.Scenarios))}
		solved, err := planner{s, t.TempDir(), Local{}}.chooseCells(t.Context(), plan)
		if err != nil {
			t.Fatal(err)
		}
		for _, scenario := range solved.Scenarios {
			if size := scenario.Site.River.Terrain.Subgrid.Size; size != plan.Cells.Subgrid.Size {
				t.Errorf("%s has cells of %d, and the study %+v", scenario.Name, size, plan.Cells.Subgrid)
			}
		}
		return plan
	}
	alone := brook.Fine(11)
	alone["buildings.csv"] = strings.Join(strings.Split(alone["buildings.csv"], "\n")[:2], "\n")
	all, one := choose(brook.Fine(11).Append("study.toml", dikeScenario)), choose(alone)
	if choice := all.Cells.Subgrid; choice != one.Cells.Subgrid || choice.Size == 1 || !choice.Chosen || !(choice.Error > 0 && choice.Error < 0.02) {
		t.Errorf("the study chooses %+v, and its first building alone %+v", choice, one.Cells.Subgrid)
	}
}

// An analyst calibrates with one flood, which loads only a part of the study.
func TestOneFloodIsThatOfTheStudysMap(t *testing.T) {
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

var towns = flag.Int("towns", 0, "how many to make up for the choice of cells; each takes a CPU-minute")

func TestTheCellsThatATownChoosesGiveTheLossesOfItsOwn(t *testing.T) {
	for seed := range uint64(*towns) {
		path, err := madeup.New(301+seed, 240).Write(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		results := func(size *int) *Results {
			s, err := study.Load(path, func(f *study.File) { f.Hydraulics.Subgrid = size })
			if err != nil {
				t.Fatal(err)
			}
			return run(t, s, t.TempDir(), nil)
		}
		chosen := results(nil)
		if chosen.Cells.Subgrid.Size == 1 {
			t.Logf("town %d keeps its own cells", seed)
			continue
		}
		got, want := chosen.Scenarios[0], results(new(1)).Scenarios[0]
		average, rare := got.AverageAnnualLoss/want.AverageAnnualLoss-1, got.Ranking.Loss(100)/want.Ranking.Loss(100)-1
		t.Logf("town %d: cells of %d, the average %+.1f%% and the 100-year loss %+.1f%%", seed, chosen.Cells.Subgrid.Size, 100*average, 100*rare)
		if !(math.Abs(average) < 0.02 && math.Abs(rare) < 0.03) {
			t.Error("want 2% and 3%")
		}
	}
}
