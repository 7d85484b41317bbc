package muncie_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/internal/oracle"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const foot, cfs = 0.3048, 0.028316846592

// central is the study with its central curves, and floods of one length for every solver.
func central(t testing.TB) (*study.Study, *study.Scenario) {
	t.Helper()
	dir := t.TempDir()
	if err := muncie.Write(dir); err != nil {
		t.Fatal(err)
	}
	s, err := study.Load(filepath.Join(dir, muncie.StudyFile), func(f *study.File) { f.Uncertainty, f.Hydraulics.DurationHours = false, new(12.0) })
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
	pricer := damage.NewPricer(&s.Portfolio, chance.Source{})
	pricer.SetYears([]uint64{0})
	for i, depth := range water {
		if depth > 0 {
			cents := append(make([]float32, 0, vec.Lanes), float32(depth))
			pricer.Price(i, cents)
			total += float64(cents[0]) / 100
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
	// The published losses take every contents curve to be of val_cont. For 13 houses, that is not the value which theirs is of.
	rightly := reference(t, "flows.csv", "loss_by_basis_usd")
	published := *s
	published.Portfolio.Buildings = slices.Clone(s.Portfolio.Buildings)
	for i, dollars := range reference(t, "../data/buildings.csv", "val_cont") {
		published.Portfolio.Buildings[i].Contents = 100 * dollars
	}
	flows, want := reference(t, "flows.csv", "flow_cfs"), reference(t, "flows.csv", "loss_usd")
	var losses []float64
	for i, flow := range flows {
		water := reference(t, "ras_buildings.csv", fmt.Sprint("wse_", flow))
		for b := range water {
			// Levels have two decimals, so some lie exactly at a building's onset.
			water[b] = water[b]*foot - s.Site.Plots[b].Ground + 1e-5
		}
		if got := dollars(s, water); math.Abs(got-rightly[i]) > 1e-4*rightly[i] {
			t.Errorf("%v cfs, by each curve's own basis: $%.0f, want $%.0f", flow, got, rightly[i])
		}
		if losses = append(losses, dollars(&published, water)); math.Abs(losses[i]-want[i]) > 1e-3*want[i] {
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
	tier.Long(t)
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
			rmse := math.Sqrt(squares / float64(len(xs)))
			t.Logf("RMSE %.2f ft after %d steps; mass error %.1e", rmse, flood.Steps, flood.Lost())
			if rmse > 1.3 || math.Abs(flood.Lost()) > 1e-6 {
				t.Error("want at most 1.3 ft and 1e-6")
			}
		})
	}
}

var all = flag.Bool("all", false, "compare the solvers on the study's whole ladder, which takes minutes")

// The kernel's solver must agree with the plain one in float64, and with itself at half the step.
func TestFloodsAreThoseOfTheOracleAndOfHalfTheStep(t *testing.T) {
	tier.Long(t)
	whole, s := central(t)
	flows := []float64{8000 * cfs, 19000 * cfs}
	if *all {
		flows = nil
		for rung := range whole.Ladder.Rungs {
			flows = append(flows, whole.Ladder.Size(rung))
		}
	}
	halved := s.Site.River
	halved.Settings.Alpha /= 2
	solvers := []func(flow float64) func(cell int) float64{
		func(flow float64) func(int) float64 { return s.Site.River.Flood(flow).Depth },
		func(flow float64) func(int) float64 { return halved.Flood(flow).Depth },
		func(flow float64) func(int) float64 {
			flood := oracle.Solve(t, fmt.Sprintf("%.0f-cfs", flow/cfs), &s.Site.River, flow)
			if math.Abs(flood.Lost) > 1e-10 {
				t.Errorf("the oracle lost %g of its water", flood.Lost)
			}
			return func(cell int) float64 { return float64(flood.Depth[cell]) }
		},
	}
	water, losses := make([][]float64, len(solvers)), make([][]float64, len(solvers))
	var group sync.WaitGroup
	for i, solve := range solvers {
		water[i], losses[i] = make([]float64, len(flows)*len(s.Site.Plots)), make([]float64, len(flows))
		for j, flow := range flows {
			group.Go(func() {
				depth, above := solve(flow), water[i][j*len(s.Site.Plots):][:len(s.Site.Plots)]
				for b, plot := range s.Site.Plots {
					if depth(plot.Cell) > damage.WetDepth {
						above[b] = max(s.Site.River.Terrain.Bed[plot.Cell]+depth(plot.Cell)-plot.Ground, 0)
					}
				}
				losses[i][j] = dollars(s, above)
			})
		}
	}
	group.Wait()
	inCFS := make([]float64, len(flows))
	for i, flow := range flows {
		inCFS[i] = flow / cfs
	}
	average := func(solver int) float64 { return expected(s.Peaks.Gauge.Fitted(), inCFS, losses[solver]) }
	for i, name := range map[int]string{1: "half the step", 2: "the oracle"} {
		var apart []float64
		for at, depth := range water[i] {
			if depth > 0 || water[0][at] > 0 {
				apart = append(apart, math.Abs(depth-water[0][at]))
			}
		}
		slices.Sort(apart)
		p99, change := apart[len(apart)*99/100], average(i)/average(0)-1
		t.Logf("%s: depths within %.2f mm at p99, and the average annual loss within %.4f%%", name, 1000*p99, 100*change)
		if p99 > 0.01 || math.Abs(change) > 0.001 {
			t.Error("want 10 mm and 0.1%")
		}
	}
}

func TestLakeAt936FeetStaysAtRest(t *testing.T) {
	tier.Long(t)
	const level = 936 * foot
	_, s := central(t)
	river := hydro.River{Terrain: s.Site.River.Terrain, Settings: s.Site.River.Settings, Seconds: 3600}
	river.Sea = hydro.Sea{Cells: []int{s.Site.River.Outlets[0].Cell}, Level: hydro.Series{{Base: level}}}
	river.Sea.PoolLevel = level
	for cell := range river.Terrain.Bed {
		river.Sea.Pools = append(river.Sea.Pools, cell)
	}
	flood, plain := river.Flood(0), oracle.New(&river)
	for cell, bed := range river.Terrain.Bed {
		plain.Depth[cell] = max(level-bed, 0)
	}
	plain.Run(0)
	for cell, bed := range river.Terrain.Bed {
		want := max(level-bed, 0)
		if depth := flood.Depth(cell); math.Abs(depth-want) > 1e-4 || math.Abs(plain.Depth[cell]-want) > 1e-9*foot {
			t.Fatalf("cell %d has %v m, and %v m in the oracle; want %v", cell, depth, plain.Depth[cell], want)
		}
	}
}

func BenchmarkFlood(b *testing.B) {
	_, s := central(b)
	for b.Loop() {
		s.Site.River.Flood(15000 * cfs)
	}
}
