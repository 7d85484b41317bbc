package sim

// SplitPeriods are those of the references that a split job may solve. They are among the LikeliestPeriods of full mode, and all but the first of fast mode too.
var SplitPeriods = []float64{2, 10, 100, 1000}

// SolveSplit floods a site with each cell cut into four.
func SolveSplit(site Site, e Event) Flood {
	site.River, site.Plots = site.River.Split(), nil
	return site.SolveEvent(e)
}

// SplitDepths returns the water of such a flood at the site's plots. A building has the mean of the depths in its cell's quarters.
func (s *Site) SplitDepths(water *WetCells) []float64 {
	depths := make([]float64, len(s.Plots))
	for i, plot := range s.Plots {
		for _, plot.Cell = range s.River.Terrain.Quarters(plot.Cell) {
			depths[i] += float64(water.Over(&plot) / 4)
		}
	}
	return depths
}
