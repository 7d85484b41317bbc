package hydro

import "slices"

// activeCells lists, row by row, the cells that are or have been at the water's
// edge or under it. A step costs what is wet, not what the grid holds.
type activeCells [][]span

// span is the cells from one index up to another. A row's spans are in order
// and never touch.
type span struct{ from, to int }

func (a activeCells) add(row, at int) {
	spans := a[row]
	i := 0
	for i < len(spans) && spans[i].to < at {
		i++
	}
	switch {
	case i == len(spans) || at+1 < spans[i].from:
		a[row] = slices.Insert(spans, i, span{at, at + 1})
	case at+1 == spans[i].from:
		spans[i].from = at
	case at < spans[i].to:
		// It is there already.
	case i+1 < len(spans) && spans[i+1].from == at+1:
		spans[i].to = spans[i+1].to
		a[row] = slices.Delete(spans, i+1, i+2)
	default:
		spans[i].to++
	}
}
