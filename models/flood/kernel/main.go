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
		writePilot(sim.SolvePilot(*read[sim.Site](sim.SiteInput), read[sim.Peaks](sim.PeaksInput), ownPilot()))
	case len(args) == 1 && args[0] == sim.Split:
		solveSplit()
	case len(args) == 1 && args[0] == sim.Observed:
		solveObserved()
	case len(args) == 3 && args[0] == sim.Beyond:
		solveBeyond(int(number(args[1])), number(args[2]))
	case len(args) == 1 && args[0] == sim.Grid:
		solveEvent()
	case len(args) == 3 && args[0] == sim.Maps:
		solveReference(args[1], number(args[2]))
	case len(args) == 1 && args[0] == sim.Record:
		doubtRecord()
	case len(args) == 2 && args[0] == sim.Record && args[1] == sim.MissesOutput:
		doubtRecord()
		kernel.WriteF64(sim.MissesOutput, read[sim.Peaks](sim.PeaksInput).Gauge.Misses(chance.NewSource(kernel.JobSeed()), sim.Refits)...)
	case len(args) == 2 && args[0] == sim.Fast:
		fastYears(number(args[1]))
	case len(args) == 4 && args[0] == sim.Solve:
		solveYears(number(args[1]), int(number(args[2])), number(args[3]))
	case len(args) == 5 && args[0] == sim.Price:
		priceYears(int(number(args[2])), number(args[4]))
	case len(args) == 4 && args[0] == sim.Full:
		fullYears(number(args[1]), int(number(args[2])), number(args[3]))
	default:
		kernel.Fail("the arguments must be one of: flows FIRST, probe, split, observed, beyond GAUGE FIRST, grid, maps MODE FIRST, record [misses], fast YEARS, solve YEARS COUNTERS FIRST, price YEARS REACHES FIRST FILES, full YEARS COUNTERS FIRST")
	}
}

func ownPilot() sim.Pilot { return (*read[sim.Pilots](sim.PilotsInput))[kernel.Shard()] }

func writePilot(flood sim.Flood) {
	kernel.WriteF64(sim.TilesOutput, flood.Tiles()...)
	kernel.WriteFile(sim.WaterOutput, flood.Keep(false))
}

func siteWithPlots() *sim.Site {
	site := read[sim.Site](sim.SiteInput)
	site.Plots = *read[sim.Plots](sim.PlotsInput)
	return site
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

func solveSplit() {
	site := read[sim.Site](sim.SiteInput)
	writePilot(sim.SolveSplit(*site, sim.NewHazard(site, read[sim.Peaks](sim.PeaksInput)).EventOf(ownPilot().Reference)))
}

func solveObserved() {
	flood := siteWithPlots().SolveEvent(*read[sim.Event](sim.EventInput))
	kernel.WriteF64(sim.DepthsOutput, flood.Depths()...)
	kernel.WriteF64(sim.NearestOutput, flood.NearestLevels()...)
}

func solveBeyond(gauge int, first uint64) {
	site, row := read[sim.Site](sim.SiteInput), int(first+kernel.Shard())
	peak := read[sim.Ladder](sim.LadderInput).Size(row / sim.FloodsPerPeak(len(site.Draws.Reaches)))
	flood, share := sim.NewHazard(site, read[sim.Peaks](sim.PeaksInput)).SolveWithPeak(gauge, peak, row)
	kernel.WriteFile(sim.WaterOutput, flood.Keep(false))
	kernel.WriteF64(sim.ChanceOutput, share)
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
	gauge, source := &read[sim.Peaks](sim.PeaksInput).Gauge, chance.NewSource(kernel.JobSeed())
	limits, refits := gauge.Doubt(source)
	kernel.WriteF64(sim.BeyondOutput, gauge.DoubtBeyond(source)...)
	kernel.WriteF64(sim.LimitsOutput, limits...)
	kernel.WriteF64(sim.RefitsOutput, refits...)
}

func fastYears(count uint64) {
	peaks, portfolio, depths := read[sim.Peaks](sim.PeaksInput), read[damage.Portfolio](sim.BuildingsInput), kernel.Input(sim.DepthsInput)
	source := chance.NewSource(kernel.JobSeed())
	simulate := func(water sim.Water, bandYears []int64) {
		writeTally(sim.Simulate(source, kernel.Shard()*count, count, peaks, portfolio, water))
		kernel.WriteI64(sim.BandYearsOutput, bandYears...)
		var rare []float64
		if kernel.Shard() == 0 {
			rare = sim.InterpolateRare(source, peaks, portfolio, water)
		}
		kernel.WriteF64(sim.RareOutput, rare...)
	}
	if peaks.Mapped {
		water, err := sim.NewMapped(depths, len(portfolio.Buildings))
		check(sim.DepthsInput, err)
		simulate(water, water.BandYears)
		var cents []int64
		if kernel.Shard() == 0 {
			cents = water.PriceMaps(source, portfolio)
		}
		kernel.WriteI64(sim.MapLossOutput, cents...)
		return
	}
	water, err := sim.NewInterpolated(depths, len(portfolio.Buildings))
	check(sim.DepthsInput, err)
	check(sim.ShallowestInput, water.SetShallowest(kernel.Input(sim.ShallowestInput)))
	simulate(water, water.BandYears)
	var chances []float64
	if kernel.Shard() == 0 {
		chances = water.Chances(peaks)
	}
	kernel.WriteF64(sim.ChanceOutput, chances...)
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
