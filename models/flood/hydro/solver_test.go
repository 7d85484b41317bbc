package hydro

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var usual = Settings{Manning: 0.035, Theta: 0.9, Alpha: 0.7, DryDepth: 0.0009144}

// valley slopes down to the east, with a rough floor and a few missing cells.
func valley(seed uint64, columns, rows int) Terrain {
	random := rand.New(rand.NewPCG(seed, 0))
	t := Terrain{Columns: columns, Rows: rows, CellSize: 20}
	for i := range columns * rows {
		across := math.Abs(float64(i/columns - rows/2))
		bed := 280 - 0.02*float64(i%columns) + 0.3*across + 0.5*random.Float64()
		if across > 1 && random.IntN(30) == 0 {
			bed = Wall
		}
		t.Bed = append(t.Bed, bed)
	}
	return t
}

func stored(s *Solver, t Terrain) (volume float64) {
	for i := range t.Bed {
		volume += s.Depth(i) * t.CellSize * t.CellSize
	}
	return volume
}

func TestLakeStaysAtRest(t *testing.T) {
	const level, tolerance = 282.0, 1e-9 * 0.3048
	terrain := valley(1, 40, 30)
	s := NewSolver(terrain, usual)
	for i, bed := range terrain.Bed {
		s.SetDepth(i, max(level-bed, 0))
	}
	for range 2000 {
		s.Step(s.StableStep())
	}
	for i, bed := range terrain.Bed {
		if moved := math.Abs(s.Depth(i) - max(level-bed, 0)); moved > tolerance {
			t.Fatalf("cell %d moved by %g m", i, moved)
		}
	}
}

func TestMassIsKept(t *testing.T) {
	for seed := range uint64(4) {
		terrain := valley(seed, 40, 30)
		river := River{terrain, usual, []int{15 * 40}, []Outlet{{16*40 - 1, 0.001}}, 600, 7200, 0}
		flood := river.Flood(60)
		if flood.Exited < flood.Entered/10 {
			t.Fatalf("only %g of %g m³ reached the outlet", flood.Exited, flood.Entered)
		}
		if lost := flood.Entered - flood.Exited - stored(flood.Solver, terrain); math.Abs(lost) > 1e-10*flood.Entered {
			t.Errorf("seed %d: %g of %g m³ went missing", seed, lost, flood.Entered)
		}
	}
}

func TestSlowReachRunsUntilTheFloodHasPassedThrough(t *testing.T) {
	const outlet = 16*40 - 1
	depthAtOutlet := func(seconds, most float64) float64 {
		river := River{valley(1, 40, 30), usual, []int{15 * 40}, []Outlet{{outlet, 0.001}}, 60, seconds, most}
		return river.Flood(60).Depth(outlet)
	}
	cutShort, extended, settled := depthAtOutlet(100, 100), depthAtOutlet(100, 1e6), depthAtOutlet(40000, 0)
	if cutShort != 0 || extended < 0.96*settled || extended > 0.98*settled || depthAtOutlet(40000, 1e6) != settled {
		t.Errorf("%v m when cut short, %v m when extended, and %v m in the end", cutShort, extended, settled)
	}
}

// A wave that enters a flat plain at a steady speed has a known shape (Hunter and others, 2005).
func TestWettingFront(t *testing.T) {
	const n, speed, size, end = 0.03, 1.0, 25.0, 3600.0
	exact := func(x, now float64) float64 { return math.Pow(7.0/3*n*n*speed*speed*max(speed*now-x, 0), 3.0/7) }
	settings := usual
	settings.Manning = n
	s := NewSolver(Terrain{Columns: 200, Rows: 1, CellSize: size, Bed: make([]float64, 200)}, settings)
	for now := 0.0; now < end; {
		dt := min(s.StableStep(), end-now)
		s.Step(dt)
		now += dt
		s.SetDepth(0, exact(0, now))
	}
	var squares, front float64
	for i := range int(end / size) {
		x := float64(i) * size
		squares += math.Pow(s.Depth(i)-exact(x, end), 2)
		if s.Depth(i) > 0.01 {
			front = x
		}
	}
	rmse := math.Sqrt(squares / (end / size))
	t.Logf("inlet %.3f m, RMSE %.3f m, front at %.0f m", s.Depth(0), rmse, front)
	if math.Abs(s.Depth(0)-2.380) > 0.001 || rmse > 0.06 || front < 3500 || s.Depth(int(end/size)+1) > 0 {
		t.Error("want 2.380 m, about 0.05 m and about 3,550 m")
	}
}

