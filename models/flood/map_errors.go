package flood

import (
	"fmt"
	"math"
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
	// Cells is how much further far smaller cells may move it, in nine of ten. It is zero if that was not measured.
	Cells float64 `json:"cells,omitempty"`
	// Subgrid is the same for the terrain's own cells, if the solver's are larger.
	Subgrid float64 `json:"subgrid,omitempty"`
}

func mapErrorOf(name string, margins []float64) MapError {
	if len(margins) == 0 {
		return MapError{Map: name}
	}
	slices.Sort(margins)
	return MapError{Map: name, Typical: margins[len(margins)/2], High: margins[len(margins)*9/10]}
}

// weightedMapErrors finds those of full mode's maps from a sample of the cells, as periodError does for a loss.
func weightedMapErrors(jobs yearsJobs, tabled *weightedYears, whole exceedance, maps []DepthMap) []MapError {
	sample, years := whole.marks.Sample(), jobs.weight()
	replicates := make([]exceedance, chance.Replicates)
	for i := range replicates {
		replicates[i] = readExceedance(jobs, sim.SampleWeightOutput, i*sample.Marks.Counters(), sample.Marks)
	}
	weightAt := tabled.weightsByChance()
	var weights byReplicate
	for _, year := range tabled.years {
		weights[year.replicate] += year.weight
	}
	// marginAt returns that of the years in which a sampled cell passes a depth.
	marginAt := func(sampled int, depth float64) float64 {
		var sums byReplicate
		for i := range replicates {
			sums[i] = replicates[i].passed(sampled, depth)
		}
		passed := total(sums[:])
		for i, weight := range weights { // a chance is a share of all the weights, so their own scatter cancels
			sums[i] -= float64(passed / years * weight)
		}
		return float64(z95 * sums.errorOfTotal(min(weightAt(passed/years), passed, max(years-passed, 0))))
	}
	shares := unmarkedErrors(whole, years, weightAt)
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

// unmarkedErrors returns those of the chances of cells that no reference flood wets, sampled as thinly as the others are.
// No replicate counts them apart, so their few years count as independent.
func unmarkedErrors(whole exceedance, years float64, weightAt func(chance float64) float64) (shares []float64) {
	var wetYears []float64
	marked := 0
	for cell := range whole.starts {
		if passed, _ := whole.curve(cell); len(passed) > 1 {
			marked++
		} else if passed[0] > 0 {
			wetYears = append(wetYears, float64(passed[0]))
		}
	}
	count := len(wetYears) * sim.SampledCells / max(marked, sim.SampledCells)
	for i := range count {
		wet := wetYears[i*len(wetYears)/count]
		shares = append(shares, z95*math.Sqrt(min(weightAt(wet/years)/wet, 1)))
	}
	return shares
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
