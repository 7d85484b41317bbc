package sim

import (
	"encoding/binary"
	"errors"
	"math"
)

// Interpolated is fast mode's Water. Depths are linear in flow between the rungs
// of a solved table, fall to nothing at no flow, and go on rising past the top.
type Interpolated struct {
	BandYears []int64

	table    []byte // read in place: a short shard needs little of it
	rowBytes int
	flows    []float64
	bands    [][]ramp // nil until a year falls in the band
	standing []Standing
}

// ramp is a building's depth within one band of flows.
type ramp struct {
	building   int
	base, rise float64
}

// NewInterpolated takes the bytes of a flows job's DepthsOutput.
func NewInterpolated(table []byte, buildings int) (*Interpolated, error) {
	rowBytes := 8 * (1 + buildings)
	rungs := len(table) / rowBytes
	if rungs < 2 || len(table)%rowBytes != 0 {
		return nil, errors.New("the table of depths is not for these buildings")
	}
	w := &Interpolated{BandYears: make([]int64, rungs+1), table: table, rowBytes: rowBytes, bands: make([][]ramp, rungs+1)}
	w.standing = make([]Standing, buildings)
	for rung := range rungs {
		w.flows = append(w.flows, w.value(rung, 0))
	}
	return w, nil
}

// value reads the table. Rung -1 is the river with no flow.
func (w *Interpolated) value(rung, column int) float64 {
	if rung < 0 {
		return 0
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(w.table[rung*w.rowBytes+8*column:]))
}

// At implements Water.
func (w *Interpolated) At(flow float64) []Standing {
	band := 0
	for band < len(w.flows) && flow >= w.flows[band] {
		band++
	}
	w.BandYears[band]++
	if w.bands[band] == nil {
		w.bands[band] = w.ramps(band)
	}
	ramps, excess := w.bands[band], flow-w.value(band-1, 0)
	standing := w.standing[:len(ramps)]
	for i := range ramps {
		standing[i] = Standing{ramps[i].building, ramps[i].base + ramps[i].rise*excess}
	}
	return standing
}

// ramps lists the buildings that are wet anywhere in a band.
func (w *Interpolated) ramps(band int) []ramp {
	upper := min(band, len(w.flows)-1)
	width := w.value(upper, 0) - w.value(upper-1, 0)
	ramps := []ramp{}
	for i := range w.standing {
		low, high := w.value(upper-1, 1+i), w.value(upper, 1+i)
		switch {
		case low == 0 && high == 0:
		case band > upper:
			ramps = append(ramps, ramp{i, high, max(high-low, 0) / width})
		case low == 0 && upper > 0 && upper+1 < len(w.flows):
			// The water arrives somewhere in this band. Its rise over the next one
			// says where; taking the band's start would overstate the loss.
			rise := max(w.value(upper+1, 1+i)-high, high) / width
			ramps = append(ramps, ramp{i, high - rise*width, rise})
		default:
			ramps = append(ramps, ramp{i, low, (high - low) / width})
		}
	}
	return ramps
}

// Solved is full mode's Water. It floods the terrain for each year.
type Solved struct {
	WetYears []int64

	site     *Site
	dryBelow float64
}

// NewSolved returns Water that takes flows under dryBelow to be harmless.
func NewSolved(site *Site, dryBelow float64) *Solved {
	return &Solved{WetYears: make([]int64, len(site.River.Terrain.Bed)), site: site, dryBelow: dryBelow}
}

// At implements Water.
func (w *Solved) At(flow float64) []Standing {
	if flow < w.dryBelow {
		return nil
	}
	flood := w.site.River.Flood(flow)
	for cell := range w.WetYears {
		if flood.Depth(cell) > wetDepth {
			w.WetYears[cell]++
		}
	}
	return w.site.measure(flood)
}
