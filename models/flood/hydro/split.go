package hydro

import "slices"

// Split returns a river on the same ground, with each cell cut into four. It must have no Subgrid.
// It has no Weirs, which only the lines that they came from can place.
func (r River) Split() River {
	whole := r.Terrain
	r.Terrain = Terrain{Columns: 2 * whole.Columns, Rows: 2 * whole.Rows, CellSize: whole.CellSize / 2, Bed: whole.SplitValues(whole.Bed)}
	r.Settings.Roughness = whole.SplitValues(r.Settings.Roughness)
	r.Sea.Cells, r.Sea.Pools = whole.splitShore(r.Sea.Cells), whole.splitCells(r.Sea.Pools)
	r.Inflows, r.Breaches, r.Culverts = slices.Clone(r.Inflows), slices.Clone(r.Breaches), slices.Clone(r.Culverts)
	for i := range r.Inflows {
		r.Inflows[i].Cells = whole.splitCells(r.Inflows[i].Cells)
	}
	for i := range r.Breaches {
		r.Breaches[i].Links = whole.splitLinks(r.Breaches[i].Links)
	}
	for i := range r.Culverts {
		r.Culverts[i].Links = whole.splitLinks(r.Culverts[i].Links)
	}
	r.Outlets = whole.splitOutlets(r.Outlets)
	return r
}

// Quarters returns the cells that one is split into, north row first.
func (t *Terrain) Quarters(cell int) [4]int {
	first, south := cell/t.Columns*4*t.Columns+cell%t.Columns*2, 2*t.Columns
	return [...]int{first, first + 1, first + south, first + south + 1}
}

// SplitValues gives each quarter the value of its cell.
func (t *Terrain) SplitValues(values []float64) []float64 {
	split := make([]float64, 4*len(values))
	for cell, value := range values {
		for _, quarter := range t.Quarters(cell) {
			split[quarter] = value
		}
	}
	return split
}

func (t *Terrain) splitCells(cells []int) (split []int) {
	for _, cell := range cells {
		quarters := t.Quarters(cell)
		split = append(split, quarters[:]...)
	}
	return split
}

// splitShore takes the quarters that lie on the terrain's edge, where a finer terrain would hold the sea's level. A cell that is on no edge keeps all four.
func (t *Terrain) splitShore(cells []int) (split []int) {
	for _, cell := range cells {
		row, column, before := cell/t.Columns, cell%t.Columns, len(split)
		for i, quarter := range t.Quarters(cell) {
			if south, east := i/2*2-1, i%2*2-1; max(t.BedAt(row+south, column), t.BedAt(row, column+east)) >= Wall {
				split = append(split, quarter)
			}
		}
		if len(split) == before {
			split = append(split, t.splitCells([]int{cell})...)
		}
	}
	return split
}

func (t *Terrain) splitLinks(links []Link) (split []Link) {
	for _, link := range links {
		for i, from := range t.Quarters(link.From) {
			split = append(split, Link{from, t.Quarters(link.To)[i]})
		}
	}
	return split
}

// splitOutlets takes the two quarters that face outward, since each drains its own width.
func (t *Terrain) splitOutlets(outlets []Outlet) (split []Outlet) {
	for _, o := range outlets {
		row, column, outer := o.Cell/t.Columns, o.Cell%t.Columns, [2]int{2, 3}
		switch {
		case t.BedAt(row, column-1) >= Wall:
			outer = [2]int{0, 2}
		case t.BedAt(row, column+1) >= Wall:
			outer = [2]int{1, 3}
		case t.BedAt(row-1, column) >= Wall:
			outer = [2]int{0, 1}
		}
		for _, i := range outer {
			split = append(split, Outlet{Cell: t.Quarters(o.Cell)[i], Slope: o.Slope})
		}
	}
	return split
}
