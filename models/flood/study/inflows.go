package study

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// maxShare is the largest that a tributary may be, in times the gauge's flow.
const maxShare = 100

func (f *File) inflows() []inflowFile {
	if f.Inflow == nil {
		return f.Tributaries
	}
	return append([]inflowFile{*f.Inflow}, f.Tributaries...)
}

// ramps reports whether an inflow rises and holds, for want of a column.
func (f inflowFile) ramps() bool {
	_, isColumn := f.Flow.(string)
	return f.Hydrograph == "" && !isColumn
}

// inflows finds the cells and the flows of the [inflow] and each [[tributary]].
func (l *loader) inflows(river *hydro.River) error {
	river.Inflows = nil
	add := func(name string, f inflowFile) error {
		cells, err := l.inflowCells(f, river.Terrain.Bed)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		flow, err := l.inflowSeries(f)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		river.Inflows = append(river.Inflows, hydro.Inflow{Cells: cells, Flow: flow})
		return nil
	}
	if l.file.Inflow != nil {
		main := *l.file.Inflow
		if main.Share == nil && main.Flow == nil {
			main.Share = new(1.0)
		}
		if err := add("inflow", main); err != nil {
			return err
		}
	}
	for i, tributary := range l.file.Tributaries {
		if err := add(fmt.Sprint("tributary ", i+1), tributary); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) inflowCells(f inflowFile, bed []float64) ([]int, error) {
	switch {
	case f.Point == nil:
		cells, err := l.riverCells(f.stretch, bed)
		if err == nil {
			cells, err = l.betweenNewBanks(cells, bed)
		}
		if err == nil && f.From == nil {
			err = l.checkOneChannel(f.Edge, cells, bed)
		}
		return cells, err
	case len(f.Point) != 2 || f.stretch != stretch{}:
		return nil, errors.New("give either an edge, or point = [x, y]")
	}
	at := point{f.Point[0], f.Point[1]}
	if cell, inside := l.cellAt(at); inside && bed[cell] < hydro.Wall {
		if cell, inside = l.cellOnOwnSide(at, cell); !inside {
			return nil, errors.New("the point lies behind a levee, on land that is too narrow to have a cell; use finer cells")
		}
		return []int{cell}, nil
	}
	return nil, fmt.Errorf("the point has no terrain under it; the terrain covers %s", l.Frame.Extent())
}

// betweenNewBanks leaves out the cells that a scenario has raised or walled off at the ends of an inflow's stretch, since each gets an equal share
// of the flow. It refuses a stretch that they part: the terrain cannot say which side is the river.
func (l *loader) betweenNewBanks(cells []int, bed []float64) ([]int, error) {
	before, lowest := l.baseline.Site.River.Terrain.Bed, lowestOf(bed, cells)
	isBank := func(cell int) bool { return bed[cell]-before[cell] > max(bed[lowest]-before[lowest], 0)+lowestLevee }
	for isBank(cells[0]) {
		cells = cells[1:]
	}
	for isBank(cells[len(cells)-1]) {
		cells = cells[:len(cells)-1]
	}
	walled := func(a, b int) bool { return l.wallBetween(a, b) > max(bed[a], bed[b])+lowestLevee }
	if len(cells) > 1 && cells[0] != lowest && walled(cells[0], cells[1]) {
		cells = cells[1:]
	}
	if last := len(cells) - 1; last > 0 && cells[last] != lowest && walled(cells[last-1], cells[last]) {
		cells = cells[:last]
	}
	for i, cell := range cells[1:] {
		if isBank(cell) || walled(cells[i], cell) {
			return nil, fmt.Errorf("the scenario raises %s, so part of the flow would enter behind that bank; keep from and to on the river's side of it", l.Place(cell))
		}
	}
	return cells, nil
}

// checkOneChannel refuses a whole edge that is more than a river, since each of its cells gets an equal share of the flow.
func (l *loader) checkOneChannel(edge string, cells []int, bed []float64) error {
	const lowestBank, highestPlain = 1, 3 // metres
	lowest := slices.Index(cells, lowestOf(bed, cells))
	for _, step := range []int{-1, 1} {
		bank := bed[cells[lowest]]
		for i := lowest; i >= 0 && i < len(cells); i += step {
			bank = max(bank, bed[cells[i]])
			if bank > bed[cells[i]]+lowestBank || bank > bed[cells[lowest]]+highestPlain {
				return fmt.Errorf("the whole %s edge would put part of the flow on a hillside or behind a bank, as at %s; say where the channel is, with from and to. Its lowest cell is at %s",
					edge, l.Place(cells[i]), l.Place(cells[lowest]))
			}
		}
	}
	return nil
}

func (l *loader) inflowSeries(f inflowFile) (hydro.Series, error) {
	ramp := float64(l.file.Hydraulics.RampHours * hour)
	switch {
	case f.Flow != nil && f.Share == nil && f.Hydrograph == "":
		return l.fixedFlow(f.Flow, ramp)
	case f.Flow != nil || f.Share == nil:
		return nil, errors.New("give either flow, which is the same in every flood, or share, which is its part of each year's peak")
	case l.file.leads(Sea) || l.file.leads(Rain):
		return nil, fmt.Errorf("the %s sets the size of each year's flood, so give this a flow of its own, or the river's peaks in [flows]", l.file.origins()[0])
	}
	if err := checkBounds(bound{"share", *f.Share, 1e-6, maxShare}); err != nil || f.Hydrograph == "" {
		return hydro.Series{{}, {Seconds: ramp, PerSize: *f.Share}}, err
	}
	shape, err := l.column("hydrograph", f.Hydrograph, flowRate)
	if err != nil {
		return nil, err
	}
	series, peak := l.fixed(shape), slices.Max(shape)
	if peak == 0 {
		return nil, fmt.Errorf("the hydrograph %s is all zero", f.Hydrograph)
	}
	for i := range series {
		series[i].Base, series[i].PerSize = 0, *f.Share*(shape[i]/peak)
	}
	if l.SizeAsWritten == nil {
		l.SizeAsWritten = new(peak / *f.Share)
	}
	return series, nil
}

func (l *loader) fixedFlow(flow any, ramp float64) (hydro.Series, error) {
	if name, isColumn := flow.(string); isColumn {
		flows, err := l.column("flow", name, flowRate)
		if err != nil {
			return nil, err
		}
		return l.fixed(flows), nil
	}
	value, isNumber := number(flow)
	if !isNumber {
		return nil, errors.New("flow must be a number, or the name of a column")
	}
	unit, err := flowUnit(l.file.Flows.Unit)
	if err != nil {
		return nil, err
	}
	return hydro.Series{{}, {Seconds: ramp, Base: unit.toSI(value)}}, checkBounds(bound{"flow", value, 0, maxFlow / unit.SI})
}
