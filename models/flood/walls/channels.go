package walls

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A wall that slants past the centres of a channel one cell wide would put a weir across it, though the water has room to
// pass. So the anchors of that channel's cells move to where the water goes. A dam leaves them no such place.

// offsets are where in its cell an anchor may lie, along each axis. A way narrower than a tenth of a cell is none.
var offsets = [...]float64{0, -0.2, 0.2, -0.4, 0.4}

func (l *Layout) openChannels() {
	threaded := map[int]bool{}
	l.eachFace(func(a, b int) {
		if threaded[a] && threaded[b] || !l.inChannel(a, b) || !l.blocks(a, b, l.Anchor(a), l.Anchor(b)) {
			return
		}
		run := l.followChannel([]int{b, a})
		slices.Reverse(run)
		run = l.followChannel(run)
		l.thread(run)
		for _, cell := range run {
			threaded[cell] = true
		}
	})
}

func (l *Layout) blocks(a, b int, from, to Point) bool {
	_, found := l.weirBetween(a, b, from, to)
	return found
}

// inChannel reports whether the face between two cells has a bank on each hand.
func (l *Layout) inChannel(a, b int) bool {
	bed, way := l.Terrain.Bed, l.centre(b).minus(l.centre(a))
	for _, hand := range [...]Point{{way.Y, way.X}, {-way.Y, -way.X}} {
		near, far := l.beside(a, hand), l.beside(b, hand)
		if near >= 0 && far >= 0 && max(bed[near], bed[far]) < max(bed[a], bed[b])+hydro.LeastCrest {
			return false
		}
	}
	return true
}

// followChannel adds cells to a run of them, as far as the first that no levee touches.
func (l *Layout) followChannel(run []int) []int {
	taken := map[int]bool{}
	for _, cell := range run {
		taken[cell] = true
	}
	for last := run[len(run)-1]; l.Cuts(last); last = run[len(run)-1] {
		next := -1
		for _, side := range sides {
			if near := l.beside(last, side); near >= 0 && !taken[near] && l.inChannel(last, near) && (next < 0 || l.Terrain.Bed[near] < l.Terrain.Bed[next]) {
				next = near
			}
		}
		if next < 0 {
			break
		}
		run, taken[next] = append(run, next), true
	}
	return run
}

// thread gives the cells within a run the anchors that leave the fewest weirs along it, and then those nearest to their centres.
func (l *Layout) thread(run []int) {
	const weirCost = 1e6
	type choice struct {
		anchor Point
		cost   float64
		before *choice
	}
	choices := []*choice{{anchor: l.Anchor(run[0])}}
	for i := 1; i < len(run); i++ {
		anchors := []Point{l.Anchor(run[i])}
		if i < len(run)-1 && !slices.Contains(l.pins, anchors[0]) {
			anchors = append(anchors, l.otherPlacesIn(run[i])...)
		}
		var next []*choice
		for _, anchor := range anchors {
			best := &choice{anchor: anchor, cost: math.Inf(1)}
			for _, before := range choices {
				cost := before.cost + anchor.Distance(l.centre(run[i]))
				if cost < best.cost && l.blocks(run[i-1], run[i], before.anchor, anchor) {
					cost += weirCost
				}
				if cost < best.cost {
					best.cost, best.before = cost, before
				}
			}
			next = append(next, best)
		}
		choices = next
	}
	for i, best := len(run)-1, choices[0]; best != nil; i, best = i-1, best.before {
		l.anchors[run[i]] = best.anchor
	}
}

func (l *Layout) otherPlacesIn(cell int) (places []Point) {
	for _, y := range offsets {
		for _, x := range offsets {
			if x != 0 || y != 0 {
				places = append(places, l.centre(cell).nudged().plus(Point{x, y}))
			}
		}
	}
	return places
}

// narrowChannels is for a halved layout. A wall that takes a tenth of a channel one whole cell wide raises its river, but
// passes no centre of either size. So here it takes the half on its bank.
func (l *Layout) narrowChannels() {
	const toBank = 0.3 // from a halved cell's centre, which leaves that tenth
	l.eachFace(func(a, b int) {
		if l.land[a] > l.land[b] {
			a, b = b, a
		}
		whole, bank := l.whole.CellAt(l.centre(a).times(0.5)), l.centre(b).minus(l.centre(a))
		narrow := slices.ContainsFunc(sides[:], func(side Point) bool {
			next := l.whole.beside(whole, side)
			return next >= 0 && l.whole.inChannel(whole, next)
		})
		if near := l.centre(a).nudged().plus(bank.times(toBank)); narrow && l.land[b] >= l.land[a]+hydro.LeastCrest && l.blocks(a, a, l.centre(a).nudged(), near) {
			l.anchors[a] = near
		}
	})
}
