package hydro_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/internal/oracle"
)

var valleys = flag.Int("valleys", 24, "how many to make up")

var usual = hydro.Settings{Manning: 0.035, Alpha: 0.7, DryDepth: 0.0009144}

// valley returns a made-up winding river, from a flat canal to a torrent, and a flow that tops its banks.
func valley(seed uint64) (hydro.River, float64) {
	const rows = 28
	random := rand.New(rand.NewPCG(seed, 9))
	between := func(least, most float64) float64 { return least * math.Pow(most/least, random.Float64()) }
	size, slope, n := between(2, 100), between(1e-4, 3e-2), between(0.012, 0.08)
	side, bumps, depth := between(0.05, 1), between(0.01, 0.5), between(1, 6)
	bends, half, columns := 5*random.Float64(), 1+random.IntN(5), 45+int(seed%4)
	river := hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: rows, CellSize: size}, Settings: usual, Steady: true}
	for cell := range columns * rows {
		along := float64(cell % columns)
		bank := max(math.Abs(float64(cell/columns-rows/2)-bends*math.Sin(along/6))-float64(half), 0)
		bed := 300 - slope*size*along + 0.6*depth*min(bank, 1) + side*bank + bumps*random.Float64()
		if bank > 1 && cell%columns < columns-1 && random.IntN(30) == 0 {
			bed = hydro.Wall
		}
		river.Terrain.Bed = append(river.Terrain.Bed, bed)
	}
	inflow := hydro.Inflow{Flow: hydro.Series{{}, {Seconds: 20 * size, PerSize: 1}}}
	for row := range rows {
		if row >= rows/2-half && row <= rows/2+half && river.Terrain.Bed[row*columns] < hydro.Wall {
			inflow.Cells = append(inflow.Cells, row*columns)
		}
		river.Outlets = append(river.Outlets, hydro.Outlet{Cell: (row+1)*columns - 1, Slope: slope})
	}
	speed := min(math.Pow(depth, 2.0/3)*math.Sqrt(slope)/n, math.Sqrt(9.8*depth))
	river.Inflows, river.Settings.Manning, river.Seconds = []hydro.Inflow{inflow}, n, size*max(600, 400/speed)
	return river, speed * depth * size * float64(2*half+1)
}

func farthestApart(cells int, a, b func(cell int) float64) (metres float64) {
	for cell := range cells {
		metres = max(metres, math.Abs(a(cell)-b(cell)))
	}
	return metres
}

func TestValleysSettleAsInTheOracleAtAThirdOfTheStep(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(*valleys) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			river, flow := valley(seed)
			flood := river.Flood(flow)
			river.Settings.Alpha /= 3
			plain := oracle.Solve(t, fmt.Sprint("valley-", seed), &river, flow)
			apart := farthestApart(len(plain.Depth), flood.Depth, func(cell int) float64 { return float64(plain.Depth[cell]) })
			if !(apart < 0.01) || math.Abs(flood.Filling) > 0.01 || math.Abs(flood.Lost()) > 1e-6 {
				t.Errorf("%.4f m apart, with %+v", apart, flood.Balance)
			}
		})
	}
}

// The valley is slow and deep, and its flood is cut short while it is still filling.
func TestASteadyFloodTakesFewerStepsToTheSameDepths(t *testing.T) {
	river := flat(60, 5, 100)
	for cell := range river.Terrain.Bed {
		river.Terrain.Bed[cell] = 3*math.Abs(float64(cell/60-2)) - 0.01*float64(cell%60)
	}
	river.Inflows = []hydro.Inflow{{Cells: []int{2 * 60}, Flow: hydro.Series{{}, {Seconds: 3600, Base: 1000}}}}
	river.Outlets, river.Seconds = []hydro.Outlet{{Cell: 3*60 - 1, Slope: 1e-4}}, 10*3600
	plain := river.Flood(0) // which is read at its highest, and only rises
	river.Steady = true
	steady := river.Flood(0)
	apart := farthestApart(len(river.Terrain.Bed), steady.Depth, plain.Depth)
	if steady.Settled() || !(apart < 0.01) || steady.Steps > plain.Steps*2/3 {
		t.Errorf("%.4f m apart after %d steps, against %d; %+v", apart, steady.Steps, plain.Steps, steady.Balance)
	}
}

