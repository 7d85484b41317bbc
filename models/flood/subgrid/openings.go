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
	// openStep, in metres, is so deep a step before a throat that the rest of its face has no friction.
	openStep = 20
)

// A passage is a fine face in an opening.
type passage struct {
	flank  float64
	length float64 // of its share of the opening's friction, in fine faces
	slant  float64 // zero unless it is in the throat
}

// shut returns a terrain with a wall across each throat, as high as its flanks.
func (l *Layout) shut(openings []hydro.Opening) *hydro.Terrain {
	t := *l.fine
	t.Weirs, l.nearOpening = slices.Clone(t.Weirs), map[int]bool{}
	for _, o := range openings {
		for _, n := range o {
			for _, face := range n.Faces {
				near, far := t.CellsOf(face)
				l.nearOpening[l.blockOf(near)], l.nearOpening[l.blockOf(far)] = true, true
			}
		}
		for _, face := range o[0].Faces {
			t.Weirs = append(t.Weirs, hydro.Weir{Face: face, Crest: o[0].Flank})
		}
	}
	slices.SortFunc(t.Weirs, func(a, b hydro.Weir) int { return cmp.Or(cmp.Compare(a.Face, b.Face), cmp.Compare(b.Crest, a.Crest)) })
	t.Weirs = slices.CompactFunc(t.Weirs, func(a, b hydro.Weir) bool { return a.Face == b.Face })
	return &t
}

// findPassages shares each opening's friction among those of its narrows that part two of the solver's cells.
//
// For one flow, the drop along a face goes with its length ÷ its width², and a coarse face is Size long.
func (l *Layout) findPassages(openings []hydro.Opening) {
	l.passages, l.mouths = map[int]passage{}, map[int]float64{}
	for _, o := range openings {
		drop, partings := funnel/float64(len(o[0].Faces)), 0.0
		for _, n := range o {
			width := float64(len(n.Faces))
			drop += 1 / (width * width)
			for _, face := range n.Faces {
				if near, far := l.fine.CellsOf(face); l.Owner(near) != l.Owner(far) {
					partings += 1 / width
					l.noteMouth(l.Owner(near))
					l.noteMouth(l.Owner(far))
				}
			}
		}
		for i, n := range slices.Backward(o) { // the throat last, since narrows can share a face
			length := drop / max(partings, 1) * float64(len(n.Faces)*len(n.Faces))
			for _, face := range n.Faces {
				p := passage{flank: n.Flank, length: length}
				if i == 0 {
					p.slant = n.Slant
				}
				l.passages[face] = p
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
