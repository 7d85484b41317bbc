package subgrid

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// Site returns a site on the solver's cells. It must have the terrain and the roughness that were laid out.
func (l *Layout) Site(site sim.Site) sim.Site {
	if l.Size == 1 {
		return site
	}
	site.Plots = mapped(site.Plots, func(p sim.Plot) sim.Plot {
		spot := l.Spot(p.Cell)
		spot.Floor = max(spot.Floor, p.Floor)
		return sim.Plot{Spot: spot, Ground: p.Ground}
	})
	r := &site.River
	r.Terrain, r.Settings.Roughness = l.Coarse, l.roughness
	r.Inflows = mapped(r.Inflows, func(in hydro.Inflow) hydro.Inflow { in.Cells = mapped(in.Cells, l.Owner); return in })
	r.Outlets = mapped(r.Outlets, l.outlet)
	r.Sea.Cells, r.Sea.Floors = l.shore(r.Sea.Cells)
	// A pool fills its owner only if it lies where that one's water does.
	r.Sea.Pools = slices.DeleteFunc(slices.Clone(r.Sea.Pools), func(at int) bool { return l.fine.Bed[at] > l.Coarse.Bed[l.Owner(at)] })
	r.Sea.Pools = mapped(r.Sea.Pools, l.Owner)
	r.Breaches = mapped(r.Breaches, func(b hydro.Breach) hydro.Breach { b.Links = mapped(b.Links, l.link); return b })
	r.Culverts = mapped(r.Culverts, func(c hydro.Culvert) hydro.Culvert { c.Links = mapped(c.Links, l.link); return c })
	r.Watch.Cells = mapped(r.Watch.Cells, l.Owner)
	return site
}

func mapped[T any](items []T, change func(T) T) []T {
	items = slices.Clone(items)
	for i, item := range items {
		items[i] = change(item)
	}
	return items
}

func (l *Layout) link(link hydro.Link) hydro.Link {
	return hydro.Link{From: l.Owner(link.From), To: l.Owner(link.To)}
}

// Swallowed returns an end of a breach or a culvert that has both in one of the solver's cells, and so would pass nothing.
func (l *Layout) Swallowed(r *hydro.River) (at int, found bool) {
	var links []hydro.Link
	for _, breach := range r.Breaches {
		links = append(links, breach.Links...)
	}
	for _, culvert := range r.Culverts {
		links = append(links, culvert.Links...)
	}
	for _, link := range links {
		if l.Size > 1 && l.Owner(link.From) == l.Owner(link.To) {
			return link.From, true
		}
	}
	return 0, false
}

func (l *Layout) outlet(o hydro.Outlet) hydro.Outlet {
	spot := l.Spot(o.Cell)
	// The river runs on beyond the nearest edge.
	row, column := o.Cell/l.fine.Columns, o.Cell%l.fine.Columns
	apart := []int{l.fine.Columns - 1 - column, column, l.fine.Rows - 1 - row, row}
	outward := [...]float64{spot.East, -spot.East, spot.South, -spot.South}[slices.Index(apart, slices.Min(apart))]
	coarse := hydro.Outlet{Cell: spot.Cell, Slope: o.Slope, Above: spot.Floor - l.Coarse.Bed[spot.Cell], Fall: o.Slope * outward * l.Coarse.CellSize}
	if len(l.roughness) > 0 {
		smoother := l.roughness[spot.Cell] / l.settings.Roughness[o.Cell]
		coarse.Slope *= smoother * smoother
	}
	return coarse
}

// shore returns the owners of the sea's cells, and the lowest floor among each one's.
func (l *Layout) shore(fine []int) (cells []int, floors []float64) {
	numbers := map[int]int{}
	for _, at := range fine {
		cell := l.Owner(at)
		if _, known := numbers[cell]; !known {
			numbers[cell], cells, floors = len(cells), append(cells, cell), append(floors, hydro.Wall)
		}
		floors[numbers[cell]] = min(floors[numbers[cell]], l.floor(at))
	}
	return cells, floors
}
