package hydro_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// barrage returns two deep basins with a wall between them. The west is fed with the flood's size,
// and the east is held at a level. Links through the wall are at a level of 0.
func barrage(cellSize, tailwater float64) (river hydro.River, link func(row int) hydro.Link) {
	const columns, rows, wall = 13, 9, 6
	river = hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: rows, CellSize: cellSize}, Settings: usual, Steady: true}
	inflow := hydro.Inflow{Flow: hydro.Series{{}, {Seconds: 100 * cellSize, PerSize: 1}}}
	for cell := range columns * rows {
		river.Terrain.Bed = append(river.Terrain.Bed, -3)
		switch cell % columns {
		case 0:
			inflow.Cells = append(inflow.Cells, cell)
		case wall:
			river.Terrain.Bed[cell] = 20
		case columns - 1:
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
	river.Inflows, river.Sea.Level = []hydro.Inflow{inflow}, hydro.Series{{Base: tailwater}}
	return river, func(row int) hydro.Link { return hydro.Link{From: row*columns + wall - 1, To: row*columns + wall + 1} }
}

// headwater returns the level at which a flow gets through.
func headwater(t *testing.T, river hydro.River, flow float64) float64 {
	t.Helper()
	river.Seconds = 2000*river.Terrain.CellSize + 30*54*river.Terrain.CellSize*river.Terrain.CellSize*5/flow
	flood := river.Flood(flow)
	if !flood.Settled() || math.Abs(flood.Lost()) > 1e-4 {
		t.Fatalf("%+v", flood.Balance)
	}
	return flood.Depth(4*river.Terrain.Columns+3) - 3
}

func TestBreachPassesAWeirsFlow(t *testing.T) {
	for _, cellSize := range []float64{2, 10, 50} {
		for _, tail := range []float64{-1, 1.7} {
			t.Run(fmt.Sprint(cellSize, tail), func(t *testing.T) {
				t.Parallel()
				const head = 2.0
				river, link := barrage(cellSize, tail)
				width := 2.5 * cellSize
				river.Breaches = []hydro.Breach{{Links: []hydro.Link{link(4), link(3), link(5)}, Width: width, Crest: 1, Seconds: 60, Strength: 0.5}}
				weir := func(head float64) float64 {
					if tail > head*2/3 {
						return width * tail * math.Sqrt(2*9.81*(head-tail))
					}
					return width * 1.705 * math.Pow(head, 1.5)
				}
				ratio := weir(head) / weir(headwater(t, river, weir(head)))
				if t.Logf("%.3f of a weir's flow", ratio); !(math.Abs(ratio-1) < 0.1) {
					t.Fail()
				}
			})
		}
	}
}

func TestLeveeHoldsBelowItsStrength(t *testing.T) {
	river, link := barrage(10, -1)
	river.Seconds, river.Breaches = 2000, []hydro.Breach{{Links: []hydro.Link{link(4)}, Width: 10, Crest: 20, Seconds: 60, Strength: hydro.Wall}}
	held := river.Flood(20).Breaches[0]
	river.Breaches[0].Strength = held.Load - 0.5
	if failed := river.Flood(20).Breaches[0]; held.Failed || held.Volume != 0 || !failed.Failed || failed.Volume <= 0 {
		t.Errorf("a strong levee: %+v; a weak one: %+v", held, failed)
	}
}

func TestCulvertPassesTheStandardFormulasFlow(t *testing.T) {
	tier.Long(t)
	pipe := hydro.Culvert{Height: 1.2, Barrels: 1, Length: 20, Manning: 0.013}
	box, long := pipe, pipe
	box.Width, box.Barrels, box.ToInvert, pipe.ToInvert, long.Length, long.Manning = 2, 2, -0.5, -0.5, 100, 0.024
	const pipeArea = math.Pi * 0.36
	for name, c := range map[string]struct {
		culvert hydro.Culvert
		tail    float64
		flow    func(head float64) float64
	}{
		// An orifice and a weir, which are simpler than the formulas that the culvert uses.
		"a pipe under water": {pipe, -2, func(head float64) float64 { return 0.62 * pipeArea * math.Sqrt(2*9.81*(head-0.6)) }},
		"an open box":        {box, -2, func(head float64) float64 { return 4 * 1.55 * math.Pow(head/3, 1.5) }},
		"a full pipe": {long, 2, func(head float64) float64 {
			return pipeArea * math.Sqrt(2*9.81*(head-2)/(1.5+19.63*0.024*0.024*100/math.Pow(0.3, 4.0/3)))
		}},
	} {
		for _, cellSize := range []float64{2, 8} {
			t.Run(fmt.Sprint(name, cellSize), func(t *testing.T) {
				t.Parallel()
				river, link := barrage(cellSize, c.tail)
				river.Culverts = []hydro.Culvert{c.culvert}
				river.Culverts[0].Links = []hydro.Link{link(4)}
				head := headwater(t, river, c.flow(3))
				if c.culvert.Width > 0 {
					head *= 3
				}
				ratio := c.flow(3) / c.flow(head)
				if t.Logf("%.3f of the formula's flow", ratio); !(math.Abs(ratio-1) < 0.1) {
					t.Fail()
				}
			})
		}
	}
}

func TestFlapLetsNoWaterBack(t *testing.T) {
	for _, flap := range []bool{false, true} {
		river, link := barrage(10, 2)
		river.Seconds, river.Culverts = 500, []hydro.Culvert{{Links: []hydro.Link{link(4)}, Height: 1, Barrels: 1, Length: 20, Manning: 0.013, Flap: flap}}
		if volume := river.Flood(0).Culverts[0].Volume; (volume == 0) != flap || volume > 0 {
			t.Errorf("flap %v: %v m³ went through", flap, volume)
		}
	}
}

func TestWatchSeesTheSpeedAndTheRise(t *testing.T) {
	const columns, slope, flow = 40, 0.001, 20.0
	river := hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: 1, CellSize: 10}, Settings: usual, Seconds: 6000}
	for column := range columns {
		river.Terrain.Bed = append(river.Terrain.Bed, -slope*10*float64(column))
	}
	river.Inflows = []hydro.Inflow{{Cells: []int{0}, Flow: hydro.Series{{Base: flow / 2}, {Seconds: 2000, Base: flow}, {Seconds: 4000, Base: flow}, {Seconds: 5000}}}}
	river.Outlets, river.Watch = []hydro.Outlet{{Cell: columns - 1, Slope: slope}}, hydro.Watch{Seconds: 100, Cells: []int{35}}
	flood, normal := river.Flood(0), math.Pow(flow/10*usual.Manning/math.Sqrt(slope), 0.6)
	if speed := flood.Speed(35); math.Abs(speed*normal/(flow/10)-1) > 0.15 {
		t.Errorf("the greatest speed is %v, and Manning's %v", speed, flow/10/normal)
	}
	if h := flood.History; len(h) < 60 || h[0][1] != 0 || math.Abs(h[39][1]-normal) > 0.02 || h[59][1] > normal/2 {
		t.Errorf("a normal depth of %v has the history %v", normal, h)
	}
}

