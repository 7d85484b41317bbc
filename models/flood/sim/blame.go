package sim

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// leastRaised is how many metres deeper a cell must stand for a breach's water to have come there.
const leastRaised = 0.01

// blame shares what a failure adds to each building's loss among the reaches whose water came to it, by the most that flowed
// through each. If none did, as where breaches lower the river, all that failed share it.
func (p *Priced) blame(breaches []keptBreach, buildings []int, added []int64) {
	owed := map[uint64]int64{}
	for i, cents := range added {
		if cents == 0 {
			continue
		}
		var culprits uint64
		for b := range breaches {
			if place, _ := breaches[b].flooded.find(p.plots[buildings[i]].Cell); place >= 0 {
				culprits |= 1 << b
			}
		}
		owed[cmp.Or(culprits, math.MaxUint64)] += cents
	}
	for culprits, cents := range owed { // sums of integers, which no order changes
		p.share(cents, breaches, culprits)
	}
}

// share divides some cents among the breaches that have a bit, by their greatest flows.
func (p *Priced) share(cents int64, breaches []keptBreach, culprits uint64) {
	flow := 0.0
	for b, breach := range breaches {
		flow += breach.peak * float64(culprits>>b&1)
	}
	for b, breach := range breaches {
		if culprits>>b&1 != 0 {
			p.ReachLoss[breach.reach] += int64(math.Round(float64(cents) * breach.peak / flow))
		}
	}
}

// breachesOf returns those of a failure that passed any water.
func breachesOf(r *hydro.River, held, failed outcome) (kept []keptBreach) {
	for reach, breach := range failed.breaches {
		if breach.Peak == 0 {
			continue
		}
		var cells cellSet
		for cell, flooded := range floodedThrough(r, held, failed, reach) {
			if flooded {
				cells.add(cell, cell+1, false)
			}
		}
		kept = append(kept, keptBreach{reach, breach.Peak, cells})
	}
	return kept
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
