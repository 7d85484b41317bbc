package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// Unless a study sets a duration, a flood runs for usualHours, and then for as long
	// as it takes to settle. The limit ends a flood that never does.
	usualHours, longestFillingHours = 12, 96
	// usualDryDepth is 0.003 ft.
	usualDryDepth = 0.0009144
)

func (l *loader) river() error {
	f := l.file
	river := &l.baseline.Site.River

	h := f.Hydraulics
	river.Settings = hydro.Settings{Manning: h.ManningN, Alpha: h.Alpha, DryDepth: usualDryDepth}
	hours, most := float64(usualHours), float64(longestFillingHours)
	if h.DurationHours != nil {
		hours, most = *h.DurationHours, *h.DurationHours
	}
	river.Seconds, river.MostSeconds, river.Steady = hours*3600, most*3600, true
	if h.DryDepth != nil {
		river.Settings.DryDepth = l.elevation.toSI(*h.DryDepth)
	}
	if err := checkBounds(
		bound{"hydraulics.manning_n", h.ManningN, 0.005, 1},
		bound{"hydraulics.alpha", h.Alpha, 0.05, 0.7},
		bound{"hydraulics.dry_depth, in metres,", river.Settings.DryDepth, 0.00001, 0.1},
		bound{"hydraulics.duration_hours", hours, 0.01, 1000},
		bound{"hydraulics.ramp_hours", h.RampHours, 0.001, hours},
	); err != nil {
		return err
	}
	return l.openEdges(river)
}

// openEdges finds the inlets and outlets on the river's terrain.
func (l *loader) openEdges(river *hydro.River) error {
	inlets, err := l.file.Inflow.cells(l.Frame, river.Terrain.Bed)
	if err != nil {
		return fmt.Errorf("inflow: %w", err)
	}
	river.Inflows = []hydro.Inflow{{Cells: inlets, Flow: hydro.Series{{}, {Seconds: l.file.Hydraulics.RampHours * 3600, PerSize: 1}}}}
	if len(l.file.Outflows) == 0 {
		return errors.New("there is no [[outflow]], so the water could not leave")
	}
	taken := map[int]bool{}
	for _, cell := range inlets {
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
