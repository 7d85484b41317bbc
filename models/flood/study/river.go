package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

const (
	// Unless a study sets a duration, a flood runs for usualHours, and then for as long
	// as it takes to settle. The limit ends a flood that never does.
	usualHours, longestFillingHours = 12, hydro.SettlingHours
	// Manning's n lies between glass and dense forest.
	smoothest, roughest = 0.005, 1
	// usualDryDepth is 0.003 ft.
	usualDryDepth = 0.0009144
	// sharedCorners is the cells that an edge has in common with the two beside it.
	sharedCorners = 2
	// usualFilm, in metres, is more than the runoff of a cloudburst on a long, flat slope.
	usualFilm = 0.1
	// MostFloodBytes leaves room in the largest shard for the buildings.
	MostFloodBytes = contract.MaxMemoryBytes - 512<<20
)

func (l *loader) river() error {
	h, river := l.file.Hydraulics, &l.baseline.Site.River
	manning, err := l.manning()
	if err != nil {
		return err
	}
	l.Height, river.Settings = l.elevation, hydro.Settings{Manning: manning, Alpha: h.Alpha, DryDepth: usualDryDepth}
	if h.DryDepth != nil {
		river.Settings.DryDepth = l.elevation.toSI(*h.DryDepth)
	}
	if err := checkBounds(
		bound{"hydraulics.alpha", h.Alpha, 0.05, 0.7},
		bound{"hydraulics.dry_depth, in metres,", river.Settings.DryDepth, 0.00001, 0.1},
	); err != nil {
		return err
	}
	if err := l.readSeries(); err != nil {
		return err
	}
	for _, step := range []func(*hydro.River) error{l.roughness, l.openEdges, l.rain, l.duration, l.calm, l.scaleRain, l.film, l.subgrid} {
		if err := step(river); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) duration(river *hydro.River) error {
	h := l.file.Hydraulics
	hours, most := float64(usualHours), float64(longestFillingHours)
	river.Steady = !l.file.varies()
	switch {
	case !river.Steady:
		hours = l.hours[len(l.hours)-1]
		if most = hours; h.DurationHours == nil && l.stormHasPassed(river) {
			most = hydro.SettlingEnd(hours*hour) / hour
			extendSeries(river)
		}
	case l.file.Sea != nil && l.file.Sea.Tide != "":
		return errors.New("sea.tide does not go with a steady flood, whose sea.level is a number; give the ordinary high tide as sea.calm_level instead, with no hydraulics.series, or name a column in sea.level")
	case l.series != nil:
		return errors.New("nothing reads hydraulics.series; name one of its columns in a hydrograph, a flow, sea.level or rain.rate")
	}
	if h.DurationHours != nil {
		if !river.Steady && *h.DurationHours < hours {
			return fmt.Errorf("hydraulics.duration_hours is %v, which would cut off a series of %v hours; delete the key, so that a flood lasts as long as its series", *h.DurationHours, hours)
		}
		hours, most = *h.DurationHours, *h.DurationHours
	}
	river.Seconds, river.MostSeconds = hours*hour, most*hour
	longestRamp := float64(MaxHours)
	if slices.ContainsFunc(l.file.inflows(), inflowFile.ramps) {
		longestRamp = hours // or the inflow would never reach its peak
	}
	return checkBounds(bound{"hydraulics.duration_hours", hours, 0.01, MaxHours}, bound{"hydraulics.ramp_hours", h.RampHours, 0.001, longestRamp})
}

// film sets the depth up to which a cell counts as dry.
func (l *loader) film(river *hydro.River) error {
	site := &l.baseline.Site
	if least := l.file.Hydraulics.LeastDepth; least != nil {
		site.Film = l.elevation.toSI(*least)
	} else if len(river.Rain) > 0 {
		site.Film, site.Runoff = usualFilm, true
	}
	return checkBounds(bound{"hydraulics.least_depth, in metres,", site.Film, 0, 0.5})
}

// subgrid reads how many of the terrain's cells lie along one of the solver's.
func (l *loader) subgrid(river *hydro.River) error {
	size := cmp.Or(l.file.Hydraulics.Subgrid, new(1))
	if err := checkBounds(bound{"hydraulics.subgrid", float64(*size), 1, subgrid.MostSize}); err != nil {
		return err
	}
	l.Subgrid = *size
	if *size > 1 && 2**size > max(l.Frame.Columns, l.Frame.Rows) {
		return fmt.Errorf("hydraulics.subgrid is %d, which leaves too few of the terrain's %d × %d cells; lower it", *size, l.Frame.Columns, l.Frame.Rows)
	}
	if least := subgrid.Smallest(river, MostFloodBytes); *size < least {
		return fmt.Errorf("a flood on so many cells would not fit a shard's memory; clip the terrain, or set hydraulics.subgrid to %d or more, and read the error that the study gives for it", least)
	}
	return nil
}

// roughness reads a grid of Manning's n. Where it has no data, manning_n holds.
func (l *loader) roughness(river *hydro.River) error {
	isStated := l.file.Hydraulics.ManningN != nil
	if l.file.Hydraulics.Roughness == "" {
		if !isStated {
			l.needRoughness()
		}
		return nil
	}
	return l.onFrame("hydraulics.roughness", l.file.Hydraulics.Roughness, func(r *grid.Raster) error {
		g, err := r.Read()
		if err != nil {
			return err
		}
		hasGaps := false
		for cell, n := range g.Values {
			if g.Values[cell] = orElse(n, river.Settings.Manning); river.Terrain.Bed[cell] >= hydro.Wall {
				g.Values[cell] = river.Settings.Manning
			} else if math.IsNaN(n) {
				hasGaps = true
			} else if float32(n) < smoothest || n > roughest {
				return fmt.Errorf("%v at %s is no Manning's n, which lies between %v and %v; a grid of land cover must be turned into roughness first",
					n, l.Place(cell), smoothest, roughest)
			}
		}
		if hasGaps && !isStated {
			l.needRoughness()
		}
		river.Settings.Roughness = g.Values
		return nil
	})
}

// openEdges finds where water enters and leaves the river's terrain.
func (l *loader) openEdges(river *hydro.River) error {
	if err := cmp.Or(l.inflows(river), l.sea(river)); err != nil {
		return err
	}
	switch f := l.file; {
	case len(river.Inflows) == 0 && f.Sea == nil && f.Rain == nil:
		return errors.New("there is no [inflow], [sea] or [rain], so no water would come")
	case len(f.Outflows) == 0 && f.Sea == nil:
		return errors.New("there is no [[outflow]] or [sea], so the water could not leave")
	}
	taken := map[int]bool{}
	for _, cell := range river.Sea.Cells {
		taken[cell] = true
	}
	for _, inflow := range river.Inflows {
		for _, cell := range inflow.Cells {
			if slices.Contains(river.Sea.Cells, cell) {
				return fmt.Errorf("the inflow at %s belongs to the sea too, which would swallow it", l.Place(cell))
			}
			taken[cell] = true
		}
	}
	river.Outlets = nil
	for i, out := range l.file.Outflows {
		cells, err := l.riverCells(out.stretch, river.Terrain.Bed)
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
		shared := slices.DeleteFunc(slices.Clone(river.Outlets[:before]), func(o hydro.Outlet) bool { return o.Slope == out.Slope || !slices.Contains(cells, o.Cell) })
		if len(shared) > sharedCorners {
			return fmt.Errorf("outflow %d: another outflow gives %s another slope; let their stretches only meet", i+1, l.Place(shared[0].Cell))
		}
		if len(river.Outlets) == before {
			return fmt.Errorf("outflow %d: its cells already belong to an inflow, the sea or another outflow", i+1)
		}
	}
	return l.checkOutletsAreAshore(river)
}
