package subgrid

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// sidelong is what a fine face counts for in a coarse one of the other axis, unless it is on a crest. It
// lies along the flow and carries none of it, but it may be all that joins two cells.
const sidelong = 0.25

// A contact is a fine face between two coarse cells.
type contact struct {
	at, axis int     // the fine cell to its west or north
	to       way     // from the coarse cell that found it
	sill     float64 // where the water of both comes to it
}

func (c contact) face() int { return 2*c.at + c.axis }

// A side is a coarse cell's face to the east (axis 0) or south (axis 1).
type side struct{ cell, axis int }

// contacts appends those of a coarse cell's members with the cells that come after it.
func (l *Layout) contacts(found []contact, cell int, members []int) []contact {
	top, bottom, left, right := l.block(cell)
	for _, at := range members {
		row := at / l.fine.Columns
		column := at - row*l.fine.Columns
		inside := [...]bool{column+1 < right, row+1 < bottom, column > left, row > top}
		for i, near := range l.beside(at) {
			if near < 0 || inside[i] && l.owners[at] == (way{}) && l.owners[near] == (way{}) {
				continue
			}
			other, sill := l.Owner(near), max(l.floorFrom(at, near), l.floor(near))
			if other <= cell || sill > hydro.Wall/2 {
				continue
			}
			if to, touch := l.wayBetween(cell, other); touch {
				found = append(found, contact{min(at, near), i % 2, to, sill})
			}
		}
	}
	return found
}

// findSections fills in the coarse terrain's Subgrid.
func (l *Layout) findSections() {
	type diagonal struct {
		cell int
		contact
	}
	sills := [2][]float64{slices.Repeat([]float64{hydro.Wall}, len(l.Coarse.Bed)), slices.Repeat([]float64{hydro.Wall}, len(l.Coarse.Bed))}
	corners := byRows(l, func(first, end int) (corners []diagonal) {
		var members []int
		var contacts []contact
		for cell := first; cell < end; cell++ {
			members = l.members(members[:0], cell)
			contacts = l.contacts(contacts[:0], cell, members)
			for _, c := range contacts {
				if c.to.down != 0 && c.to.right != 0 {
					corners = append(corners, diagonal{cell, c})
				} else if p, inOpening := l.passages[c.face()]; inOpening { // a way round by it would be a second opening
					sills[c.to.down][cell] = min(sills[c.to.down][cell], max(c.sill, p.flank))
				} else {
					sills[c.to.down][cell] = min(sills[c.to.down][cell], c.sill)
				}
			}
		}
		return corners
	})
	routed := map[side][]contact{}
	for _, c := range slices.Concat(corners...) {
		if through, sill := l.route(c.cell, c.contact, sills); sill < hydro.Wall {
			c.sill = sill
			routed[through] = append(routed[through], c.contact)
		}
	}
	byRows(l, func(first, end int) (none struct{}) {
		var members []int
		var beds []float64
		var contacts, own []contact
		var strips []hydro.Strip
		for cell := first; cell < end; cell++ {
			members, beds = l.members(members[:0], cell), beds[:0]
			if len(members) == 0 {
				continue
			}
			for _, at := range members {
				beds = append(beds, l.fine.Bed[at])
			}
			slices.Sort(beds)
			l.Coarse.SetStore(cell, beds)
			contacts = l.contacts(contacts[:0], cell, members)
			for axis, to := range [...]way{{0, 1}, {1, 0}} {
				own = slices.DeleteFunc(append(own[:0], contacts...), func(c contact) bool { return c.to != to })
				own = append(own, routed[side{cell, axis}]...)
				if len(own) > 0 {
					strips = l.setSection(side{cell, axis}, own, strips[:0])
				}
			}
		}
		return none
	})
}

// route finds a face to carry a contact between two cells that share only a corner. Water goes round by a third
// cell, so the contact is added to one leg of that way, and opens no sooner than the other leg does.
func (l *Layout) route(cell int, c contact, sills [2][]float64) (through side, sill float64) {
	right, below := int(c.to.right), cell+l.Coarse.Columns
	across := min(right, 0)
	legs := [...]side{{cell + across, 0}, {cell + right, 1}, {cell, 1}, {below + across, 0}}
	face, _ := l.fine.Face(c.at, c.axis, l.settings)
	least := math.Inf(1)
	for i, leg := range legs {
		other := sills[legs[i^1].axis][legs[i^1].cell]
		// On a crest it belongs to the leg that crosses it, and elsewhere to one that lies as it does.
		cost := other
		if _, inOpening := l.passages[c.face()]; face.Crest == 0 && !inOpening {
			cost = max(other, c.sill) + float64(hydro.LeastCrest*float64(leg.axis^c.axis))
		}
		if cost < least {
			least, through, sill = cost, leg, max(other, c.sill)
		}
	}
	return through, sill
}

