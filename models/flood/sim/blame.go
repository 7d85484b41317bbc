package sim

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// leastRaised is how many metres deeper a cell must stand for a breach's water to have come there.
const leastRaised = 0.01

// blame shares what a failure adds to each building's loss among the reaches whose water came to it, by the most that flowed
// through each. If none did, as where breaches lower the river, all that failed share it.
func (s *Solved) blame(held, failed outcome, added []int64) {
	site, culprits := s.hazard.site, make([]uint64, len(added))
	var all uint64
	for reach, breach := range failed.breaches {
		if breach.Peak == 0 {
			continue
		}
		all |= 1 << reach
		flooded := floodedThrough(&site.River, held, failed, reach)
		for building := range culprits {
			if flooded[site.Plots[building].Cell] {
				culprits[building] |= 1 << reach
			}
		}
	}
	owed := map[uint64]int64{}
	for building, cents := range added {
		if culprits[building] == 0 {
			culprits[building] = all
		}
		owed[culprits[building]] += cents
	}
	for reaches, cents := range owed { // sums of integers, which no order changes
		s.share(cents, failed.breaches, reaches)
	}
}

// share divides some cents among the reaches that have a bit, by their greatest flows.
func (s *Solved) share(cents int64, breaches []hydro.Failure, reaches uint64) {
	flow := 0.0
	for reach, breach := range breaches {
		flow += breach.Peak * float64(reaches>>reach&1)
	}
	for reach, breach := range breaches {
		if reaches>>reach&1 != 0 {
			s.ReachLoss[reach] += int64(math.Round(float64(cents) * breach.Peak / flow))
		}
	}
}

// floodedThrough reports which cells a reach's water came to: those that stand deeper than if all had held,
// and are joined to its breach by others that do, or by further breaches.
func floodedThrough(r *hydro.River, held, failed outcome, reach int) []bool {
	flooded, front := make([]bool, len(failed.codes)), []int(nil)
	enter := func(cell int) {
		if !flooded[cell] && failed.codes[cell].Depth() > held.codes[cell].Depth()+leastRaised {
			flooded[cell], front = true, append(front, cell)
		}
	}
	for enter(failed.downstream(r, reach).To); len(front) > 0; {
		cells := slices.Clone(front)
		front = front[:0]
		for _, cell := range cells {
			r.Terrain.Neighbours(cell, func(near int) {
				if wall := r.Terrain.WeirOn(r.Terrain.FaceBetween(cell, near)); wall == nil || r.Terrain.Bed[cell]+failed.codes[cell].Depth() > wall.Crest {
					enter(near)
				}
			})
		}
		for other, breach := range failed.breaches {
			if link := failed.downstream(r, other); breach.Peak > 0 && flooded[link.From] {
				enter(link.To)
			}
		}
	}
	return flooded
}

// downstream returns a breach's ends in the order in which most of its water passed them.
func (o outcome) downstream(r *hydro.River, reach int) hydro.Link {
	link := r.Breaches[reach].Links[0]
	if o.breaches[reach].Volume < 0 {
		link.From, link.To = link.To, link.From
	}
	return link
}