func TestFloodRunsOnUntilItHasSettled(t *testing.T) {
	river, flow := valley(1)
	long := river.Flood(flow)
	river.Seconds /= 20
	short := river.Flood(flow)
	river.MostSeconds = 1e6
	extended := river.Flood(flow)
	if short.Settled() || !extended.Settled() || extended.Seconds > 1e5 || math.Abs(extended.Stored/long.Stored-1) > 0.01 {
		t.Errorf("cut short: %+v; extended: %+v; long: %+v", short.Balance, extended.Balance, long.Balance)
	}
}

func flat(columns, rows int, size float64) hydro.River {
	return hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: rows, CellSize: size, Bed: make([]float64, columns*rows)}, Settings: usual}
}

// A wave that enters a flat plain at a steady speed has a known shape (Hunter and others, 2005).
func TestWettingFront(t *testing.T) {
	const n, speed, size, end = 0.03, 1.0, 25.0, 3600.0
	exact := func(x, now float64) float64 { return math.Pow(7.0/3*n*n*speed*speed*max(speed*now-x, 0), 3.0/7) }
	river := flat(200, 1, size)
	river.Settings.Manning, river.Seconds, river.Sea.Cells = n, end, []int{0}
	for now := 0.0; now <= end; now += 5 {
		river.Sea.Level = append(river.Sea.Level, hydro.Point{Seconds: now, Base: exact(0, now)})
	}
	flood := river.Flood(0)
	var squares, front float64
	for i := range river.Terrain.Bed {
		x := float64(i) * size
		squares += math.Pow(flood.Depth(i)-exact(x, end), 2)
		if flood.Depth(i) > 0.01 {
			front = x
		}
	}
	rmse := math.Sqrt(squares / (end / size))
	t.Logf("inlet %.3f m, RMSE %.3f m, front at %.0f m", flood.Depth(0), rmse, front)
	if math.Abs(flood.Depth(0)-2.380) > 0.001 || rmse > 0.06 || math.Abs(front-end*speed) > 100 {
		t.Error("want 2.380 m, at most 0.06 m, and 3,600 m within 100")
	}
}

// The normal depth must not depend on which way the grid lies.
func TestSheetFlowHasManningsDepthInAnyDirection(t *testing.T) {
	const side, size, slope, perMetre = 40, 20.0, 0.002, 1.5
	want := math.Pow(perMetre*usual.Manning/math.Sqrt(slope), 0.6)
	for _, angle := range []float64{0, math.Pi / 8, math.Pi / 4} {
		south, east := math.Sincos(angle)
		river := flat(side, side, size)
		river.Seconds, river.Steady = 20_000, true
		for cell := range river.Terrain.Bed {
			river.Terrain.Bed[cell] = 10 - slope*size*(east*float64(cell%side)+south*float64(cell/side))
		}
		for i := range side {
			for _, edge := range []struct {
				in, out int
				share   float64
			}{{i * side, i*side + side - 1, east}, {i, side*(side-1) + i, south}} {
				river.Inflows = append(river.Inflows, hydro.Inflow{Cells: []int{edge.in}, Flow: hydro.Series{{Base: perMetre * size * edge.share}}})
				river.Outlets = append(river.Outlets, hydro.Outlet{Cell: edge.out, Slope: slope * edge.share * edge.share})
			}
		}
		if got := river.Flood(0).Depth(side*side/2 + side/2); math.Abs(got/want-1) > 0.01 {
			t.Errorf("at %.2f radians the water is %.3f m deep, want %.3f", angle, got, want)
		}
	}
}

