//go:build knownbugs

package hydro_test

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// No opening can pass more than the critical flow of the head before it, which is 1.705·width·head^1.5.
func TestKnownBug_gap_without_a_sill_passes_too_much(t *testing.T) {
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
