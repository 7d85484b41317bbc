// Package sim is what the flood kernel computes for one shard, and the format of
// its inputs. Lengths are in metres and flows in cubic metres a second. A flood's
// size is its peak flow or, on a coast, its peak sea level.
//
// No job that solves a study's floods knows its buildings: it keeps their water as files.
// A flows job solves one flood size in each shard. A years job simulates a run of years in each. In fast mode it reads
// their water from a table of those floods, and in full mode from the files of a job that has solved each year.
// A scenario is the same job with other
// inputs and the same seed. A maps job solves the [References].
// A probe job solves [Pilots], and a split job floods on smaller cells. A record job says how far to
// trust a gauge's record.
//
// The host only does plain arithmetic. Whatever needs a logarithm happens
// here, in WebAssembly, so a study has the same contracts on every platform.
package sim

import (
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// The kernel's first argument. Fast, Solve, Price and Full take the years in a shard as a second. Solve and Full then take the counters in a word and the
// number of their first year. Price takes the number of reaches, of its first year, and of the files in a shard. Flows takes the number of its first rung. Maps takes the mode, and the number of its first reference.
const (
	Flows  = "flows"
	Grid   = "grid"
	Record = "record"
	Maps   = "maps"
	Probe  = "probe"
	Split  = "split"
	Fast   = "fast"
	Full   = "full" // is Solve and Price in one shard, and keeps no flood
	Solve  = "solve"
	Price  = "price"

	Observed = "observed" // solves an Event for a row of DepthsOutput and of NearestOutput
	Beyond   = "beyond"   // solves one flood of a peak of BeyondOutput, for WaterOutput and ChanceOutput
)

// The kernel's inputs.
const (
	SiteInput       = "site"       // Site, for all but Record, Fast and Price
	LadderInput     = "ladder"     // Ladder, for Flows and Beyond
	PilotsInput     = "pilots"     // Pilots, for Probe
	EventInput      = "event"      // Event, for Grid
	PeaksInput      = "peaks"      // Peaks, for all but Flows and Grid
	BuildingsInput  = "buildings"  // damage.Portfolio, for Fast, Price and Full
	PlotsInput      = "plots"      // Plots, for Price, Full and Observed
	FloodsInput     = "floods"     // for Price: the files of a Solve job
	DepthsInput     = "depths"     // for Fast: see EncodeDepths
	ShallowestInput = "shallowest" // for Fast, unless it has flood maps: see EncodeShallowest
	MarksInput      = "marks"      // for Solve and Full: see Marks
)

// The kernel's outputs.
const (
	WaterOutput   = "water"   // a file. Flows, Maps, Split, Probe and Beyond: see Kept. Solve: see keptYear
	DepthsOutput  = "depths"  // Observed: the flow, then the water above each point's ground
	NearestOutput = "nearest" // Observed: the level of the water that is nearest to each point
	WetOutput     = "wet"     // Flows: a bit for each cell, lowest bit first; with a sub-grid, as MapOutput
	TilesOutput   = "tiles"   // Flows, Maps, Probe and Split: the cubic metres in each tile of the grid, north row first
	ChanceOutput  = "chance"  // Flows and Maps: that of a year passing the flood's size. The first shard of Fast: see Interpolated.Chances
	BalanceOutput = "balance" // Flows, Maps, Grid, Solve and Full: see ReadBalance
	ReachedOutput = "reached" // Flows, Maps and Grid, if rain falls on a sub-grid: a bit for each cell that is wet without it
	GridOutput    = "grid"    // Grid: each cell's Flooded depth, as two f32 in a word, the first lowest
	SpeedOutput   = "speed"   // Grid: each cell's speed, in the same way
	HistoryOutput = "history" // Grid: see hydro.Record
	PassageOutput = "passage" // Grid: see Flood.Passages

	MapOutput     = "map"      // Maps: each cell's Code, four in a word, the first lowest
	MapLossOutput = "map_loss" // the first shard of Fast, with flood maps: the cents of one map in each of MapDraws
	RareOutput    = "rare"     // the first shard of Fast: the chance that a rare year stands for, and its cents

	LimitsOutput = "limits" // Record: a return period, its peak, that peak's low and high limit, and its expected chance
	RefitsOutput = "refits" // Record: the chance of passing each of RecordMarks peaks, by the gauge's own fit and then by each refit
	MissesOutput = "misses" // Record, with this as an argument: see [Gauge.Misses]
	BeyondOutput = "beyond" // Record: BeyondMarks peaks from the last of those upward, and then each refit's chances of passing them

	BuildingLossOutput = "building_loss" // cents, whose sum over the number of years is the average
	SquaresOutput      = "loss_squares"  // likewise, of each year's cents squared
	WorstYearsOutput   = "worst_years"   // cents, year and flow

	BuildingYearsOutput = "building_years" // Fast: years in which each building lost something
	YearLossOutput      = "year_loss"      // Fast: cents, for each of the first TabledYears
	BandYearsOutput     = "band_years"     // Fast: years below the first flow, between each two, and above the last

	// Full mode's years have weights, so no output of theirs has the name of one that a script might count or average.
	WeightedYearsOutput  = "weighted_years"  // for each of the first TabledSolvedYears: see YearWeight
	WeightedFloodsOutput = "weighted_floods" // for each of their floods: see FloodWeight
	WeightOutput         = "weight"          // of all floods, with WeightUnit for 1
	BuildingWeightOutput = "building_weight" // of those in which each building lost something
	ReachWeightOutput    = "reach_weight"    // of those in which each reach failed
	DepthWeightOutput    = "depth_weight"    // of those between each two marks: see Marks and Counters
	SampleWeightOutput   = "sample_weight"   // the same, by replicate: see Sample
	ReachLossOutput      = "reach_loss"      // the part of BuildingLossOutput that each reach's failures added
	FloodsOutput         = "floods"          // how many were solved
	UnrestOutput         = "unrest"          // see Unrest
	LateOutput           = "late"            // see LateLosses
)

// TabledYears is how many years' losses are kept one by one: as many as a
// concat output is sure to hold.
const TabledYears = 8_000_000

// Site is a river, and where its buildings stand.
type Site struct {
	River hydro.River
	Plots []Plot // in the portfolio's order. They are no part of its bytes, so that no flood depends on them.
	// Film is a depth that is no flood. If it is the Runoff that rain puts on every cell, it holds only where nothing else brings water.
	Film   float64
	Runoff bool
	Draws  Draws
}

// WetDepth returns the depth up to which a cell counts as dry, unless the Film does not hold there.
func (s *Site) WetDepth() float64 { return max(s.Film, damage.WetDepth) }

// Plots is those of a Site, as an input of their own.
type Plots []Plot

// Plot is the ground under a building.
type Plot struct {
	hydro.Spot
	Ground float64
}

// Gauge is what is known of the annual peak, in the unit of its source.
type Gauge struct {
	Frequency chance.Frequency // only the family counts, if there is a Record
	Record    []float64        // annual peaks, sorted upward
	Years     int              // that the Frequency rests on, if there is no Record; 0 if unknown
	Unit      float64          // cubic metres a second, or metres, in that unit
	Levels    bool             // whether the peaks are sea levels, and not flows or depths of rain
}

// Fitted returns the distribution in the unit of its source.
func (g *Gauge) Fitted() chance.Frequency {
	if len(g.Record) == 0 {
		return g.Frequency
	}
	return chance.Fit(g.Frequency.Family, g.Record)
}

// Peaks decides each year's flow.
type Peaks struct {
	Gauge  Gauge
	Factor chance.Triangle // a scenario's change to every flow
	Mapped bool            // whether DepthsInput is flood maps, whose sizes are return periods; the rest is then unused
}
