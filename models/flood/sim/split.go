package sim

import "slices"

// SplitPeriods are those of the floods that a study solves again on smaller cells.
var SplitPeriods = []float64{2, 10, 50, 500, 5000}

// SolveSplit floods a site with each cell cut into four, and returns rows of DepthsOutput and TilesOutput.
// A plot has the depth of the quarter toward which its spot lies.
func SolveSplit(site Site, e Event) (depths, tiles []float64) {
	whole := site.River.Terrain
	site.River, site.Plots = site.River.Split(), slices.Clone(site.Plots)
	for i, plot := range site.Plots {
		quarter := 0
		if plot.East > 0 {
			quarter++
		}
		if plot.South > 0 {
			quarter += 2
		}
		site.Plots[i].Cell = whole.Quarters(plot.Cell)[quarter]
	}
	flood := site.SolveEvent(e)
	return flood.Depths(), flood.Tiles()
}
