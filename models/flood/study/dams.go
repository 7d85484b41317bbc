package study

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A river's bed has pools, and a larger river has deeper ones: up to deepestPool times the square
// root of its 2-year flow, in metres, and never less than shallowestDam. At Muncie that is 3.1 m. Its
// real pools reach 2.0 m, and those that resampling to 160 ft leaves reach 4.2 m or more.
const deepestPool, shallowestDam = 0.25, 2.5

// dams refuses a river that cannot get out without rising far above its bed. Its floods
// would settle and balance, and be wrong. A scenario may build a dam, so only the baseline is checked.
func (l *loader) dams() error {
	river, gauge := l.withCulvertsOpen(l.baseline.Site.River), &l.Ladder.Gauge
	highest, seaLevel := shallowestDam, math.Inf(-1)
	if l.file.leads(River) {
		highest = max(deepestPool*math.Sqrt(max(gauge.Unit*gauge.Fitted().Flow(2), 0)), shallowestDam)
	}
	if len(river.Sea.Cells) > 0 {
		seaLevel, river.Outlets = highestOf(l.levelsAsWritten(&river.Sea)), waysOut(river)
	}
	for _, inflow := range river.Inflows {
		ponds, found := river.Ponds(inflow.Cells)
		if !found {
			return errors.New("missing cells cut the inflow at " + l.Place(inflow.Cells[0]) + " off from every outflow and the sea; fill them in")
		}
		for _, pond := range ponds {
			if river.Terrain.Bed[pond.Sill] < seaLevel {
				continue // the sea's bed is all holes
			}
			if err := l.checkPond(river, pond, inflow.Cells[0], highest); err != nil {
				return err
			}
		}
	}
	return nil
}

// waysOut returns a river's outlets, and then the cells of its sea.
func waysOut(river *hydro.River) []hydro.Outlet {
	outlets := slices.Clone(river.Outlets)
	for _, cell := range river.Sea.Cells {
		outlets = append(outlets, hydro.Outlet{Cell: cell})
	}
	return outlets
}

func (l *loader) checkPond(river *hydro.River, pond hydro.Pond, inlet int, highest float64) error {
	bed := river.Terrain.Bed
	below := func(cell int) float64 { return bed[pond.Sill] - bed[cell] }
	height := func(metres float64) string { return fmt.Sprintf("%.1f %s", metres/l.elevation.SI, l.elevation.Name) }
	if below(pond.Deepest) <= l.elevation.toSI(l.file.Hydraulics.HighestDam) {
		return nil
	}
	const remedy = "If the river really is dammed there, set hydraulics.highest_dam above %s"
	atOutlet := slices.ContainsFunc(river.Outlets, func(o hydro.Outlet) bool { return o.Cell == pond.Sill })
	deep := below(pond.Deepest) > highest
	downstream := slices.IndexFunc(pond.Border, func(cell int) bool { return l.apart(cell, river.Outlets[0].Cell) < l.apart(cell, inlet)/2 })
	if downstream >= 0 && (atOutlet || deep) && below(pond.Border[downstream]) > highest/4 {
		end := pond.Border[downstream]
		return fmt.Errorf("the outflow misses the river: water would stand %s deep against the closed edge at %s before it spilled at %s; "+
			"move the [[outflow]] onto the channel. "+remedy, height(below(end)), l.Place(end), l.Place(pond.Sill), height(below(pond.Deepest)))
	}
	if deep && pond.Drop > highest/2 {
		return fmt.Errorf("the terrain dams the river at %s: water would stand %s deep behind it, at %s. A bridge does that, and so does "+
			"resampling, which loses the channel; cut the channel through, give it a [[culvert]], or use finer cells. "+remedy,
			l.Place(pond.Sill), height(below(pond.Deepest)), l.Place(pond.Deepest), height(below(pond.Deepest)))
	}
	return nil
}

// apart returns the distance between two cells, in cells.
func (s *Study) apart(a, b int) float64 {
	columns := s.Frame.Columns
	across, down := a%columns-b%columns, a/columns-b/columns
	return math.Sqrt(float64(across*across + down*down))
}

// Place returns the coordinates of a cell's centre, for a message.
func (s *Study) Place(cell int) string {
	x, y := s.Frame.Centre(cell%s.Frame.Columns, cell/s.Frame.Columns)
	return fmt.Sprintf("(%.0f, %.0f)", x, y)
}
