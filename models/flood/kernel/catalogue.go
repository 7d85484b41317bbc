package main

import (
	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

func solveStorm() {
	floods, balance := read[sim.Site](sim.SiteInput).SolveStorm(&(*read[sim.Storms](sim.StormsInput))[kernel.Shard()])
	kernel.WriteF64(sim.BalanceOutput, balance...)
	kernel.WriteFile(sim.WaterOutput, sim.Encode(&floods))
}

func priceStorms() {
	portfolio := read[damage.Portfolio](sim.BuildingsInput)
	priced := read[sim.Occurrences](sim.OccurrencesInput).Price(int(kernel.Shard()), chance.NewSource(kernel.JobSeed()), portfolio)
	writeParts(portfolio, priced.Parts, priced.Shared)
	kernel.WriteI64(sim.OccurrenceLossOutput, priced.Losses...)
	kernel.WriteI64(sim.BuildingLossOutput, priced.BuildingLoss...)
	kernel.WriteI64(sim.BuildingHitsOutput, priced.BuildingHits...)
}
