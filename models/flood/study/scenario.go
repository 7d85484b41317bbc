package study

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// maxScenarios is enough for a sweep. Each keeps its years in memory until the report is written.
const maxScenarios = 50

// maxTerrainCells, over the baseline and each scenario with earthworks, take 10 GiB.
const maxTerrainCells = 1_300_000_000

// scenarioName is safe as a folder's name on every system.
var scenarioName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,39}$`)

func (l *loader) scenarios() error {
	if len(l.file.Scenarios) > maxScenarios {
		return fmt.Errorf("%d scenarios are more than the limit of %d", len(l.file.Scenarios), maxScenarios)
	}
	terrains := 1
	for _, f := range l.file.Scenarios {
		if f.Terrain != "" || len(f.Levees) > 0 {
			terrains++
		}
	}
	if most := maxTerrainCells / l.Frame.Cells(); terrains > most {
		return fmt.Errorf("a terrain of this size can have at most %d scenarios with earthworks; run the others as a second study, with the same seed", most-1)
	}
	l.Scenarios = []Scenario{l.baseline}
	for _, f := range l.file.Scenarios {
		s, err := l.scenario(f)
		if err != nil {
			return fmt.Errorf("scenario %q: %w", f.Name, err)
		}
		l.Scenarios = append(l.Scenarios, s)
	}
	return nil
}

func (l *loader) scenario(f scenarioFile) (Scenario, error) {
	s := l.baseline
	s.Name = f.Name
	if !scenarioName.MatchString(f.Name) {
		return s, errors.New("its name becomes a folder, so use up to 40 letters, digits, - and _")
	}
	if slices.ContainsFunc(l.Scenarios, func(other Scenario) bool { return strings.EqualFold(other.Name, f.Name) }) {
		return s, errors.New("the name is taken")
	}
	for _, change := range []func(scenarioFile, *Scenario) error{
		l.replaceMaps, l.replaceTerrain, l.buildLevees, l.raiseSea, l.reopenEdges, l.mendReaches, l.addCulverts,
		l.raiseFloors, l.scaleValues, l.removeBuildings, l.scaleFlows,
	} {
		if err := change(f, &s); err != nil {
			return s, err
		}
	}
	if len(s.Changes) == 0 {
		return s, errors.New("it changes nothing; give it a levee, terrain, maps, raise_floors, remove_where, value_factor, fragility, a culvert, sea_rise or flow_factor")
	}
	return s, nil
}

func (l *loader) replaceTerrain(f scenarioFile, s *Scenario) error {
	if f.Terrain == "" {
		return nil
	}
	var terrain hydro.Terrain
	err := l.onFrame("terrain", f.Terrain, func(r *grid.Raster) (err error) {
		_, terrain, err = l.terrainOf(f.Terrain, r)
		return err
	})
	if err != nil {
		return err
	}
	s.Site.River.Terrain = terrain
	s.Changes = append(s.Changes, "terrain from "+f.Terrain)
	s.Site.Plots, err = l.plotsOn(&terrain)
	return err
}

// reopenEdges finds the ways in and out again, and what starts under water, once the land and the sea are the scenario's.
func (l *loader) reopenEdges(f scenarioFile, s *Scenario) error {
	if f.Terrain == "" && len(f.Levees) == 0 && f.SeaRise == 0 {
		return nil
	}
	return l.openEdges(&s.Site.River)
}

func (l *loader) scaleFlows(f scenarioFile, s *Scenario) error {
	if f.FlowFactor == nil {
		return nil
	}
	if l.file.leads(Rain) {
		return errors.New("flow_factor scales a river's peaks, and this study draws none")
	}
	if s.Peaks.Gauge.Levels {
		return errors.New("flow_factor scales a river's peaks, and this study draws sea levels; use sea_rise")
	}
	written, uncertain := f.FlowFactor.([]any)
	if !uncertain {
		written = []any{f.FlowFactor, f.FlowFactor, f.FlowFactor}
	}
	var factors []float64
	for _, factor := range written {
		if factor, isNumber := number(factor); isNumber {
			factors = append(factors, factor)
		}
	}
	if len(written) != 3 || len(factors) != 3 || !slices.IsSorted(factors) || !(factors[0] > 0 && factors[2] <= 10) {
		return errors.New("flow_factor must be a number above 0 and up to 10, or three: [least, likeliest, most]")
	}
	s.Peaks.Factor = chance.Triangle{Min: factors[0], Mode: factors[1], Max: factors[2]}
	change := fmt.Sprintf("flows × %v", factors[1])
	if uncertain {
		change += fmt.Sprintf(" (%v to %v)", factors[0], factors[2])
	}
	s.Changes = append(s.Changes, change)
	mean := sum(factors) / 3
	if l.Mode == sim.Fast && factors[0] < factors[2] && slices.ContainsFunc(s.Site.River.Inflows, hasFixedFlow) {
		return errors.New(`fast mode cannot draw a flow_factor for an inflow that has a flow of its own; set mode = "full", or give one number`)
	}
	s.Site.River.ScaleFixedFlows(mean)
	if l.Mode == sim.Fast && l.Ladder.Highest != 0 { // or else the scenario gets higher floods of its own
		return l.checkLadderReaches("flows", mean)
	}
	return nil
}

func hasFixedFlow(inflow hydro.Inflow) bool {
	return slices.ContainsFunc(inflow.Flow, func(p hydro.Point) bool { return p.Base != 0 })
}
