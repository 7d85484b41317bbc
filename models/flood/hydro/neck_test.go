package hydro_test

import (
	"math"
	"testing"
)

// slantingDepths floods a straight channel with sheer sides, on cells of 5 m, with Manning's flow for a depth of 1 m.
// It returns the depth in its middle, in each column.
func slantingDepths(width, degrees, slope float64, parts int) (depths []float64) {
	const columns, side, manning = 48, 5, 0.035
	sin, cos := math.Sincos(degrees * math.Pi / 180)
	middle := func(x float64) float64 { return 15 + (width/2+x*sin)/cos }
	river := fedFromTheWest(columns, int((middle(columns*side)+width)/side)+3, side, width*math.Sqrt(slope)/manning, slope, func(x, y float64) float64 {
		if math.Abs(y-middle(x))*cos > width/2 {
			return 8
		}
		return -1 - slope*(x*cos+(y-middle(0))*sin)
	})
	river.Settings.Manning = manning
	_, depth := floodOn(river, parts, 0)
	for column := range columns {
		depths = append(depths, depth(int(middle((float64(column)+0.5)*side)/side)*columns+column))
	}
	return depths
}

// Friction alone makes a staircase deeper than a straight channel, by more the more it slants.
func TestANarrowSlantingChannelHasNoGaps(t *testing.T) {
	for degrees, most := range map[float64]float64{10: 1.2, 20: 1.25, 30: 1.32} {
		for _, width := range []float64{10, 12} {
			for parts := 1; parts <= 3; parts++ {
				depth := 0.0
				for _, each := range slantingDepths(width, degrees, 0.01, parts)[12:30] {
					depth += each / 18
				}
				if depth < 1 || depth > most {
					t.Errorf("a channel of %v m at %v°, in cells of %d, is %.2f times Manning's depth", width, degrees, parts, depth)
				}
			}
		}
	}
}

func TestOnlyAChannelThatMovesAsideHasANeck(t *testing.T) {
	// The face is east of the star.
	for want, drawings := range map[float64][][]string{
		1.0 / 2: {{"######", "...###", "..*...", "###...", "######"}, {"######", "###...", "..*...", "...###", "######"}},
		2.0 / 3: {{"######", "...###", "..*...", "......", "###...", "######"}},
		0: {
			{"######", "...#..", "..*...", "...#..", "######"},                     // a bridge
			{"######", "...#..", "..*...", "######"},                               // one against a bank
			{"...#..", "...#..", "...#..", "..*...", "..#...", "..#...", "..#..."}, // a gap between two ponds
		},
	} {
		for _, drawing := range drawings {
			rows, columns := len(drawing), len(drawing[0])
			terrain, turned := flat(columns, rows, 5).Terrain, flat(rows, columns, 5).Terrain
			var star, turnedStar int
			for row, line := range drawing {
				for column, mark := range line {
					switch cell, turnedCell := row*columns+column, column*rows+row; mark {
					case '#':
						terrain.Bed[cell], turned.Bed[turnedCell] = 3, 3
					case '*':
						star, turnedStar = cell, turnedCell
					}
				}
			}
			if east, south := terrain.Neck(star, 0), turned.Neck(turnedStar, 1); east != want || south != want {
				t.Errorf("%q has a neck of %.2f, and of %.2f when it is turned; want %.2f", drawing, east, south, want)
			}
		}
	}
}
