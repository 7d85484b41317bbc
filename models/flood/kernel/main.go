// Kernel is the flood model as a WASI command. Package sim describes its
// arguments, inputs and outputs.
package main

import (
	"os"
	"strconv"

	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

func main() {
	switch args := os.Args[1:]; {
	case len(args) == 1 && args[0] == sim.Flows:
		flood := solveFlood()
		wet, tiles := flood.Extent()
		kernel.WriteF64(sim.DepthsOutput, flood.Depths()...)
		kernel.WriteI64(sim.WetOutput, wet...)
		kernel.WriteF64(sim.TilesOutput, tiles...)
	case len(args) == 1 && args[0] == sim.Grid:
		kernel.WriteI64(sim.GridOutput, solveFlood().Grid()...)
	case len(args) == 1 && args[0] == sim.Record:
		doubtRecord()
	case len(args) == 2 && args[0] == sim.Fast:
		fastYears(args[1])
	case len(args) == 2 && args[0] == sim.Full:
		fullYears(args[1])
	default:
		kernel.Fail("the arguments must be one of: flows, grid, record, fast YEARS, full YEARS")
	}
}

func solveFlood() sim.Flood {
	var site sim.Site
	var ladder sim.Ladder
	read(sim.SiteInput, &site)
	read(sim.LadderInput, &ladder)
	flood := site.Solve(ladder.Size(int(kernel.Shard())))
	kernel.WriteF64(sim.BalanceOutput, flood.BalanceRow()...)
	return flood
}

func doubtRecord() {
	var peaks sim.Peaks
	read(sim.PeaksInput, &peaks)
	limits, refits := peaks.Gauge.Doubt(chance.NewSource(kernel.JobSeed()))
	kernel.WriteF64(sim.LimitsOutput, limits...)
	kernel.WriteF64(sim.RefitsOutput, refits...)
}

func fastYears(years string) {
	peaks, portfolio := readExposure()
	depths := kernel.Input(sim.DepthsInput)
	if peaks.Mapped {
		water, err := sim.NewMapped(depths, len(portfolio.Buildings))
		check(sim.DepthsInput, err)
		simulate(years, peaks, portfolio, water)
		kernel.WriteI64(sim.BandYearsOutput, water.BandYears...)
		return
	}
	water, err := sim.NewInterpolated(depths, len(portfolio.Buildings))
	check(sim.DepthsInput, err)
	simulate(years, peaks, portfolio, water)
	kernel.WriteI64(sim.BandYearsOutput, water.BandYears...)
}

func fullYears(years string) {
	peaks, portfolio := readExposure()
	var site sim.Site
	read(sim.SiteInput, &site)
	water := sim.NewSolved(&site, peaks.DryBelow)
	simulate(years, peaks, portfolio, water)
	kernel.WriteI64(sim.WetYearsOutput, water.WetYears...)
	kernel.WriteF64(sim.BalanceOutput, water.Balances...)
}

func simulate(years string, peaks *sim.Peaks, portfolio *damage.Portfolio, water sim.Water) {
	count, err := strconv.ParseUint(years, 10, 32)
	check("years in a shard", err)
	tally := sim.Simulate(chance.NewSource(kernel.JobSeed()), kernel.Shard()*count, count, peaks, portfolio, water)
	kernel.WriteI64(sim.BuildingLossOutput, tally.BuildingLoss...)
	kernel.WriteI64(sim.BuildingYearsOutput, tally.BuildingYears...)
	kernel.WriteI64(sim.YearLossOutput, tally.YearLoss...)
	kernel.WriteF64(sim.SquaresOutput, tally.Squares)
	kernel.WriteF64(sim.WorstYearsOutput, tally.WorstYears...)
}

func readExposure() (*sim.Peaks, *damage.Portfolio) {
	peaks, portfolio := new(sim.Peaks), new(damage.Portfolio)
	read(sim.PeaksInput, peaks)
	read(sim.BuildingsInput, portfolio)
	return peaks, portfolio
}

func read[T sim.Input](name string, input T) { check(name, sim.Decode(kernel.Input(name), input)) }

func check(what string, err error) {
	if err != nil {
		kernel.Fail(what + ": " + err.Error())
	}
}
