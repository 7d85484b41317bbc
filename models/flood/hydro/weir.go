package hydro

import (
	"cmp"
	"slices"
)

// Weir is a wall on the face between two cells. It takes no room from either, and water crosses it as it does any crest.
type Weir struct {
	Face  int     // see [Terrain.FaceBetween]
	Crest float64 // a level above both beds
	Slant float64 // as Face.Crest
}

// FaceBetween numbers the face that two cells share: twice the one to its west or north, plus its axis.
func (t *Terrain) FaceBetween(a, b int) int {
	if max(a, b)-min(a, b) == t.Columns {
		return 2*min(a, b) + southward
	}
	return 2*min(a, b) + eastward
}

// WeirOn returns the one on a face, or nil.
func (t *Terrain) WeirOn(face int) *Weir {
	if len(t.Weirs) == 0 {
		return nil
	}
	if on := t.WeirsAmong(face, face+1); len(on) > 0 {
		return &on[0]
	}
	return nil
}

// WeirsAmong returns those from one face up to another.
func (t *Terrain) WeirsAmong(first, end int) []Weir {
	before := func(face int) int {
		count, _ := slices.BinarySearchFunc(t.Weirs, face, func(w Weir, face int) int { return cmp.Compare(w.Face, face) })
		return count
	}
	return t.Weirs[before(first):before(end)]
}

// Sill returns the level at which water passes between two cells that share a face.
func (t *Terrain) Sill(a, b int) float64 {
	level, _ := t.sill(a, b)
	return level
}
