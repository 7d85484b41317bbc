package sim

import "slices"

// SplitPeriods are those of the floods that a study solves again on smaller cells.
var SplitPeriods = []float64{2, 10, 50, 500}

// SolveSplit floods a site with each cell cut into four, and returns rows of DepthsOutput and TilesOutput.
// A building has the mean of the depths in its cell's quarters.
func SolveSplit(site Site, e Event) (depths, tiles []float64) {
	whole, plots := site.River.Terrain, site.Plots
	site.River, site.Plots = site.River.Split(), nil
	for _, plot := range plots {
		for _, plot.Cell = range whole.Quarters(plot.Cell) {
			site.Plots = append(site.Plots, plot)
		}
	}
	flood := site.SolveEvent(e)
	depths = []float64{e.Size}
	for quarters := range slices.Chunk(flood.Depths()[1:], 4) {
		depths = append(depths, (quarters[0]+quarters[1]+quarters[2]+quarters[3])/4)
	}
	return depths, flood.Tiles()
}
