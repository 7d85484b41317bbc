package sim

import (
	"errors"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// LevelStep is the metres to which a kept level is rounded.
const LevelStep = 1.0 / 1024

// WetCells is what is kept of a flood: all that it takes to find the depth at any building, without the terrain.
//
// It holds levels, since those are smooth where depths are as rough as the ground. See journal/flood-solve-once.md.
type WetCells struct {
	columns int
	film    float32
	// A cell is marked if the film does not hold in it.
	cells cellSet
	// These are in steps, for each of the cells. The slopes may end early, and are then level.
	levels, east, south []int32
}

// NewWetCells returns a dry grid, on which a building counts as dry up to a film of some metres.
func NewWetCells(columns int, film float64) *WetCells {
	return &WetCells{columns: columns, film: float32(film)}
}

// Add takes the wet cells in rising order. With anyDepth, the film does not hold in this one.
func (w *WetCells) Add(cell int, surface hydro.Surface, anyDepth bool) {
	steps := func(metres float64) int32 { return int32(math.Floor(float64(metres/LevelStep) + 0.5)) }
	if surface.East != 0 || surface.South != 0 {
		level := make([]int32, len(w.levels)-len(w.east))
		w.east, w.south = append(append(w.east, level...), steps(surface.East)), append(append(w.south, level...), steps(surface.South))
	}
	w.cells.add(cell, cell+1, anyDepth)
	w.levels = append(w.levels, steps(surface.Level))
}

// Over returns the water above a building's ground.
func (w *WetCells) Over(plot *Plot) float64 {
	place, anyDepth := w.cells.find(plot.Cell)
	if place < 0 {
		return 0
	}
	metres := func(steps int32) float64 { return float64(float64(steps) * LevelStep) }
	surface := hydro.Surface{Level: metres(w.levels[place])}
	if place < len(w.east) {
		surface.East, surface.South = metres(w.east[place]), metres(w.south[place])
	}
	if depth := surface.Over(&plot.Spot); depth > damage.WetDepth && (anyDepth || depth > float64(w.film)) {
		return max(plot.Bed+depth-plot.Ground, 0)
	}
	return 0
}

// FilmAt returns the depth up to which a building in a wet cell counts as dry.
func (w *WetCells) FilmAt(cell int) float64 {
	if _, anyDepth := w.cells.find(cell); anyDepth {
		return damage.WetDepth
	}
	return max(float64(w.film), damage.WetDepth)
}

// Depths returns that for each of some buildings.
func (w *WetCells) Depths(plots []Plot) []float64 {
	depths := make([]float64, len(plots))
	w.ReadDepths(plots, depths)
	return depths
}

// ReadDepths is Depths, into a row of zeros.
func (w *WetCells) ReadDepths(plots []Plot, depths []float64) {
	var wet bitmap
	wet.add(&w.cells)
	for i := range plots {
		if wet.has(plots[i].Cell) {
			depths[i] = w.Over(&plots[i])
		}
	}
}

// Len returns how many are wet.
func (w *WetCells) Len() int { return w.cells.count }

// Encode returns the water's bytes.
func (w *WetCells) Encode() []byte { return pack(w) }

var errWater = errors.New("these are not the bytes of a kept flood")

// DecodeWetCells undoes Encode.
func DecodeWetCells(data []byte) (*WetCells, error) {
	if w := new(WetCells); unpack(data, w) {
		return w, nil
	}
	return nil, errWater
}

type packable interface{ pack(*packer) }

func pack(value packable) []byte {
	var p packer
	value.pack(&p)
	return p.data
}

func unpack(data []byte, value packable) (whole bool) {
	p := packer{data: data, reading: true}
	value.pack(&p)
	return p.whole()
}

func (w *WetCells) pack(p *packer) {
	const mostColumns = 1 << 22
	columns, film := p.number(uint32(w.columns), new(tally)), p.number(math.Float32bits(w.film), new(tally))
	w.cells.pack(p)
	sloped := p.count(len(w.east))
	if p.reading {
		if columns == 0 || columns > mostColumns || sloped > w.cells.count || !p.holds(uint64(w.cells.count)) {
			p.fail()
			return
		}
		w.columns, w.film = int(columns), math.Float32frombits(film)
		w.levels, w.east, w.south = make([]int32, w.cells.count), make([]int32, sloped), make([]int32, sloped)
	}
	for _, plane := range [...][]int32{w.levels, w.east, w.south} {
		if len(plane) > 0 {
			w.packPlane(p, plane)
		}
	}
}

// packPlane has how far each value lies from the plane through its neighbours to the west, north and north-west.
// Where some are dry, it goes by the one to the west, or else the north, or else the last value.
func (w *WetCells) packPlane(p *packer, values []int32) {
	type latest struct{ below, value int32 } // in a column: the cell under its latest wet one, and that one's value
	columns := make([]latest, w.columns)
	var inside, atEdges tally
	var last int32
	for _, r := range w.cells.runs {
		column, northWest, hasNorthWest := int(r.first)%w.columns, int32(0), false
		for cell, place := r.first, int(r.place); cell < r.end && place < len(values); cell, place = cell+1, place+1 {
			north, guess, recent := &columns[column], last, &atEdges
			hasNorth := north.below == cell
			if hasNorth && hasNorthWest {
				guess, recent = last+north.value-northWest, &inside
			} else if hasNorth && (cell == r.first || column == 0) {
				guess = north.value
			}
			if last = guess + p.signed(values[place]-guess, recent); p.reading {
				values[place] = last
			}
			northWest, hasNorthWest, *north = north.value, hasNorth, latest{cell + int32(w.columns), last}
			if column++; column == w.columns {
				column, hasNorthWest = 0, false
			}
		}
	}
}
