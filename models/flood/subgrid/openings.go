package subgrid

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A large cell has one level, so it cannot hold the drop across a gap in a bank that lies inside it. And its faces are
// as long as it is, where the gap is only as long as the bank is wide. So each opening is found on the terrain's own cells.
// The large cells are parted at its throat, as at a crest, and the faces that cross it get the friction of the whole opening.
// See journal/bugs/subgrid-misses-narrow-openings.md.
//
//	a a ▓ ▓ b b
//	a a│a┊b┊b b      the water passes three narrows in turn
//	a a ▓ ▓ b b

const (
	// funnel is the friction of the water that gathers before an opening and spreads behind it, as a length in the throat's widths.
	funnel = 0.5
	// Water that leaves a long opening freely grows shallower along it. It passes as if it were shallower by this share
	// throughout, which is 1 − (3/13)^(3/10) by Manning's law.
	longFall = 0.356
)

// An opening is the narrows of one gap, its throat first.
type opening []narrows

// A passage is a fine face in an opening.
type passage struct {
	flank float64
	width float64 // what it counts for in a coarse face, in fine ones
	fall  float64 // as [hydro.UsualFall]
}

// findOpenings gathers the narrows that share cells.
func (l *Layout) findOpenings() (openings []opening) {
	all, beside := slices.Concat(byRows(l, l.findNarrows)...), map[int][]int{}
	for i, n := range all {
		for _, face := range n.faces {
			near, far := cellsOf(l.fine, face)
			beside[near], beside[far] = append(beside[near], i), append(beside[far], i)
		}
	}
	isTaken := make([]bool, len(all))
	for first := range all {
		var o opening
		for waiting := []int{first}; len(waiting) > 0; waiting = waiting[1:] {
			if i := waiting[0]; !isTaken[i] {
				isTaken[i], o = true, append(o, all[i])
				for _, face := range all[i].faces {
					near, far := cellsOf(l.fine, face)
					waiting = append(append(waiting, beside[near]...), beside[far]...)
				}
			}
		}
		if o != nil {
			slices.SortStableFunc(o, func(a, b narrows) int { return cmp.Compare(len(a.faces), len(b.faces)) })
			openings = append(openings, o)
		}
	}
	return openings
}

// shut returns a terrain with a wall across each throat, as high as its flanks.
func (l *Layout) shut(openings []opening) *hydro.Terrain {
	t := *l.fine
	t.Weirs, l.nearOpening = slices.Clone(t.Weirs), map[int]bool{}
	for _, o := range openings {
		for _, n := range o {
			for _, face := range n.faces {
				near, far := cellsOf(&t, face)
				l.nearOpening[l.blockOf(near)], l.nearOpening[l.blockOf(far)] = true, true
			}
		}
		for _, face := range o[0].faces {
			t.Weirs = append(t.Weirs, hydro.Weir{Face: face, Crest: o[0].flank})
		}
	}
	slices.SortFunc(t.Weirs, func(a, b hydro.Weir) int { return cmp.Or(cmp.Compare(a.Face, b.Face), cmp.Compare(b.Crest, a.Crest)) })
	t.Weirs = slices.CompactFunc(t.Weirs, func(a, b hydro.Weir) bool { return a.Face == b.Face })
	return &t
}

// findPassages shares each opening's friction among those of its narrows that part two of the solver's cells.
//
// For one flow, the drop along a face goes with its length ÷ its width², and a coarse face is Size long.
func (l *Layout) findPassages(openings []opening) {
	l.passages, l.mouths = map[int]passage{}, map[int]float64{}
	for _, o := range openings {
		drop, partings := funnel/float64(len(o[0].faces)), 0.0
		for _, n := range o {
			width := float64(len(n.faces))
			drop += 1 / (width * width)
			for _, face := range n.faces {
				if near, far := cellsOf(l.fine, face); l.Owner(near) != l.Owner(far) {
					partings += 1 / width
					l.noteMouth(l.Owner(near))
					l.noteMouth(l.Owner(far))
				}
			}
		}
		for _, n := range o {
			length := drop / max(partings, 1) * float64(len(n.faces)*len(n.faces))
			for _, face := range n.faces {
				l.passages[face] = passage{n.flank, math.Sqrt(float64(l.Size) / length), max(longFall*(1-1/length), hydro.UsualFall)}
			}
		}
	}
}

// noteMouth takes a coarse cell beside a parting. That may have left it only a few fine ones, which
// the water leaves on every side. If its faces were as long as others, they would be a second throat.
func (l *Layout) noteMouth(cell int) {
	if share := float64(len(l.members(nil, cell))) / float64(l.Size*l.Size); share <= 1 {
		l.mouths[cell] = 1 / math.Sqrt(share)
	}
}
