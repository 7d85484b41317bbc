package walls

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

func flat(columns, rows int, size float64) hydro.Terrain {
	return hydro.Terrain{Columns: columns, Rows: rows, CellSize: size, Bed: make([]float64, columns*rows)}
}

func lay(t hydro.Terrain, levee Levee, lines ...[]Point) *Layout {
	var pieces []Piece
	for _, line := range lines {
		pieces = append(pieces, Line(line, &levee)...)
	}
	return Lay(t, t.Bed, pieces, nil)
}

// leaks reports whether water at a level gets from the north-west corner to a point.
func leaks(l *Layout, to Point, level float64) bool {
	spot := l.Spot(to)
	return spot.Floor < level && l.Terrain.Below(level, []int{0})[spot.Cell]
}

// Rough ground is full of narrow channels, which move the anchors. Some corners lie on centres, sides and corners of cells.
func TestARingIsTightOnAnyGroundAndHoldsWhatIsInIt(t *testing.T) {
	tier.Long(t)
	draw := rand.New(rand.NewPCG(1, 2))
	for trial := range 400 {
		terrain, middle, radius := flat(16, 16, 10), Point{7 + 2*draw.Float64(), 7 + 2*draw.Float64()}, 0.3+4*draw.Float64()
		for cell := range terrain.Bed {
			terrain.Bed[cell] = float64(trial%2) * 2 * draw.Float64()
		}
		var ring []Point
		for corner, turn := 0.0, draw.Float64(); corner < 7; corner++ {
			sin, cos := math.Sincos(turn + corner*2*math.Pi/7)
			at := middle.plus(Point{cos, sin}.times(radius))
			if trial%3 == 0 && radius > 2 {
				at = Point{math.Round(2*at.X) / 2, math.Round(2*at.Y) / 2}
			}
			ring = append(ring, at)
		}
		whole := lay(terrain, Levee{Height: 5}, append(ring, ring[0]))
		_, half := whole.Halve(hydro.River{Terrain: whole.Terrain})
		for _, corner := range ring {
			inside, outside := middle.towards(corner, 0.95), middle.towards(corner, 1.05)
			if leaks(whole, inside, 4) || leaks(half, inside.Doubled(), 4) || !leaks(whole, inside, 6) {
				t.Fatalf("trial %d: %v is not held by %v", trial, inside, ring)
			}
			if !leaks(whole, outside, 4) || !leaks(half, outside.Doubled(), 4) {
				t.Fatalf("trial %d: %v is held by %v", trial, outside, ring)
			}
		}
	}
}

func TestAGapOfAnyWidthIsOpenOnHalvedCellsAndASlipOfTheHandIsNot(t *testing.T) {
	draw := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		x, y := 2+3*draw.Float64(), 2+3*draw.Float64()
		for metres, open := range map[float64]bool{0: false, 0.5: false, 2: true, 10: true, 40: true} {
			whole := lay(flat(8, 8, 30), Levee{Height: 5}, []Point{{0.5, y}, {x, y}}, []Point{{x + metres/30, y}, {7.6, y}})
			_, half := whole.Halve(hydro.River{Terrain: whole.Terrain})
			if leaks(half, Point{15, 15}, 4) != open || !open && leaks(whole, Point{7, 7}, 4) {
				t.Fatalf("a gap of %v m at (%v, %v) should be open: %v", metres, x, y, open)
			}
		}
	}
}

func TestALineRaisesABankOfSingleCellsAllAlong(t *testing.T) {
	draw := rand.New(rand.NewPCG(5, 6))
	for range 100 {
		terrain, from, to := flat(20, 20, 10), Point{0.5, 3 + 14*draw.Float64()}, Point{19.5, 3 + 14*draw.Float64()}
		for column := range 20 {
			terrain.Bed[int(from.towards(to, float64(column)/19).Y)*20+column] = 2
		}
		whole := lay(terrain, Levee{Height: 1, Raised: true}, []Point{from, to})
		_, half := whole.Halve(hydro.River{Terrain: whole.Terrain})
		if leaks(whole, Point{10, 19.5}, 2.99) || leaks(half, Point{20, 39}, 2.99) || !leaks(whole, Point{10, 19.5}, 3.01) {
			t.Errorf("the bank from %v to %v does not rise from 2 m to 3 m", from, to)
		}
	}
}

