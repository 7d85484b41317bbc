package hydro_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// No opening can pass more than the critical flow of the head before it, which is 1.705·width·head^1.5.
func TestAGapWithoutASillPassesNoMoreThanItsCriticalFlow(t *testing.T) {
	const columns, rows, side, dike, head = 41, 21, 10.0, 10, 2.0
	river := flat(columns, rows, side)
	for row := range rows {
		river.Terrain.Bed[row*columns+dike] = 3
		river.Sea.Cells = append(river.Sea.Cells, row*columns)
		river.Outlets = append(river.Outlets, hydro.Outlet{Cell: (row+1)*columns - 1, Slope: 0.01})
	}
	river.Terrain.Bed[rows/2*columns+dike], river.Sea.Level = 0, hydro.Series{{}, {Seconds: 600, Base: head}}
	exited := func(seconds float64) float64 {
		river.Seconds = seconds
		return river.Flood(0).Exited
	}
	if flow, critical := (exited(4000)-exited(3000))/1000, 1.705*side*math.Pow(head, 1.5); flow > 1.15*critical {
		t.Errorf("the gap passes %.2f times its critical flow", flow/critical)
	}
}

// The land falls away behind the dike, so that nothing drowns the gap. Its width is that between the dike's two ends.
func TestGapsOfManyShapesPassTheirCriticalFlowOnCellsOfAnySize(t *testing.T) {
	tier.Numerical(t)
	const columns, rows, side, head = 41, 21, 10.0, 2.0
	for _, c := range []struct {
		slant, thickness, cells int
		sill, width             float64
	}{{0, 1, 1, 0, 1}, {0, 1, 1, 0.3, 1}, {0, 3, 1, 0, 1}, {0, 1, 4, 0, 4}, {0, 2, 2, 0.1, 2}, {1, 1, 1, 0, math.Sqrt2}, {-1, 1, 2, 0, 2 * math.Sqrt2}, {1, 2, 1, 0, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			river := flat(columns, rows, side)
			for cell := range river.Terrain.Bed {
				row, column := cell/columns, cell%columns
				switch behind := column - 14 - c.slant*(row-rows/2); {
				case behind >= c.thickness:
					river.Terrain.Bed[cell] = -0.08 * float64(behind-c.thickness)
				case behind >= 0 && (row < rows/2 || row >= rows/2+c.cells):
					river.Terrain.Bed[cell] = 3
				case behind >= 0:
					river.Terrain.Bed[cell] = c.sill
				}
				if column == 0 {
					river.Sea.Cells, river.Outlets = append(river.Sea.Cells, cell), append(river.Outlets, hydro.Outlet{Cell: cell + columns - 1, Slope: 0.01})
				}
			}
			river.Sea.Level = hydro.Series{{}, {Seconds: 400, Base: head}}
			for name, parts := range map[string]int{"its own cells": 1, "halved cells": 0, "cells of 2": 2, "cells of 5": 5} {
				exited := func(seconds float64) float64 {
					r := river
					if r.Seconds = seconds; parts == 0 {
						r = r.Split()
					}
					flood, _ := floodOn(r, max(parts, 1), 0)
					return flood.Exited
				}
				share := (exited(1500) - exited(1200)) / 300 / (1.705 * c.width * side * math.Pow(head-c.sill, 1.5))
				if share < 0.9 || share > 1.05 {
					t.Errorf("on %s it passes %.2f times its critical flow", name, share)
				}
			}
		})
	}
}

func TestARiverBetweenTwoLeveesIsNoOpening(t *testing.T) {
	for slant := range 3 {
		terrain := flat(60, 20, 10).Terrain
		for cell := range terrain.Bed {
			if away := cell%60 - 10 - slant*(cell/60); away/(slant+1) == 0 && away >= 0 || away/(slant+1) == 4 {
				terrain.Bed[cell] = 3
			}
		}
		if openings := terrain.Openings(); len(openings) > 0 {
			t.Errorf("at a slant of %d it has the openings %v", slant, openings)
		}
	}
}

// fedFromTheWest returns a steady river that drains to the east. Its flow enters where the west edge is below 1 m.
func fedFromTheWest(columns, rows int, side, flow, slope float64, bed func(x, y float64) float64) hydro.River {
	river, inflow := flat(columns, rows, side), hydro.Inflow{Flow: hydro.Series{{}, {Seconds: 25 * side, Base: flow}}}
	for cell := range river.Terrain.Bed {
		river.Terrain.Bed[cell] = bed((float64(cell%columns)+0.5)*side, (float64(cell/columns)+0.5)*side)
		if cell%columns == 0 && river.Terrain.Bed[cell] < 1 {
			inflow.Cells = append(inflow.Cells, cell)
		} else if cell%columns == columns-1 {
			river.Outlets = append(river.Outlets, hydro.Outlet{Cell: cell, Slope: slope})
		}
	}
	river.Inflows, river.Seconds, river.Steady = []hydro.Inflow{inflow}, 500*side, true
	return river
}

// streetDepths floods a straight street of 10 m that runs downhill between raised blocks, past level side streets.
// Its flow is Manning's for one depth. It returns the deepest water as a share of that, at each of three slopes.
func streetDepths(block, sideStreet float64) (shares []float64) {
	const columns, width, depth, manning = 60, 10, 0.5, 0.02
	for _, slope := range []float64{0.005, 0.01, 0.03} {
		flow := width * math.Pow(depth, 5.0/3) * math.Sqrt(slope) / manning
		river := fedFromTheWest(columns, 10, 5, flow, slope, func(x, y float64) float64 {
			if math.Abs(y-25) > width/2 && (math.Mod(x, block+sideStreet) < block || x > 280) {
				return 6 - slope*x
			}
			return -slope * x
		})
		river.Settings.Manning = manning
		flood, most := river.Flood(0), 0.0
		for column := 10; column < 55; column++ {
			most = max(most, flood.Depth(4*columns+column))
		}
		shares = append(shares, most/depth)
	}
	return shares
}

func TestASlopingStreetIsNoGap(t *testing.T) {
	for _, c := range []struct{ block, sideStreet float64 }{{40, 10}, {20, 10}, {40, 20}, {40, 30}} {
		if shares := streetDepths(c.block, c.sideStreet); slices.Max(shares) > 1.2 {
			t.Errorf("with %+v, its water is %.2f times as deep as it should be", c, shares)
		}
	}
}
