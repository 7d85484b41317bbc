package study

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// fewHollows is so few cells that it does not matter whether they start wet.
	fewHollows = 10
	// In metres: a bank lower than leastBarrier keeps nothing dry, and no storm passes the one as written by more than stormHeadroom.
	leastBarrier, stormHeadroom = 0.5, 4
)

// cutOff decides about cells that lie below the sea's first level but out of its reach. They may be a
// river that the grid's edge cuts off, or a town behind a dike, and the terrain cannot say which.
// Water that a scenario's barrier cuts off stays where it was, and all of it rises with the sea.
func (l *loader) cutOff(river *hydro.River) error {
	sea, terrain := &river.Sea, &river.Terrain
	answer := strings.ToLower(l.file.Sea.CutOff)
	if answer != "" && answer != "wet" && answer != "dry" {
		return fmt.Errorf(`sea.cut_off is %q, but must be "wet" or "dry"`, l.file.Sea.CutOff)
	}
	level := l.FirstSeaLevel(sea)
	reached := terrain.Below(level, sea.Cells)
	if l.underSea == nil {
		l.underSea = reached
	}
	var wet, hollows []int
	for cell, bed := range terrain.Bed {
		switch {
		case reached[cell] || bed >= level-sea.Rise:
		case answer == "wet" || l.underSea[cell]:
			wet = append(wet, cell)
		case answer == "":
			hollows = append(hollows, cell)
		}
	}
	if len(hollows) > fewHollows {
		return fmt.Errorf(`sea: %d cells lie below its first level but out of its reach, the lowest at %s. Set sea.cut_off = "wet" `+
			`if they hold water, like a river that the grid cuts off, or "dry" if they are land behind dikes`, len(hollows), l.Place(lowestOf(terrain.Bed, hollows)))
	}
	for cell, pooled := range terrain.Below(level, wet) {
		if pooled {
			sea.Pools, sea.PoolLevel = append(sea.Pools, cell), level
		}
	}
	return nil
}

func lowestOf(bed []float64, cells []int) int {
	return slices.MinFunc(cells, func(a, b int) int { return cmp.Compare(bed[a], bed[b]) })
}

// checkShore refuses a stretch that takes in land which a bank keeps from the sea. Where it runs through
// missing data, those cells may be open water or the far side of a clipping, and the terrain cannot say which.
func (l *loader) checkShore(river *hydro.River) error {
	f, sea, terrain := l.file.Sea, &river.Sea, &river.Terrain
	first, highest := l.FirstSeaLevel(sea), highestOf(l.levelsAsWritten(sea))
	insets, chosen := f.insets(l.Frame, sea.Cells), f.From != nil || f.Below != nil
	var open, inland []int
	for i, cell := range sea.Cells {
		if chosen && insets[i] <= raggedCells && terrain.Bed[cell] < first {
			open = append(open, cell)
		} else {
			inland = append(inland, cell)
		}
	}
	if len(open) == 0 {
		open = append(open, lowestOf(terrain.Bed, sea.Cells))
	}
	open = append(open, sea.Pools...)
	for level := first; len(inland) > 0 && level < highest+stormHeadroom; level += leastBarrier {
		reached := terrain.Below(level, open)
		inland = slices.DeleteFunc(inland, func(cell int) bool { return reached[cell] })
		if len(inland) > 0 && terrain.Bed[lowestOf(terrain.Bed, inland)] < level-leastBarrier {
			return fmt.Errorf("sea: its edge takes in %s, and would flood that land from behind what protects it. "+
				"Say which of the edge is open water, with from and to or with below; and give a bed to any missing cells that are sea", l.Place(lowestOf(terrain.Bed, inland)))
		}
	}
	return nil
}

// checkOutletsAreAshore refuses an outflow that would drain the sea.
func (l *loader) checkOutletsAreAshore(river *hydro.River) error {
	if len(river.Sea.Cells) == 0 || len(river.Outlets) == 0 {
		return nil
	}
	wet := river.Terrain.Below(l.FirstSeaLevel(&river.Sea), river.Sea.Cells)
	for _, outlet := range river.Outlets {
		if wet[outlet.Cell] {
			return fmt.Errorf("the outflow at %s lies in the sea, and would drain it; move or delete it, since [sea] lets water out too", l.Place(outlet.Cell))
		}
	}
	return nil
}