func TestAWallPassesAWeirsFlowAtAnyAngle(t *testing.T) {
	tier.Long(t)
	const rows, columns, height = 12, 36, 4
	for _, angle := range []float64{0, 0.2, -0.4, math.Pi / 4} {
		for _, size := range []float64{2, 25} {
			for _, tailwater := range []float64{-4, 0.7} {
				sin, cos := math.Sincos(angle)
				wall := lay(flat(columns, rows, size), Levee{Height: height}, []Point{{18.3 - rows/2*sin/cos, 0}, {18.3 + rows/2*sin/cos, rows}})
				river := hydro.River{Terrain: wall.Terrain, Settings: hydro.Settings{Manning: 0.03, Alpha: 0.7, DryDepth: 0.001}, Steady: true, Seconds: 25 * columns * size}
				inflow := hydro.Inflow{Flow: hydro.Series{{}, {Seconds: river.Seconds / 20, Base: size * rows / cos}}} // 1 m³/s for each metre of it
				for row := range rows {
					inflow.Cells = append(inflow.Cells, row*columns)
					slope := math.Pow(river.Settings.Manning/cos/math.Pow(max(height+tailwater, 0.5), 5.0/3), 2)
					river.Outlets = append(river.Outlets, hydro.Outlet{Cell: (row+1)*columns - 1, Slope: slope})
				}
				river.Inflows, river.MostSeconds = []hydro.Inflow{inflow}, 10*river.Seconds
				for _, parts := range []int{1, 3} {
					layout := subgrid.New(&river, parts)
					flood := new(layout.Site(sim.Site{River: river}).River).Flood(0)
					head, tail := layout.Depth(rows/2*columns+4, flood.Depth, 0)-height, layout.Depth(rows/2*columns+columns-5, flood.Depth, 0)-height
					over := max(tail, 2*head/3)
					share := 1 / (over * math.Sqrt(2*9.81*(head-over)))
					if !(math.Abs(share-1) < 0.1) {
						t.Errorf("at %.2f, on %d cells of %v m, with a tailwater of %v m: %.2f times a weir's flow", angle, parts, size, tailwater, share)
					}
				}
			}
		}
	}
}

func TestMarksGiveTheSamePiecesInAnyOrder(t *testing.T) {
	draw, levee := rand.New(rand.NewPCG(7, 8)), new(Levee)
	var marks []Mark
	for range 200 {
		marks = append(marks, Mark{Point{8 * draw.Float64(), 8 * draw.Float64()}, levee})
	}
	want, _ := Join(marks)
	slices.Reverse(marks)
	if got, _ := Join(marks); len(want) < 100 || !slices.Equal(got, want) {
		t.Errorf("%d pieces, and %d from the same marks backwards", len(want), len(got))
	}
}

// The points lie on a lattice of quarter cells, so lines run along sides and through centres and corners, and over missing cells.
func FuzzLay(f *testing.F) {
	f.Add([]byte{0, 0, 23, 23, 2, 23, 2, 2, 10, 10}, uint64(0x1040), true)
	f.Add([]byte{4, 4, 4, 20, 4, 4, 5, 5}, uint64(0xf0f0), false)
	f.Fuzz(func(t *testing.T, corners []byte, ground uint64, listed bool) {
		terrain, levee := flat(6, 6, 10), &Levee{Height: 1, Raised: true}
		for cell := range terrain.Bed {
			terrain.Bed[cell] = [...]float64{0, 0.5, 2, hydro.Wall}[ground>>cell&3]
		}
		points, marks := []Point{{3, 3}}, []Mark(nil)
		for i := 1; i < min(len(corners), 40); i += 2 {
			at := Point{float64(corners[i-1]%24) / 4, float64(corners[i]%24) / 4}
			points, marks = append(points, at), append(marks, Mark{at, levee})
		}
		pieces := Line(points, levee)
		if listed {
			pieces, _ = Join(marks)
		}
		whole := Lay(terrain, terrain.Bed, pieces, []int{0, 5, 17})
		_, half := whole.Halve(hydro.River{Terrain: whole.Terrain})
		for _, weir := range slices.Concat(whole.Terrain.Weirs, half.Terrain.Weirs) {
			if !(weir.Crest > 0 && weir.Crest <= 3 && weir.Slant > 0.99 && weir.Slant <= 64) {
				t.Errorf("a weir is %+v", weir)
			}
		}
		for _, at := range points {
			if terrain.Bed[whole.CellAt(at)] >= hydro.Wall {
				continue
			}
			for _, spot := range []hydro.Spot{whole.Spot(at), half.Spot(at.Doubled())} {
				if !(spot.Floor >= spot.Bed && spot.Floor <= 3) {
					t.Errorf("%v has the spot %+v", at, spot)
				}
			}
		}
	})
}

func TestAWallThatNarrowsAChannelByATenthTakesHalfOfItOnHalvedCells(t *testing.T) {
	terrain := flat(6, 5, 30)
	for column := range 6 {
		terrain.Bed[2*6+column] = -2
	}
	for inside, narrowed := range map[float64]bool{0.03: false, 0.15: true} {
		whole := lay(terrain, Levee{Height: 5}, []Point{{1.1, 0.2}, {1.1, 2 + inside}, {4.9, 2 + inside}, {4.9, 0.2}})
		_, half := whole.Halve(hydro.River{Terrain: whole.Terrain})
		if whole.Terrain.Sill(12, 13) > -2 || (half.Terrain.Sill(4*12+1, 4*12+2) > -2) != narrowed || half.Terrain.Sill(5*12+1, 5*12+2) > -2 {
			t.Errorf("a wall %v of a cell into the channel has the weirs %v", inside, half.Terrain.Weirs)
		}
	}
}
