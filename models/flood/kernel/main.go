// Kernel is the flood model as a WASI command. Package sim describes its
// arguments, inputs and outputs.
package main

import (
	"os"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

func main() {
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == sim.Flows:
		solveRung(number(args[1]))
	case len(args) == 1 && args[0] == sim.Probe:
		kernel.WriteFile(sim.WaterOutput, solvePilot().Keep(false))
	case len(args) == 2 && args[0] == sim.Split:
		solveSplit(number(args[1]))
	case len(args) == 1 && args[0] == sim.Observed:
		kernel.WriteFile(sim.WaterOutput, read[sim.Site](sim.SiteInput).SolveEvent(*read[sim.Event](sim.EventInput)).Keep(false))
	case len(args) == 1 && args[0] == sim.Grid:
		solveEvent()
	case len(args) == 3 && args[0] == sim.Maps:
		solveReference(args[1], number(args[2]))
	case len(args) == 1 && args[0] == sim.Record:
		doubtRecord()
	case len(args) == 2 && args[0] == sim.Fast:
		fastYears(number(args[1]))
	case (len(args) == 4 || len(args) == 5 && args[4] == sim.OnlyFailures) && args[0] == sim.Solve:
		solveYears(number(args[1]), int(number(args[2])), number(args[3]), len(args) == 5)
	case len(args) == 5 && args[0] == sim.Price:
		priceYears(int(number(args[2])), number(args[4]))
	case len(args) == 4 && args[0] == sim.Full:
		fullYears(number(args[1]), int(number(args[2])), number(args[3]))
	case len(args) == 1 && args[0] == sim.SolveStorms:
		solveStorm()
	case len(args) == 1 && args[0] == sim.PriceStorms:
		priceStorms()
	default:
		kernel.Fail("the arguments must be one of: flows FIRST, probe, split FIRST, observed, grid, maps MODE FIRST, record, storms, occurrences, fast YEARS, solve YEARS COUNTERS FIRST [failures], price YEARS REACHES FIRST FILES, full YEARS COUNTERS FIRST")
	}
}

func solvePilot() sim.Flood {
	return sim.SolvePilot(*read[sim.Site](sim.SiteInput), read[sim.Peaks](sim.PeaksInput), (*read[sim.Pilots](sim.PilotsInput))[kernel.Shard()])
}

func solveRung(first uint64) {
	ladder := read[sim.Ladder](sim.LadderInput)
	flood := read[sim.Site](sim.SiteInput).Solve(ladder.Size(int(first + kernel.Shard())))
	writeRung(flood, ladder.Gauge.Fitted().Exceedance(flood.Size/ladder.Gauge.Unit))
	kernel.WriteI64(sim.WetOutput, flood.Extent()...)
	kernel.WriteFile(sim.WaterOutput, flood.Keep(true))
}

// writeRung writes what a study checks a flood by.
func writeRung(flood sim.Flood, chance float64) {
	kernel.WriteF64(sim.BalanceOutput, flood.BalanceRow()...)
	kernel.WriteF64(sim.ChanceOutput, chance)
	kernel.WriteI64(sim.ReachedOutput, flood.Reached()...)
	kernel.WriteF64(sim.TilesOutput, flood.Tiles()...)
}

func solveSplit(first uint64) {
	site, reference := read[sim.Site](sim.SiteInput), sim.Reference{Period: sim.SplitPeriods[first+kernel.Shard()]}
	flood := sim.SolveSplit(*site, sim.NewHazard(site, read[sim.Peaks](sim.PeaksInput)).EventOf(reference))
	kernel.WriteFile(sim.WaterOutput, flood.Keep(false))
	kernel.WriteF64(sim.TilesOutput, flood.Tiles()...)
	kernel.WriteF64(sim.ChanceOutput, 1/reference.Period)
}

func solveEvent() {
	flood := read[sim.Site](sim.SiteInput).SolveEvent(*read[sim.Event](sim.EventInput))
	kernel.WriteF64(sim.BalanceOutput, flood.BalanceRow()...)
	kernel.WriteI64(sim.GridOutput, flood.Grid(flood.Flooded)...)
	kernel.WriteI64(sim.SpeedOutput, flood.Grid(flood.Speed)...)
	kernel.WriteI64(sim.ReachedOutput, flood.Reached()...)
	kernel.WriteF64(sim.HistoryOutput, slices.Concat(flood.History...)...)
	kernel.WriteF64(sim.PassageOutput, flood.Passages()...)
}

func solveReference(mode string, first uint64) {
	site := read[sim.Site](sim.SiteInput)
	reference := sim.References(mode, &site.Draws)[first+kernel.Shard()]
	flood := sim.NewHazard(site, read[sim.Peaks](sim.PeaksInput)).SolveReference(reference)
	kernel.WriteI64(sim.MapOutput, flood.Map()...)
	writeRung(flood, 1/reference.Period)
	kernel.WriteFile(sim.WaterOutput, flood.Keep(false))
}

func doubtRecord() {
	limits, refits := read[sim.Peaks](sim.PeaksInput).Gauge.Doubt(chance.NewSource(kernel.JobSeed()))
	kernel.WriteF64(sim.LimitsOutput, limits...)
	kernel.WriteF64(sim.RefitsOutput, refits...)
}

func fastYears(count uint64) {
	peaks, portfolio, depths := read[sim.Peaks](sim.PeaksInput), read[damage.Portfolio](sim.BuildingsInput), kernel.Input(sim.DepthsInput)
	simulate := func(water sim.Water, bandYears []int64) {
		source := chance.NewSource(kernel.JobSeed())
		tally := sim.Simulate(source, kernel.Shard()*count, count, peaks, portfolio, water)
		writeTally(tally)
		kernel.WriteI64(sim.BandYearsOutput, bandYears...)
		var rare []float64
		var shared sim.Shared
		if kernel.Shard() == 0 {
			rare, shared = sim.InterpolateRare(source, peaks, portfolio, water), sim.InterpolateShared(source, peaks, portfolio, water)
		}
		kernel.WriteF64(sim.RareOutput, rare...)
		writeParts(portfolio, tally.Parts, shared)
	}
	if peaks.Mapped {
		water, err := sim.NewMapped(depths, len(portfolio.Buildings))
		check(sim.DepthsInput, err)
		simulate(water, water.BandYears)
		return
	}
	water, err := sim.NewInterpolated(depths, len(portfolio.Buildings))
	check(sim.DepthsInput, err)
	simulate(water, water.BandYears)
}

func writeTally(tally *sim.Tally) {
	kernel.WriteI64(sim.BuildingLossOutput, tally.BuildingLoss...)
	kernel.WriteI64(sim.BuildingYearsOutput, tally.BuildingYears...)
	kernel.WriteI64(sim.YearLossOutput, tally.YearLoss...)
	kernel.WriteF64(sim.SquaresOutput, tally.Squares)
	kernel.WriteF64(sim.WorstYearsOutput, tally.WorstYears...)
}

func read[T sim.Input](name string) *T {
	input := new(T)
	check(name, sim.Decode(kernel.Input(name), input))
	return input
}

func number(argument string) uint64 {
	value, err := strconv.ParseUint(argument, 10, 32)
	check("an argument", err)
	return value
}

func check(what string, err error) {
	if err != nil {
		kernel.Fail(what + ": " + err.Error())
	}
}
