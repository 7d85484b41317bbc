package flood

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// ChanceMap is the name of the map of each cell's chance of being wet.
const ChanceMap = "flood_probability"

// DepthMapName returns that of a return period's.
func DepthMapName(period int) string { return fmt.Sprint("depth_", period) }

// MapError is how far a map may be from that of endless years, with 95% confidence. It is in metres, or for ChanceMap a share
// of the cell's own chance. Half of the cells that flood are within Typical, and nine in ten within High.
type MapError struct {
	Map     string  `json:"map"`
	Typical float64 `json:"typical"`
	High    float64 `json:"high"`
}

func mapErrorOf(name string, margins []float64) MapError {
	if len(margins) == 0 {
		return MapError{Map: name}
	}
	slices.Sort(margins)
	return MapError{name, margins[len(margins)/2], margins[len(margins)*9/10]}
}

// weightedMapErrors finds those of full mode's maps from a sample of the cells, as periodError does for a loss.
func weightedMapErrors(jobs yearsJobs, whole exceedance, maps []DepthMap) []MapError {
	sample, years := whole.marks.Sample(), jobs.weight()
	replicates := make([]exceedance, chance.Replicates)
	for i := range replicates {
		replicates[i] = readExceedance(jobs, sim.SampleWeightOutput, i*sample.Marks.Counters(), sample.Marks)
	}
	// marginAt returns that of the years in which a sampled cell passes a depth.
	marginAt := func(sampled int, depth float64) float64 {
		var sums byReplicate
		for i := range replicates {
			sums[i] = replicates[i].passed(sampled, depth)
		}
		return float64(z95 * sums.errorOfTotal(0))
	}
	var shares []float64
	for sampled, cell := range sample.Cells {
		if wet := whole.passed(cell, 0); wet > 0 {
			shares = append(shares, marginAt(sampled, 0)/wet)
		}
	}
	found := []MapError{mapErrorOf(ChanceMap, shares)}
	for _, m := range maps {
		var metres []float64
		passed := years / float64(m.ReturnPeriod)
		for sampled, cell := range sample.Cells {
			depth := whole.depth(cell, passed)
			margin := marginAt(sampled, depth)
			if deepest := whole.depth(cell, max(passed-margin, passed/10)); deepest > 0 {
				metres = append(metres, max(deepest-depth, depth-whole.depth(cell, passed+margin)))
			}
		}
		found = append(found, mapErrorOf(DepthMapName(m.ReturnPeriod), metres))
	}
	return found
}

// mapErrors returns fast mode's. A map of depth is a solved flood, and has none. But a cell gets
// wet somewhere between two solved floods, so its chance may be out by half of the years between them.
func (w wetRungs) mapErrors(cells int, maps []DepthMap) []MapError {
	const mostCells = 10_000
	var shares []float64
	for cell := 0; cell < cells; cell += 1 + cells/mostCells {
		between := 0.0
		for rung := 1; rung < len(w.floods); rung++ {
			if w.wet(rung, cell, 0) != w.wet(rung-1, cell, 0) {
				between += w.floods[rung-1].chance - w.floods[rung].chance
			}
		}
		if chance := w.chance(cell, 0); chance > 0 {
			shares = append(shares, between/(2*chance))
		}
	}
	found := []MapError{mapErrorOf(ChanceMap, shares)}
	for _, m := range maps {
		found = append(found, MapError{Map: DepthMapName(m.ReturnPeriod)})
	}
	return found
}
