package main

import (
	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

func solveYears(count uint64, countersPerWord int, first uint64) {
	site := read[sim.Site](sim.SiteInput)
	years := sim.NewFlooded(sim.NewHazard(site, read[sim.Peaks](sim.PeaksInput)), chance.NewSource(kernel.JobSeed()), readMarks(site), countersPerWord)
	kernel.WriteFile(sim.WaterOutput, years.Solve(first+kernel.Shard()*count, count))
	writeFlooded(years)
}

func priceYears(reaches int, files uint64) {
	portfolio := read[damage.Portfolio](sim.BuildingsInput)
	years := sim.NewPriced(chance.NewSource(kernel.JobSeed()), portfolio, *read[sim.Plots](sim.PlotsInput), reaches)
	for i := range files {
		check(sim.FloodsInput, years.Price(kernel.KeptFile(sim.FloodsInput, kernel.Shard()*files+i)))
	}
	writePriced(years)
}

func fullYears(count uint64, countersPerWord int, first uint64) {
	site := siteWithPlots()
	hazard, portfolio := sim.NewHazard(site, read[sim.Peaks](sim.PeaksInput)), read[damage.Portfolio](sim.BuildingsInput)
	years := sim.NewSolved(hazard, chance.NewSource(kernel.JobSeed()), portfolio, readMarks(site), countersPerWord)
	years.Simulate(first+kernel.Shard()*count, count)
	writeFlooded(years.Flooded)
	writePriced(years.Priced)
}

func readMarks(site *sim.Site) sim.Marks {
	marks := sim.Marks(kernel.Input(sim.MarksInput))
	check(sim.MarksInput, marks.Check(len(site.River.Terrain.Bed)))
	return marks
}

func writeFlooded(years *sim.Flooded) {
	kernel.WriteI64(sim.WeightOutput, years.Weight)
	kernel.WriteI64(sim.ReachWeightOutput, years.ReachWeight...)
	kernel.WriteI64(sim.DepthWeightOutput, years.DepthWeight.Words...)
	kernel.WriteI64(sim.SampleWeightOutput, years.SampleWeight.Words...)
	kernel.WriteI64(sim.FloodsOutput, years.Floods)
	kernel.WriteF64(sim.UnrestOutput, years.Unrest.Row()...)
	kernel.WriteF64(sim.BalanceOutput, years.Balances...)
}

func writePriced(years *sim.Priced) {
	kernel.WriteI64(sim.BuildingLossOutput, years.BuildingLoss...)
	kernel.WriteI64(sim.BuildingWeightOutput, years.BuildingWeight...)
	kernel.WriteF64(sim.SquaresOutput, years.Squares)
	kernel.WriteF64(sim.WorstYearsOutput, years.WorstYears...)
	kernel.WriteF64(sim.WeightedYearsOutput, years.YearRows...)
	kernel.WriteF64(sim.WeightedFloodsOutput, years.FloodRows...)
	kernel.WriteI64(sim.ReachLossOutput, years.ReachLoss...)
	kernel.WriteF64(sim.LateOutput, years.Late.Row()...)
}
