package works

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// WaysOut returns a river's outlets, and then the cells of its sea.
func WaysOut(river *hydro.River) []hydro.Outlet {
	outlets := slices.Clone(river.Outlets)
	for _, cell := range river.Sea.Cells {
		outlets = append(outlets, hydro.Outlet{Cell: cell})
	}
	return outlets
}

// InflowCells returns the cells that share an inflow: those of a stretch of the edge, or the one under a place.
func (g *Ground) InflowCells(s Stretch, place []float64, bed []float64) ([]int, error) {
	switch {
	case place == nil:
		cells, err := g.RiverCells(s, bed)
		if err == nil {
			cells, err = g.betweenNewBanks(cells, bed)
		}
		if err == nil && s.From == nil {
			err = g.checkOneChannel(s.Edge, cells, bed)
		}
		return cells, err
	case len(place) != 2 || s != Stretch{}:
		return nil, errors.New("give either an edge, or point = [x, y]")
	}
	at := Point{place[0], place[1]}
	if cell, inside := g.CellAt(at); inside && bed[cell] < hydro.Wall {
		if cell, inside = g.cellOnOwnSide(at, cell); !inside {
			return nil, errors.New("the point lies behind a levee, on land that is too narrow to have a cell; use finer cells")
		}
		return []int{cell}, nil
	}
	return nil, fmt.Errorf("the point has no terrain under it; the terrain covers %s", g.Frame.Extent())
}

// betweenNewBanks leaves out the cells that a scenario has raised or walled off at the ends of an inflow's stretch, since each gets an equal share
// of the flow. It refuses a stretch that they part: the terrain cannot say which side is the river.
func (g *Ground) betweenNewBanks(cells []int, bed []float64) ([]int, error) {
	before, lowest := g.Baseline.Bed, LowestOf(bed, cells)
	isBank := func(cell int) bool { return bed[cell]-before[cell] > max(bed[lowest]-before[lowest], 0)+lowestLevee }
	for isBank(cells[0]) {
		cells = cells[1:]
	}
	for isBank(cells[len(cells)-1]) {
		cells = cells[:len(cells)-1]
	}
	walled := func(a, b int) bool { return g.wallBetween(a, b) > max(bed[a], bed[b])+lowestLevee }
	if len(cells) > 1 && cells[0] != lowest && walled(cells[0], cells[1]) {
		cells = cells[1:]
	}
	if last := len(cells) - 1; last > 0 && cells[last] != lowest && walled(cells[last-1], cells[last]) {
		cells = cells[:last]
	}
	for i, cell := range cells[1:] {
		if isBank(cell) || walled(cells[i], cell) {
			return nil, fmt.Errorf("the scenario raises %s, so part of the flow would enter behind that bank; keep from and to on the river's side of it", g.Frame.Place(cell))
		}
	}
	return cells, nil
}

// checkOneChannel refuses a whole edge that is more than a river, since each of its cells gets an equal share of the flow.
func (g *Ground) checkOneChannel(edge string, cells []int, bed []float64) error {
	const lowestBank, highestPlain = 1, 3 // metres
	lowest := slices.Index(cells, LowestOf(bed, cells))
	for _, step := range []int{-1, 1} {
		bank := bed[cells[lowest]]
		for i := lowest; i >= 0 && i < len(cells); i += step {
			bank = max(bank, bed[cells[i]])
			if bank > bed[cells[i]]+lowestBank || bank > bed[cells[lowest]]+highestPlain {
				return fmt.Errorf("the whole %s edge would put part of the flow on a hillside or behind a bank, as at %s; say where the channel is, with from and to. Its lowest cell is at %s",
					edge, g.Frame.Place(cells[i]), g.Frame.Place(cells[lowest]))
			}
		}
	}
	return nil
}

// LowestOf returns the one of some cells whose bed is lowest.
func LowestOf(bed []float64, cells []int) int {
	return slices.MinFunc(cells, func(a, b int) int { return cmp.Compare(bed[a], bed[b]) })
}
