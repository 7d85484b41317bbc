package study

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A river's usual flow lies between these shares of its peak in a yearly flood. The first suits a flashy creek, and the second a large river.
const leastCalmShare, mostCalmShare = 0.02, 0.25

// largeTide is a range, in metres, that the tides of most coasts stay within.
const largeTide = 4

// A CalmDay is the baseline's water when there is no flood.
type CalmDay struct {
	Flows []hydro.Point // one for each inflow, where the size is that of the yearly flood
	// Sea and Surge are as in [hydro.Sea].
	Sea, Surge hydro.Series
	// HighestPool, unless it is nil, lowers the level at which water that is cut off from the sea starts.
	HighestPool *float64
}

// Calm is what a study's files say of a calm day. They describe floods, so they may only put it between two.
type Calm struct {
	Low, High CalmDay
	// Keys would make those the same. There are none if they are.
	Keys []string
	// Beyond those lie two less likely readings of the inflows: that they are usually Dry, and that one which never falls is not in flood at all.
	Dry, Steady []hydro.Point
	// FarEbb is the low day with a lower low water, if the table shows no tide. Its lowest row may then be the mean sea, or a high tide.
	FarEbb *CalmDay
}

const calmLevelKey = "the level of an ordinary high tide as sea.calm_level"

// KeysWithTide returns those that would also settle how far the sea ebbs.
func (c *Calm) KeysWithTide() []string {
	others := slices.DeleteFunc(slices.Clone(c.Keys), func(key string) bool { return key == calmLevelKey })
	return append(others, "a column of the ordinary tide, or of one level if the coast has none, as sea.tide")
}

func (l *loader) calm(river *hydro.River) error {
	c := &l.Calm
	for i, inflow := range l.file.inflows() {
		flows, err := l.calmFlows(inflow, river.Inflows[i].Flow)
		if err != nil {
			return err
		}
		for reading, day := range []*[]hydro.Point{&c.Dry, &c.Low.Flows, &c.High.Flows, &c.Steady} {
			*day = append(*day, flows[reading])
		}
	}
	if !slices.Equal(c.Low.Flows, c.High.Flows) {
		c.Keys = append(c.Keys, "each inflow's usual flow as its calm_flow")
	}
	if l.file.Sea == nil {
		return nil
	}
	return l.calmSea(river)
}

// calmFlows returns an inflow's on the dry, the low, the high and the steady day.
func (l *loader) calmFlows(f inflowFile, flood hydro.Series) ([]hydro.Point, error) {
	always := func(flow float64) []hydro.Point { return slices.Repeat([]hydro.Point{{Base: flow}}, 4) }
	if f.CalmFlow != nil {
		unit, err := flowUnit(l.file.Flows.Unit)
		if err != nil {
			return nil, fmt.Errorf("calm_flow: %w", err)
		}
		return always(unit.toSI(*f.CalmFlow)), checkBounds(bound{"calm_flow", *f.CalmFlow, 0, maxFlow / unit.SI})
	}
	flow := extremesOf(flood)
	least, most := leastCalmShare*flow.most, mostCalmShare*flow.most
	switch {
	case f.Flow == nil:
		return []hydro.Point{{}, {PerSize: least}, {PerSize: most}, {PerSize: most}}, nil
	case f.ramps():
		flow.least = flow.most
	case flow.least > 0 && flow.least <= most: // the column shows the river before or after its flood
		return always(max(flow.least, least)), nil
	}
	return []hydro.Point{{}, {Base: least}, {Base: most}, {Base: max(flow.least, most)}}, nil
}

func (l *loader) calmSea(river *hydro.River) (err error) {
	f, c, storm := l.file.Sea, &l.Calm, l.levelsAsWritten(&river.Sea)
	levels, high, known := storm, highTideOf(storm), true
	switch {
	case f.Tide != "" && f.CalmLevel != nil:
		return errors.New("sea.tide is the sea of a calm day already; delete sea.calm_level")
	case f.Tide != "":
		var tide []float64
		if tide, err = l.levels("sea.tide", f.Tide); err == nil {
			levels, high = l.fixed(tide), slices.Max(tide)
		}
	case f.CalmLevel != nil:
		high, err = l.elevation.toSI(*f.CalmLevel), checkBounds(l.elevation.aboveDatum("sea.calm_level", *f.CalmLevel))
	case l.file.seaDrives(): // its column holds a storm, whose lull could pass for an ebb
		high, known = storm[0].Base, false
	default:
		known = highestOf(storm)-high <= sameLevel
	}
	if err != nil {
		return err
	}
	until, lowest := hydro.SettlingEnd(max(river.Seconds, river.MostSeconds)), extremesOf(levels).least
	c.Low.Sea = ordinaryTide(levels, high, until)
	showsOnlyASurge := highestOf(storm)-lowest >= leastTide && deepestEbb(storm) < leastTide
	if f.Tide == "" && showsOnlyASurge {
		mean := min(lowest, high-largeTide/2)
		tide := hydro.Series{{Base: mean}, {Seconds: TideSeconds / 4, Base: high}, {Seconds: TideSeconds * 3 / 4, Base: mean - (high - mean)}}
		c.FarEbb = &CalmDay{Sea: ordinaryTide(tide, high, until), HighestPool: &mean}
	}
	if c.High.Sea = c.Low.Sea; known {
		return nil
	}
	c.High.Sea, c.Keys = ebbing(storm), append(c.Keys, calmLevelKey)
	if l.file.seaDrives() { // its tide may make nearly all of the yearly level
		c.High.Sea, c.High.Surge = ebbing(river.Sea.Level), river.Sea.Surge
	}
	return nil
}

// AtLowWater returns the day with a sea that stays there. Lagoons start there too, or their draining would hide a lake's filling.
func (d CalmDay) AtLowWater() CalmDay {
	low := extremesOf(d.Sea).least
	return CalmDay{Flows: d.Flows, Sea: hydro.Series{{Base: low}}, HighestPool: &low}
}

// HighTide returns its highest level, given the yearly flood's size.
func (d CalmDay) HighTide(size float64) float64 {
	return highestOf((&hydro.Sea{Level: d.Sea, Surge: d.Surge}).Levels(size))
}

// HasTide reports whether its sea moves.
func (d CalmDay) HasTide() bool { return len(d.Sea) > 1 }

// InTheSea counts the buildings whose ground an ordinary high tide can reach in a scenario.
func (s *Study) InTheSea(scenario int) (buildings int) {
	site := &s.Scenarios[scenario].Site
	if len(site.River.Sea.Cells) == 0 {
		return 0
	}
	level := highestOf(s.Calm.Low.Sea) + site.River.Sea.Rise
	wet := site.River.Terrain.Below(level, site.River.Sea.Cells)
	for row, plot := range site.Plots {
		if wet[plot.Cell] && plot.Ground < level && s.Scenarios[scenario].ValueFactor(row) > 0 {
			buildings++
		}
	}
	return buildings
}
