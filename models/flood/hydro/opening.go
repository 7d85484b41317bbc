package hydro

import (
	"cmp"
	"slices"
)

// An Opening is the narrows of one gap in a bank, which water passes in turn. Its throat, the narrowest, is first.
type Opening []Narrows

// Openings gathers the narrows that share cells. The terrain must have no Subgrid.
func (t *Terrain) Openings() (openings []Opening) {
	all, beside := t.findNarrows(), map[int][]int{}
	for i, n := range all {
		for _, face := range n.Faces {
			near, far := t.CellsOf(face)
			beside[near], beside[far] = append(beside[near], i), append(beside[far], i)
		}
	}
	isTaken := make([]bool, len(all))
	for first := range all {
		var o Opening
		for waiting := []int{first}; len(waiting) > 0; waiting = waiting[1:] {
			if i := waiting[0]; !isTaken[i] {
				isTaken[i], o = true, append(o, all[i])
				for _, face := range all[i].Faces {
					near, far := t.CellsOf(face)
					waiting = append(append(waiting, beside[near]...), beside[far]...)
				}
			}
		}
		if o != nil {
			slices.SortStableFunc(o, func(a, b Narrows) int { return cmp.Compare(a.squaredWidth(), b.squaredWidth()) })
			openings = append(openings, o)
		}
	}
	return openings
}

func (n Narrows) squaredWidth() float64 { return float64(len(n.Faces)*len(n.Faces)) / n.Slant }

// CellsOf returns the two that share a face.
func (t *Terrain) CellsOf(face int) (near, far int) {
	return face / 2, face/2 + [...]int{1, t.Columns}[face%2]
}
