package study

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// No land is higher or lower, in feet or metres. Beyond lie markers for missing data.
	maxElevation, minElevation = 30_000, -2_000
	// maxCoordinate is several times round the Earth, in feet.
	maxCoordinate = 1e9
	// A smaller cell is almost surely in degrees.
	minCellSize = 0.1
	// Unless a study sets a duration, a flood runs for usualHours, and then for as long
	// as it takes to reach the outflow. The limit ends a flood that never does.
	usualHours, longestFillingHours = 12, 96
	// usualDryDepth is 0.003 ft.
	usualDryDepth = 0.0009144
)

func (l *loader) river() error {
	f := l.file
	var err error
	if l.Length, err = lengthUnit("terrain.unit", f.Terrain.Unit); err != nil {
		return err
	}
	if l.elevation, err = lengthUnit("terrain.elevation_unit", cmp.Or(f.Terrain.ElevationUnit, f.Terrain.Unit)); err != nil {
		return err
	}
	river := &l.baseline.Site.River
	if l.Frame, river.Terrain, err = l.readTerrain("terrain.file", f.Terrain.File); err != nil {
		return err
	}
	if err := l.readProjection(); err != nil {
		return err
	}

	h := f.Hydraulics
	river.Settings = hydro.Settings{Manning: h.ManningN, Theta: h.Theta, Alpha: h.Alpha, DryDepth: usualDryDepth}
	hours, most := float64(usualHours), float64(longestFillingHours)
	if h.DurationHours != nil {
		hours, most = *h.DurationHours, *h.DurationHours
	}
	river.RampSeconds, river.Seconds, river.MostSeconds = h.RampHours*3600, hours*3600, most*3600
	if h.DryDepth != nil {
		river.Settings.DryDepth = l.elevation.toSI(*h.DryDepth)
	}
	if err := checkBounds(
		bound{"hydraulics.manning_n", h.ManningN, 0.005, 1},
		bound{"hydraulics.theta", h.Theta, 0.5, 1},
		bound{"hydraulics.alpha", h.Alpha, 0.05, 0.7},
		bound{"hydraulics.dry_depth, in metres,", river.Settings.DryDepth, 0.00001, 0.1},
		bound{"hydraulics.duration_hours", hours, 0.01, 1000},
		bound{"hydraulics.ramp_hours", h.RampHours, 0.001, hours},
	); err != nil {
		return err
	}
	return l.openEdges(river)
}

func (l *loader) readTerrain(key, name string) (grid.Frame, hydro.Terrain, error) {
	text, err := l.folder.text(key, name)
	if err != nil {
		return grid.Frame{}, hydro.Terrain{}, err
	}
	g, err := grid.Parse(name, text)
	if err != nil {
		return grid.Frame{}, hydro.Terrain{}, err
	}
	if g.CellSize < minCellSize {
		return g.Frame, hydro.Terrain{}, fmt.Errorf("%s: cells of %v look like degrees; project the grid with gdalwarp -t_srs", name, g.CellSize)
	}
	for i, value := range g.Values {
		if value < minElevation || value > maxElevation {
			return g.Frame, hydro.Terrain{}, fmt.Errorf("%s: %v in row %d, column %d is no elevation; if it marks missing data, declare it as NODATA_value",
				name, value, 1+i/g.Columns, 1+i%g.Columns)
		}
		g.Values[i] = orElse(l.elevation.toSI(value), hydro.Wall)
	}
	return g.Frame, hydro.Terrain{Columns: g.Columns, Rows: g.Rows, CellSize: l.Length.toSI(g.CellSize), Bed: g.Values}, nil
}

// linearUnit finds the unit that closes a PROJCS: the one after its parameters.
var linearUnit = regexp.MustCompile(`(?s)PROJECTION\[.*?UNIT\["([^"]*)",\s*([\d.]+)`)

