package sim

import "slices"

// SolveSplit floods a site with each cell cut into four, and returns rows of DepthsOutput and TilesOutput.
// A building has the mean of the depths in its cell's quarters.
func SolveSplit(site Site, size float64) (depths, tiles []float64) {
	whole, plots := site.River.Terrain, site.Plots
	site.River, site.Plots = site.River.Split(), nil
	for _, plot := range plots {
		for _, plot.Cell = range whole.Quarters(plot.Cell) {
			site.Plots = append(site.Plots, plot)
		}
	}
	flood := site.Solve(size)
	depths = []float64{size}
	for quarters := range slices.Chunk(flood.Depths()[1:], 4) {
		depths = append(depths, (quarters[0]+quarters[1]+quarters[2]+quarters[3])/4)
	}
	_, tiles = flood.Extent()
	return depths, tiles
}