func TestRainRunsOffEachRoughnessAtItsOwnDepth(t *testing.T) {
	const columns, size, slope, rain = 50, 20.0, 0.01, 0.05 / 3600
	river := flat(columns, 3, size)
	river.Seconds, river.Rain = 30_000, hydro.Series{{Base: rain}}
	for cell := range river.Terrain.Bed {
		river.Terrain.Bed[cell] = 20 - slope*size*float64(cell%columns)
		river.Settings.Roughness = append(river.Settings.Roughness, 0.02+0.04*float64(cell/columns))
		if cell/columns == 1 {
			river.Terrain.Bed[cell] = hydro.Wall
		}
	}
	river.Outlets = []hydro.Outlet{{Cell: columns - 1, Slope: slope}, {Cell: 3*columns - 1, Slope: slope}}
	flood := river.Flood(0)
	for _, cell := range []int{39, 2*columns + 39} {
		want := math.Pow(rain*40*size*river.Settings.Roughness[cell]/math.Sqrt(slope), 0.6) + usual.DryDepth
		if got := flood.Depth(cell); math.Abs(got/want-1) > 0.03 {
			t.Errorf("cell %d is %.4f m deep, want %.4f", cell, got, want)
		}
	}
	if want := rain * river.Seconds * 2 * columns * size * size; math.Abs(flood.Entered/want-1) > 1e-9 || math.Abs(flood.Lost()) > 1e-5 || flood.Depth(columns) != 0 {
		t.Errorf("%+v, of %v m³ of rain", flood.Balance, want)
	}
}

func TestTideIsReadAtItsHighestAndKeptOutByADike(t *testing.T) {
	river := flat(12, 1, 50)
	copy(river.Terrain.Bed, []float64{-5, -4, -3, -2, -1, 0, 0.5, 1, 3, -2, -2, -2})
	river.Seconds, river.Sea.Cells = 12*3600, []int{0}
	for now := 0.0; now <= river.Seconds; now += 600 {
		river.Sea.Level = append(river.Sea.Level, hydro.Point{Seconds: now, PerSize: math.Pow(math.Sin(math.Pi*now/river.Seconds), 2)})
	}
	flood := river.Flood(2)
	if math.Abs(flood.Depth(7)-1) > 0.01 || flood.Stored > 15.2*50*50 || flood.Depth(10) != 0 || math.Abs(flood.Lost()) > 1e-5 {
		t.Errorf("%v m on the beach, and %v m behind the dike; %+v", flood.Depth(7), flood.Depth(10), flood.Balance)
	}
}

// A storm is read at its highest, so a moment's overshoot on a steep face would stay in the answer.
func TestStormsPeakAlikeAtAQuarterOfTheStep(t *testing.T) {
	tier.Long(t)
	seeds := []uint64{57, 101} // a pool on the edge of stability, and an inflow that starts fast on small, dry cells
	for seed := range uint64(*valleys) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			river, flow := valley(seed)
			river.Steady, river.Seconds = false, 2*river.Seconds
			storm := func(peak float64) hydro.Series {
				return hydro.Series{{Seconds: 0.1 * river.Seconds}, {Seconds: 0.4 * river.Seconds, Base: peak}, {Seconds: 0.8 * river.Seconds}}
			}
			river.Inflows[0].Flow = storm(flow)
			if seed%2 == 0 {
				river.Rain = storm(0.08 / 3600)
				for cell := range river.Terrain.Bed { // hills
					if away := math.Abs(float64(cell/river.Terrain.Columns - 14)); away > 10 {
						river.Terrain.Bed[cell] += 0.3 * river.Terrain.CellSize * (away - 10)
					}
				}
			}
			flood := river.Flood(0)
			river.Settings.Alpha /= 4
			finer := river.Flood(0)
			if apart := farthestApart(len(river.Terrain.Bed), flood.Depth, finer.Depth); !(apart < 0.02) || math.Abs(flood.Lost()) > 1e-5 {
				t.Errorf("%.4f m apart after %d steps of cells of %.0f m, with %+v", apart, flood.Steps, river.Terrain.CellSize, flood.Balance)
			}
		})
	}
}

// A sea's pools are swept from the start, even if they hold nothing.
func TestSkippingDryCellsChangesNoBit(t *testing.T) {
	for seed := range uint64(4) {
		river, flow := valley(seed)
		river.Seconds, river.Sea.Cells = river.Seconds/4, []int{river.Outlets[0].Cell} // high on a bank, so always dry
		tracked := river.Flood(flow)
		for cell, bed := range river.Terrain.Bed {
			if bed < hydro.Wall {
				river.Sea.Pools = append(river.Sea.Pools, cell)
			}
		}
		whole := river.Flood(flow)
		if apart := farthestApart(len(river.Terrain.Bed), tracked.Depth, whole.Depth); apart != 0 || tracked.Balance != whole.Balance || whole.Stored == 0 {
			t.Errorf("seed %d: %v m apart, with %+v and %+v", seed, apart, tracked.Balance, whole.Balance)
		}
	}
}
