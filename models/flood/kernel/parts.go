package main

import (
	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// writeParts writes the outputs that only some portfolios have.
func writeParts(portfolio *damage.Portfolio, parts *damage.Parts, shared sim.Shared) {
	if parts != nil {
		kernel.WriteFile(sim.PartsOutput, parts.File)
		kernel.WriteF64(sim.BuildingPartsOutput, parts.ByBuilding...)
	}
	if portfolio.Correlation > 0 {
		kernel.WriteF64(sim.SharedOutput, shared[:]...)
	}
}