func TestAFloodRunsOnWhileAPolderFillsWithATrickleOfALargeRiver(t *testing.T) {
	t.Parallel()
	const columns, rows, bank, flow = 10, 12, 3, 8000
	river := hydro.River{
		Terrain:  hydro.Terrain{Columns: columns, Rows: rows, CellSize: 100, Bed: make([]float64, columns*rows)},
		Settings: hydro.Settings{Manning: 0.03, Alpha: 0.7, DryDepth: 0.001}, Steady: true, Seconds: 3 * 3600, MostSeconds: 96 * 3600,
		Inflows:  []hydro.Inflow{{Flow: hydro.Series{{}, {Seconds: 3600, PerSize: 1}}}},
		Breaches: []hydro.Breach{{Links: []hydro.Link{{From: (bank-1)*columns + 5, To: (bank+1)*columns + 5}}, Width: 2, Crest: 20, Seconds: 60, Strength: 1}},
	}
	for row := range bank {
		river.Inflows[0].Cells = append(river.Inflows[0].Cells, row*columns)
		river.Outlets = append(river.Outlets, hydro.Outlet{Cell: row*columns + columns - 1, Slope: 0.001})
	}
	for column := range columns {
		river.Terrain.Bed[bank*columns+column] = 20
	}
	flood := river.Flood(flow)
	if outside, inside := flood.Depth(river.Breaches[0].Links[0].From), flood.Depth(columns*rows-1); flood.Breaches[0].Peak > flow/100 || math.Abs(outside-inside) > 0.02 || !flood.Settled() {
		t.Errorf("the polder is %v m deep beside a river of %v m, after %+v and %+v", inside, outside, flood.Balance, flood.Breaches[0])
	}
}