// readProjection keeps the terrain's .prj file for the maps, and checks the
// declared unit against it.
func (l *loader) readProjection() error {
	name := withExtension(l.file.Terrain.File, ".prj")
	l.Projection, _ = l.folder.text("terrain.file", name) // it is optional
	if bytes.HasPrefix(l.Projection, []byte("GEOGCS")) {
		return fmt.Errorf("%s says that the terrain is in degrees; project it with gdalwarp -t_srs", name)
	}
	if match := linearUnit.FindSubmatch(l.Projection); match != nil {
		const surveyFootSlack = 1e-5
		if metres, err := strconv.ParseFloat(string(match[2]), 64); err == nil && math.Abs(metres-l.Length.SI) > surveyFootSlack {
			return fmt.Errorf("terrain.unit is %q, but %s says %q; if only the heights differ, set terrain.elevation_unit", l.Length.Name, name, match[1])
		}
	}
	return nil
}

// openEdges finds the inlets and outlets on the river's terrain.
func (l *loader) openEdges(river *hydro.River) error {
	var err error
	if river.Inlets, err = l.file.Inflow.cells(l.Frame, river.Terrain.Bed); err != nil {
		return fmt.Errorf("inflow: %w", err)
	}
	if len(l.file.Outflows) == 0 {
		return errors.New("there is no [[outflow]], so the water could not leave")
	}
	taken := map[int]bool{}
	for _, cell := range river.Inlets {
		taken[cell] = true
	}
	river.Outlets = nil
	for i, out := range l.file.Outflows {
		cells, err := out.cells(l.Frame, river.Terrain.Bed)
		if err = cmp.Or(err, checkBounds(bound{"slope", out.Slope, 1e-6, 0.5})); err != nil {
			return fmt.Errorf("outflow %d: %w", i+1, err)
		}
		before := len(river.Outlets)
		for _, cell := range cells {
			if !taken[cell] { // as at a corner that two edges share
				taken[cell] = true
				river.Outlets = append(river.Outlets, hydro.Outlet{Cell: cell, Slope: out.Slope})
			}
		}
		if len(river.Outlets) == before {
			return fmt.Errorf("outflow %d: its cells already belong to the inflow or to another outflow", i+1)
		}
	}
	return nil
}

// cells returns the cells of the edge whose centres lie in the stretch. Where the
// grid has a margin of missing data, the edge is the first cell with a value.
func (s stretch) cells(frame grid.Frame, bed []float64) ([]int, error) {
	from, to := math.Inf(-1), math.Inf(1)
	if (s.From == nil) != (s.To == nil) {
		return nil, errors.New("give both from and to, or neither for the whole edge")
	}
	if s.From != nil {
		from, to = min(*s.From, *s.To), max(*s.From, *s.To)
	}
	columns, rows := frame.Columns, frame.Rows
	edge := strings.ToLower(s.Edge)
	walk, ok := map[string]struct{ first, along, count, inward, depth int }{
		"north": {0, 1, columns, columns, rows},
		"south": {(rows - 1) * columns, 1, columns, -columns, rows},
		"west":  {0, columns, rows, 1, columns},
		"east":  {columns - 1, columns, rows, -1, columns},
	}[edge]
	if !ok {
		return nil, fmt.Errorf("edge is %q, but must be north, south, east or west", s.Edge)
	}
	var cells []int
	for i := range walk.count {
		position, y := frame.Centre(i, i)
		if edge == "west" || edge == "east" {
			position = y
		}
		for j := 0; j < walk.depth && position >= from && position <= to; j++ {
			if cell := walk.first + i*walk.along + j*walk.inward; bed[cell] < hydro.Wall {
				cells = append(cells, cell)
				break
			}
		}
	}
	if len(cells) == 0 {
		return nil, fmt.Errorf("no cell of the %s edge has its centre between %.10g and %.10g; the terrain covers %s", s.Edge, from, to, frame.Extent())
	}
	return cells, nil
}
