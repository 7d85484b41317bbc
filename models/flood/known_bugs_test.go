//go:build knownbugs

package flood

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// The wall's last point is just past the middle of the channel's cells.
func TestKnownBug_bank_wall_fills_the_channel(t *testing.T) {
	s, err := study.Load(madeUp(30, 8, 30, narrowRiver, "opposite,150,45,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 120 }
scenario = [{ name = "wall", levee = [{ line = [[195, 239], [195, 119], [705, 104]], crest = 15 }] }]`).Write(t), nil)
	if err != nil {
		t.Log(err)
	} else if depth := s.Scenarios[1].Site.Solve(30).Depths()[1]; depth > 0 {
		t.Errorf("a flow that the channel holds puts %.2f m of water on the other bank", depth)
	}
}

func TestKnownBug_open_wall_spares_houses(t *testing.T) {
	belowSlope := func(x, y float64) float64 {
		if y > 30 && y < 90 {
			return 8 - 0.001*x
		}
		return 10 + 0.08*max(y-150, 0) - 0.001*x
	}
	s := load(t, madeUp(20, 7, 30, belowSlope, "a,285,140,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 30, to = 90 }
scenario = [{ name = "wall", levee = [{ line = [[250, 125], [350, 125]], crest = 12.5 }] }]`), nil)
	if before, after := s.Scenarios[0].Site.Solve(350).Depths()[1], s.Scenarios[1].Site.Solve(350).Depths()[1]; after < before/2 {
		t.Errorf("a wall that water goes round takes the depth from %.2f m to %.2f m", before, after)
	}
}

// The sections end in cells that touch at a corner, and the house is in the tip of a third that the wall cuts off between them.
func TestKnownBug_levee_sections_misplace_buildings(t *testing.T) {
	var rows []string
	for x := 5; x < 200; x += 10 {
		rows = append(rows, fmt.Sprintf("%d,145,0", x), fmt.Sprintf("%d,162,1", min(x+210, 399)))
	}
	s := load(t, inSections("behind,202,158,RES,0,1,0\n", 2, rows), nil)
	if depth := s.Scenarios[1].Site.Solve(20).Depths()[1]; depth > 0 {
		t.Errorf("the house behind the wall has %v m of water", depth)
	}
}
