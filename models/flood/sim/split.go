package sim

// SplitPeriods are those of the floods that a study solves again on smaller cells.
var SplitPeriods = []float64{2, 10, 50, 500, 5000}

// SolveSplit floods a site with each cell cut into four. Its flood has no plots.
func SolveSplit(site Site, e Event) Flood {
	site.River, site.Plots = site.River.Split(), nil
	return site.SolveEvent(e)
}
