package sim

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// The lengths of rows of BalanceOutput and TilesOutput. The grid is cut into Tiles × Tiles.
const (
	BalanceLength = 10
	TilesLength   = Tiles * Tiles
	Tiles         = 16
)

// WetWords returns the length of a row of WetOutput.
func WetWords(t *hydro.Terrain) int {
	if t.Subgrid.Size > 0 {
		return MapWords(len(t.Bed))
	}
	return BitWords(len(t.Bed))
}

// BitWords returns how many hold a bit for each cell.
func BitWords(cells int) int { return (cells + 63) / 64 }

// Flood is a solved flood, from which each output takes a row.
type Flood struct {
	*hydro.Flood
	site *Site
	Size float64
	// withoutRain says which cells the same flood wets if no rain falls. It is nil unless Site.Runoff.
	withoutRain []bool
}

// wetDepth returns the depth up to which a cell counts as dry.
func (f Flood) wetDepth(cell int) float64 {
	if f.withoutRain != nil && f.withoutRain[cell] {
		return damage.WetDepth
	}
	return f.site.WetDepth()
}

// Flooded returns a cell's depth, or zero if it counts as dry.
func (f Flood) Flooded(cell int) float64 {
	if depth := f.Depth(cell); depth > f.wetDepth(cell) {
		return depth
	}
	return 0
}

// Solve floods the site with the likeliest flood of a size.
func (s *Site) Solve(size float64) Flood { return s.SolveEvent(s.Draws.Likeliest(size)) }

// Depths returns the flood's size, and then the water above the ground of each of the site's plots.
func (f Flood) Depths() []float64 {
	row := make([]float64, 1+len(f.site.Plots))
	row[0] = f.Size
	terrain, depthOf := &f.site.River.Terrain, f.Depth
	for i := range f.site.Plots {
		plot := &f.site.Plots[i]
		if f.Depth(plot.Cell) == 0 {
			continue
		}
		if depth := terrain.Surface(plot.Cell, depthOf).Over(&plot.Spot); depth > f.wetDepth(plot.Cell) {
			row[1+i] = max(plot.Bed+depth-plot.Ground, 0)
		}
	}
	return row
}

// NearestLevels returns a row of NearestOutput.
func (f Flood) NearestLevels() (levels []float64) {
	for _, plot := range f.site.Plots {
		levels = append(levels, f.site.River.Terrain.NearestLevel(plot.Cell, f.Flooded))
	}
	return levels
}

// Extent returns a row of WetOutput.
func (f Flood) Extent() []int64 {
	t := &f.site.River.Terrain
	if t.Subgrid.Size > 0 { // only its depth says which parts of a cell are wet
		return f.Map()
	}
	wet := make([]int64, WetWords(t))
	for cell := range f.Wet {
		if f.Flooded(cell) > 0 {
			wet[cell/64] |= 1 << (cell % 64)
		}
	}
	return wet
}

// Tiles returns a row of TilesOutput.
func (f Flood) Tiles() []float64 {
	t, tiles := &f.site.River.Terrain, make([]float64, TilesLength)
	for cell := range f.Wet {
		tiles[cell/t.Columns*Tiles/t.Rows*Tiles+cell%t.Columns*Tiles/t.Columns] += f.Flooded(cell) * t.CellSize * t.CellSize
	}
	return tiles
}

// Reached returns a flood's part of ReachedOutput.
func (f Flood) Reached() []int64 {
	if f.site.River.Terrain.Subgrid.Size == 0 {
		return nil
	}
	words := make([]int64, BitWords(len(f.withoutRain)))
	for cell, wet := range f.withoutRain {
		if wet {
			words[cell/64] |= 1 << (cell % 64)
		}
	}
	return words
}

// GridWords returns the length of a row of GridOutput.
func GridWords(cells int) int { return (cells + 1) / 2 }

// Grid returns a row of GridOutput or SpeedOutput, which has a value for each cell.
func (f Flood) Grid(value func(cell int) float64) []int64 {
	words := make([]int64, GridWords(len(f.site.River.Terrain.Bed)))
	for cell := range f.site.River.Terrain.Bed {
		words[cell/2] |= int64(math.Float32bits(float32(value(cell)))) << (cell % 2 * 32)
	}
	return words
}

// ReadGrid returns a cell's value from the bytes of such a row.
func ReadGrid(data []byte, cell int) float64 {
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(data[4*cell:])))
}

// BalanceRow returns a row of BalanceOutput. It starts with what a top output should rank by.
func (f Flood) BalanceRow() []float64 { return balanceRow(f.Size, f.Balance) }

func balanceRow(size float64, b hydro.Balance) []float64 {
	return []float64{b.Unrest(), size, b.Seconds, b.Entered, b.Exited, b.Stored, b.Filling, b.Rising, float64(b.RisingAt), b.Opening}
}

// ReadBalance undoes BalanceRow.
func ReadBalance(row []float64) (size float64, balance hydro.Balance) {
	return row[1], hydro.Balance{Seconds: row[2], Entered: row[3], Exited: row[4], Stored: row[5], Filling: row[6], Rising: row[7], RisingAt: int(row[8]), Opening: row[9]}
}

// FullestCell returns the middle of the tile that holds the most water.
func FullestCell(tiles []float64, columns, rows int) int {
	tile := slices.Index(tiles, slices.Max(tiles))
	return (2*(tile/Tiles)+1)*rows/(2*Tiles)*columns + (2*(tile%Tiles)+1)*columns/(2*Tiles)
}

// PassageLength is the length of a row of PassageOutput.
const PassageLength = 4

// Passages returns a row for each breach and then each culvert: the greatest flow, the
// volume, and for a breach its load and when it failed, or -1.
func (f Flood) Passages() (rows []float64) {
	for _, b := range f.Breaches {
		if !b.Failed {
			b.At = -1
		}
		rows = append(rows, b.Peak, b.Volume, b.Load, b.At)
	}
	for _, c := range f.Culverts {
		rows = append(rows, c.Peak, c.Volume, 0, 0)
	}
	return rows
}
