package draw

import "math"

// Agents larger than outlierQuantile of the others count as no larger, so a few cannot skew the draws.
const outlierQuantile = 0.95

// Cap returns the capacity from which an agent has its full chance in a draw. It is the
// lowest cap under which the sorted capacities keep a share of their sum.
//
// Equal chances would be safest, but would swamp the smallest agents. With capacities
// 1, 4 and 5 and a share of 0.7, the cap is 3: the first has a third of a chance, and
// the others one each. The lower the share, the less a large machine gains.
func Cap(sorted []float64, share float64) float64 {
	if len(sorted) == 0 {
		return 1
	}
	largest, wanted := sorted[int(math.Round(outlierQuantile*float64(len(sorted)-1)))], 0.0
	for _, capacity := range sorted {
		wanted += share * min(capacity, largest)
	}
	return min(waterLevel(sorted, wanted), largest)
}

// waterLevel returns the limit under which some sorted values add up to a sum, or the last if they cannot.
func waterLevel(sorted []float64, sum float64) float64 {
	for i, value := range sorted {
		if even := sum / float64(len(sorted)-i); even <= value {
			return even
		}
		sum -= value
	}
	return sorted[len(sorted)-1]
}
