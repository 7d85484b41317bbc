package study

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/units"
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
		cells, err := l.works().InflowCells(f.Stretch, f.Point, river.Terrain.Bed)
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

func (l *loader) inflowSeries(f inflowFile) (hydro.Series, error) {
	ramp := float64(l.file.Hydraulics.RampHours * units.Hour)
	switch {
	case f.Flow != nil && f.Share == nil && f.Hydrograph == "":
		return l.fixedFlow(f.Flow, ramp)
	case f.Flow != nil || f.Share == nil:
		return nil, errors.New("give either flow, which is the same in every flood, or share, which is its part of each year's peak")
	case l.file.leads(Sea) || l.file.leads(Rain):
		return nil, fmt.Errorf("the %s sets the size of each year's flood, so give this a flow of its own, or the river's peaks in [flows]", l.file.origins()[0])
	}
	if err := units.Within("share", *f.Share, 1e-6, maxShare); err != nil || f.Hydrograph == "" {
		return hydro.Series{{}, {Seconds: ramp, PerSize: *f.Share}}, err
	}
	shape, err := l.column("hydrograph", f.Hydrograph, units.FlowRate)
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
		flows, err := l.column("flow", name, units.FlowRate)
		if err != nil {
			return nil, err
		}
		return l.fixed(flows), nil
	}
	value, isNumber := number(flow)
	if !isNumber {
		return nil, errors.New("flow must be a number, or the name of a column")
	}
	unit, err := units.OfFlow(l.file.Flows.Unit)
	if err != nil {
		return nil, err
	}
	return hydro.Series{{}, {Seconds: ramp, Base: unit.ToSI(value)}}, units.Within("flow", value, 0, units.MaxFlow/unit.SI)
}