// Dropping columns of water on a dry slope overdraws cells at once, and makes
// separate puddles that later join. Both solvers start each step from one state,
// because the scheme treats a flow of zero and one of 1e-17 differently.
func TestSolverAgreesWithThePlainScheme(t *testing.T) {
	for seed := range uint64(20) {
		// Rows that are longer than a word of flags, and a valley with room for walls.
		shape := [][2]int{{80, 6}, {24, 18}}[seed/10]
		terrain := valley(seed%10, shape[0], shape[1])
		fast, plain := NewSolver(terrain, usual), newPlainSolver(terrain, usual)
		random := rand.New(rand.NewPCG(seed%10, 1))
		for range 8 {
			if i := random.IntN(len(terrain.Bed)); terrain.Bed[i] < Wall {
				fast.SetDepth(i, 3*random.Float64())
			}
		}
		overdrafts := 0
		for range 200 {
			for i := range plain.depth {
				c := fast.cells[fast.locate(i)]
				plain.depth[i], plain.flow[0][i], plain.flow[1][i] = c.depth, c.east, c.south
			}
			dt := fast.StableStep()
			fast.Step(dt)
			plain.Step(dt)
			for _, n := range fast.notes {
				if n.depthBefore > usual.DryDepth { // so it is not newly wet
					overdrafts++
				}
			}
			for i, want := range plain.depth {
				if got := fast.cells[fast.locate(i)]; math.Abs(got.depth-want) > 1e-5 || got.depth < -1e-12 ||
					math.Abs(got.east-plain.flow[0][i])+math.Abs(got.south-plain.flow[1][i]) > 1e-4 {
					t.Fatalf("seed %d, cell %d: %+v, want depth %g, east %g, south %g", seed, i, got, want, plain.flow[0][i], plain.flow[1][i])
				}
			}
		}
		if overdrafts == 0 {
			t.Errorf("seed %d never overdrew a cell", seed)
		}
	}
}

func TestSkippingDryCellsChangesNoBit(t *testing.T) {
	terrain := valley(7, 90, 30)
	tracked, whole := NewSolver(terrain, usual), NewSolver(terrain, usual)
	for i := range terrain.Bed {
		whole.wake(whole.locate(i))
	}
	for range 1500 {
		dt := whole.StableStep()
		for _, s := range []*Solver{tracked, whole} {
			s.Step(dt)
			s.SetDepth(15*90, s.Depth(15*90)+0.1*dt)
		}
	}
	for i := range terrain.Bed {
		if tracked.Depth(i) != whole.Depth(i) {
			t.Fatalf("cell %d: %v, but %v when every cell is swept", i, tracked.Depth(i), whole.Depth(i))
		}
	}
}

func TestSpansHoldEachCellOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	active, want := make(activeCells, 1), []int{}
	for range 300 {
		at := random.IntN(100)
		active.add(0, at)
		want = append(want, at)
		slices.Sort(want)
		want = slices.Compact(want)
		var got []int
		for i, s := range active[0] {
			if i > 0 && active[0][i-1].to >= s.from {
				t.Fatalf("spans touch: %v", active[0])
			}
			for at := s.from; at < s.to; at++ {
				got = append(got, at)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("spans %v, want cells %v", active[0], want)
		}
	}
}

func TestFrictionTableIsCloseAndZeroWhenDry(t *testing.T) {
	const dry = 1e-5
	var table frictionTable
	table.fill(dry)
	for h := 1.0001 * dry; h < 10_000; h *= 1.0003 {
		if off := table.at(h).sevenThirds(h)/math.Pow(h, 7.0/3) - 1; math.Abs(off) > 1e-4 {
			t.Fatalf("%g^(7/3) is off by %g", h, off)
		}
	}
	for _, h := range []float64{-1e-9, 0, 1e-300, 0.9999 * dry} {
		if *table.at(h) != (piece{}) {
			t.Errorf("a face %g deep is open", h)
		}
	}
}

// BenchmarkStep has a lake over a quarter of the grid. For the kernel's speed,
// build it with GOOS=wasip1 GOARCH=wasm.
func BenchmarkStep(b *testing.B) {
	terrain := valley(1, 128, 86)
	fast, plain := NewSolver(terrain, usual), newPlainSolver(terrain, usual)
	for i, bed := range terrain.Bed {
		plain.depth[i] = max(283-0.01*float64(i%128)-bed, 0)
		fast.SetDepth(i, plain.depth[i])
	}
	for name, step := range map[string]func(float64){"tuned": fast.Step, "plain": plain.Step} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step(1.5)
			}
		})
	}
}