// setSection gives a coarse face the strips of its contacts. It is a crest if the lowest is on one.
func (l *Layout) setSection(s side, contacts []contact, strips []hydro.Strip) []hydro.Strip {
	slices.SortStableFunc(contacts, func(a, b contact) int { return cmp.Compare(a.sill, b.sill) })
	next := s.cell + [...]int{1, l.Coarse.Columns}[s.axis]
	manning2, barred := 0.0, contacts[0].sill > max(l.Coarse.Bed[s.cell], l.Coarse.Bed[next])+hydro.LeastCrest
	if len(l.roughness) > 0 {
		near, far := l.roughness[s.cell], l.roughness[next]
		manning2 = (float64(near*near) + float64(far*far)) / 2
	}
	for _, c := range contacts {
		face, _ := l.fine.Face(c.at, c.axis, l.settings)
		strip := hydro.Strip{Sill: c.sill, Width: 1 / float64(l.Size)}
		if p, inOpening := l.passages[c.face()]; p.slant > 0 {
			// A crest's top adds its friction to the weir's loss.
			// On the fine cells, the flow over a sill goes partly by its bank's slant, and partly by the throat's.
			strip.Step, strip.Width, strip.Crest = openStep, strip.Width/math.Sqrt(max((face.Crest+p.slant)/2, p.slant)), 1+p.length/float64(l.Size)
		} else if inOpening && face.Crest == 0 {
			strip.Step, strip.Width = face.Rise, strip.Width*math.Sqrt(float64(l.Size)/p.length*cmp.Or(manning2, face.Manning2)/face.Manning2)
		} else if across := l.crestBeside(c); face.Crest == 0 && across > 0 && barred {
			strip.Step, strip.Width, strip.Crest = max(c.sill-l.meanBed(c), 0), strip.Width*sidelong, 1+float64(across-1)/float64(l.Size)
		} else if face.Crest > 0 {
			strip.Crest = 1 + l.levelTop(c)/float64(l.Size)
			strip.Step, strip.Width = max(c.sill-l.meanBed(c), 0), strip.Width/math.Sqrt(face.Crest)
		} else {
			// A sill that is lifted by a bump on the way has deeper water under it once that is covered.
			lift := c.sill - l.fine.Bed[c.at] - max(face.Rise, 0)
			strip.Step = face.Rise + math.Copysign(lift+lift, face.Rise)
			strip.Width *= math.Sqrt(cmp.Or(manning2, face.Manning2) / face.Manning2)
			if widened := max(l.mouths[s.cell], l.mouths[next]); widened > 0 {
				strip.Width *= widened
			} else if c.axis != s.axis {
				strip.Width *= sidelong
			}
		}
		strips = append(strips, strip)
	}
	fall := hydro.UsualFall
	if strips[0].Crest > 0 {
		fall = 0
	}
	for len(strips) > l.Coarse.Subgrid.Strips() {
		strips = mergeClosest(strips)
	}
	l.Coarse.SetSection(s.cell, s.axis, strips, fall, l.neck(contacts))
	return strips
}

// neck returns the narrowest [hydro.Terrain.Neck] among the lowest of some sorted contacts, or zero.
func (l *Layout) neck(contacts []contact) (narrowest float64) {
	for _, c := range contacts {
		if c.sill > contacts[0].sill+hydro.LeastCrest {
			break
		}
		if neck := l.fine.Neck(c.at, c.axis); neck > 0 {
			narrowest = min(cmp.Or(narrowest, neck), neck)
		}
	}
	return narrowest
}

// crestBeside returns the width of a crest that a contact's higher cell is on, along the other axis.
func (l *Layout) crestBeside(c contact) int {
	at := c.at
	if far := l.beside(at)[c.axis]; l.fine.Bed[far] > l.fine.Bed[at] {
		at = far
	}
	return l.fine.CrestWidth(at/l.fine.Columns, at%l.fine.Columns, 1-c.axis, c.axis)
}

// levelTop returns how many fine faces the water crosses on top of a contact's crest. Those
// of a coarse cell that the crest runs right through are shared with the contact on its other side.
func (l *Layout) levelTop(c contact) (faces float64) {
	level := func(a, b int) float64 {
		return min(max(1-(c.sill-min(l.fine.Bed[a], l.fine.Bed[b]))/hydro.LeastCrest, 0), 1)
	}
	ends := [...]int{l.beside(c.at)[c.axis], c.at}
	for way, at := range ends {
		inside := 0.0
		for next := l.beside(at)[c.axis+2*way]; next >= 0 && l.fine.Bed[next] < hydro.Wall; at, next = next, l.beside(next)[c.axis+2*way] {
			if l.Owner(next) != l.Owner(at) {
				inside /= 2
				break
			}
			if level(at, next) == 0 {
				break
			}
			inside += level(at, next)
		}
		faces += inside
	}
	return faces + level(ends[0], ends[1])
}

// meanBed returns that of a line through a contact, as long as a coarse cell.
func (l *Layout) meanBed(c contact) float64 {
	row, column, sum, count := c.at/l.fine.Columns, c.at%l.fine.Columns, 0.0, 0.0
	for along := 1 - (l.Size+1)/2; along <= (l.Size+1)/2; along++ {
		r, k := row+along*c.axis, column+along*(1-c.axis)
		if r >= 0 && r < l.fine.Rows && k >= 0 && k < l.fine.Columns && l.fine.Bed[r*l.fine.Columns+k] < hydro.Wall {
			sum, count = sum+min(l.fine.Bed[r*l.fine.Columns+k], c.sill), count+1
		}
	}
	return sum / count
}

// mergeClosest joins the two neighbouring strips whose sills that moves least. A narrow notch is the last to go.
func mergeClosest(strips []hydro.Strip) []hydro.Strip {
	best, least := 0, math.Inf(1)
	for i, b := range strips[1:] {
		a := strips[i]
		if moved := (b.Sill - a.Sill) * (b.Sill - a.Sill) * a.Width * b.Width / (a.Width + b.Width); moved < least {
			best, least = i, moved
		}
	}
	a, b := strips[best], strips[best+1]
	mean := func(x, y float64) float64 { return x + float64((y-x)*(b.Width/(a.Width+b.Width))) }
	strips[best] = hydro.Strip{Sill: mean(a.Sill, b.Sill), Step: math.Copysign(mean(math.Abs(a.Step), math.Abs(b.Step)), mean(a.Step, b.Step)), Width: a.Width + b.Width, Crest: mean(a.Crest, b.Crest)}
	return slices.Delete(strips, best+1, best+2)
}
