package muncie_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

const foot, cfs = 0.3048, 0.028316846592

// central is the study with its central curves.
func central(t testing.TB) (*study.Study, *study.Scenario) {
	t.Helper()
	dir := t.TempDir()
	if err := muncie.Write(dir); err != nil {
		t.Fatal(err)
	}
	s, err := study.Load(filepath.Join(dir, muncie.StudyFile), func(f *study.File) { f.Uncertainty = false })
	if err != nil {
		t.Fatal(err)
	}
	return s, &s.Scenarios[0]
}

func reference(t *testing.T, file, column string) []float64 {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("testdata", file))
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := table.Parse(file, text, column)
	if err != nil {
		t.Fatal(err)
	}
	values, err := parsed.SparseNumbers(column)
	if err != nil {
		t.Fatal(err)
	}
	return values
}

func dollars(s *study.Scenario, water []float64) (total float64) {
	for i, depth := range water {
		if depth > 0 {
			total += float64(s.Portfolio.Loss(chance.Source{}, 0, &s.Portfolio.Buildings[i], depth)) / 100
		}
	}
	return total
}

// expected integrates losses that are linear between flows and level beyond them.
func expected(frequency chance.Frequency, flows, losses []float64) (mean float64) {
	const strata = 100_000
	for i := range strata {
		flow := min(max(frequency.Quantile((float64(i)+0.5)/strata), flows[0]), flows[len(flows)-1])
		above, _ := slices.BinarySearch(flows, flow)
		above = max(above, 1)
		share := (flow - flows[above-1]) / (flows[above] - flows[above-1])
		mean += (losses[above-1] + share*(losses[above]-losses[above-1])) / strata
	}
	return mean
}

func TestDamageFromTheLevelsOfHECRAS(t *testing.T) {
	_, s := central(t)
	flows, want := reference(t, "flows.csv", "flow_cfs"), reference(t, "flows.csv", "loss_usd")
	var losses []float64
	for i, flow := range flows {
		water := reference(t, "ras_buildings.csv", fmt.Sprint("wse_", flow))
		for b := range water {
			// Levels have two decimals, so some lie exactly at a building's onset.
			water[b] = water[b]*foot - s.Site.Plots[b].Ground + 1e-9
		}
		if losses = append(losses, dollars(s, water)); math.Abs(losses[i]-want[i]) > 1e-3*want[i] {
			t.Errorf("%v cfs: $%.0f, want $%.0f", flow, losses[i], want[i])
		}
	}
	got := expected(s.Peaks.Gauge.Fitted(), flows, losses)
	t.Logf("expected annual damage $%.0f from %.0f", got, losses)
	if math.Abs(got-5.59e6) > 0.01e6 {
		t.Error("want $5.59 million")
	}
}

func TestRiverLevelsAreNearThoseOfHECRAS(t *testing.T) {
	for _, flow := range []float64{5000, 10000, 15000} {
		t.Run(fmt.Sprint(flow), func(t *testing.T) {
			t.Parallel()
			whole, s := central(t)
			river := &s.Site.River
			flood := river.Flood(flow * cfs)
			xs, ys := reference(t, "ras_sections.csv", "x_ft"), reference(t, "ras_sections.csv", "y_ft")
			var squares float64
			for i, want := range reference(t, "ras_sections.csv", fmt.Sprint("wse_", flow)) {
				column, row, _ := whole.Frame.Locate(xs[i], ys[i])
				cell := row*whole.Frame.Columns + column
				squares += math.Pow((river.Terrain.Bed[cell]+flood.Depth(cell))/foot-want, 2)
			}
			lost := flood.Entered - flood.Exited
			for cell := range river.Terrain.Bed {
				lost -= flood.Depth(cell) * river.Terrain.CellSize * river.Terrain.CellSize
			}
			rmse := math.Sqrt(squares / float64(len(xs)))
			t.Logf("RMSE %.2f ft after %d steps; mass error %.1e", rmse, flood.Steps, lost/flood.Entered)
			if rmse > 1.3 || math.Abs(lost) > 1e-10*flood.Entered {
				t.Error("want at most 1.3 ft and 1e-10")
			}
		})
	}
}

func TestLakeAt936FeetStaysAtRest(t *testing.T) {
	_, s := central(t)
	river := &s.Site.River
	solver := hydro.NewSolver(river.Terrain, river.Settings)
	for cell, bed := range river.Terrain.Bed {
		solver.SetDepth(cell, max(936*foot-bed, 0))
	}
	for range 1000 {
		solver.Step(solver.StableStep())
	}
	for cell, bed := range river.Terrain.Bed {
		if moved := math.Abs(solver.Depth(cell)-max(936*foot-bed, 0)) / foot; moved > 1e-9 {
			t.Fatalf("cell %d moved by %g ft", cell, moved)
		}
	}
}

func BenchmarkFlood(b *testing.B) {
	_, s := central(b)
	for b.Loop() {
		s.Site.River.Flood(15000 * cfs)
	}
}
