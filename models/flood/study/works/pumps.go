package works

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	maxPumps = 500
	// deepestSump, in metres, is deeper than any flood stands.
	deepestSump = 50
	// maxCapacity, in m³/s, is above that of the largest station.
	maxCapacity = 1000
	// In metres: how far above its stop level a pump has its whole capacity, by default and at least, and its greatest lift.
	usualPumpRange, leastPumpRange, maxLift = 0.3, 0.05, 100
	// A sump is wide enough to be fed with sumpFlow, in m²/s, along its rim, and has at most widestSump cells from its middle to there.
	sumpFlow, widestSump = 0.25, 8
)

// PumpFile is a table [[pump]] of a study file.
type PumpFile struct {
	Ends     [][]float64 `toml:"ends"`
	Capacity float64     `toml:"capacity"`
	Stop     *float64    `toml:"stop"`
	Start    *float64    `toml:"start"`
	MostLift *float64    `toml:"most_lift"`
}

// LayPumps must follow layCulverts, since each pump is one more culvert.
func (g *Ground) LayPumps(site *sim.Site, files []PumpFile) error {
	if len(files) > maxPumps {
		return fmt.Errorf("%d pumps are more than the limit of %d", len(files), maxPumps)
	}
	for i, f := range files {
		pumped, err := g.pump(f, &site.River.Terrain)
		if err != nil {
			return fmt.Errorf("pump %d: %w", i+1, err)
		}
		site.River.Culverts = append(site.River.Culverts, pumped)
	}
	return nil
}

func (g *Ground) pump(f PumpFile, terrain *hydro.Terrain) (c hydro.Culvert, err error) {
	middle, err := g.link(f.Ends, terrain.Bed)
	if err != nil {
		return c, err
	}
	if err := g.checkEndsAreInTheBed(middle, terrain.Bed); err != nil {
		return c, err
	}
	unit, err := units.OfFlow(g.FlowUnit)
	if err != nil {
		return c, fmt.Errorf("its capacity needs a unit: %w", err)
	}
	if f.Capacity == 0 {
		return c, errors.New("give its capacity, in flows.unit")
	}
	height := func(written *float64, otherwise float64) float64 {
		if written == nil {
			return otherwise
		}
		return g.Height.ToSI(*written)
	}
	c.FromInvert, c.ToInvert = terrain.Bed[middle.From], terrain.Bed[middle.To]
	p := &c.Pump
	p.Capacity, p.Stop, p.MostLift = unit.ToSI(f.Capacity), height(f.Stop, c.FromInvert), height(f.MostLift, 0)
	p.Start = height(f.Start, p.Stop+usualPumpRange)
	if err := cmp.Or(
		units.Within("capacity, in m³/s,", p.Capacity, 0.001, maxCapacity),
		units.Within("the height of stop above the intake's ground, in metres,", p.Stop-c.FromInvert, -offGround, deepestSump),
		units.Within("the height of start above stop, in metres,", p.Start-p.Stop, leastPumpRange, deepestSump),
		units.Within("most_lift, in metres,", height(f.MostLift, maxLift), 0.1, maxLift),
	); err != nil {
		return c, err
	}
	intake, outlet := g.sump(middle.From, middle.To, p.Capacity, terrain), g.sump(middle.To, middle.From, p.Capacity, terrain)
	for i, cell := range intake {
		c.Links = append(c.Links, hydro.Link{From: cell, To: outlet[i%len(outlet)]})
	}
	return c, nil
}

// sump returns the cells around one of a pump's ends that share its flow, nearest first. One small cell could not bring it all.
func (g *Ground) sump(end, otherEnd int, capacity float64, terrain *hydro.Terrain) []int {
	radius := min(capacity/sumpFlow/(2*math.Pi)/terrain.CellSize, widestSump)
	cells := slices.Sorted(maps.Keys(g.basinAround(end, terrain.Bed, terrain.Bed[end]+lowestLevee, 2*radius)))
	slices.SortStableFunc(cells, func(a, b int) int { return cmp.Compare(g.Frame.Apart(a, end), g.Frame.Apart(b, end)) })
	return slices.DeleteFunc(cells, func(cell int) bool {
		return g.Frame.Apart(cell, end) > radius || g.Frame.Apart(cell, end) >= g.Frame.Apart(cell, otherEnd)
	})
}
