// Package madeup writes studies of river towns that are made up from a seed, each with a levee and some roads.
package madeup

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
)

// Town is a valley that falls to the east. Its lengths are in metres.
type Town struct {
	grid.Frame
	random *rand.Rand

	slope, half, deep, side  float64 // of the valley; the channel's half width and depth; the plain's rise away from it
	skew, swing, wavelength  float64 // of the channel's course
	hummocks                 [6][4]float64
	noise                    float64
	centre, radius           float64 // of the levee, a ring on the south bank
	crest, batter, notch     float64 // above the bank; across for each metre down; the depth of its low place
	gaps                     bool    // whether two openings of one cell, with no sill, let the river through the ring
	roads                    [3]road
	bankfull, logSD, manning float64
}

// A road crosses the valley on a bank, and the channel on a bridge.
type road struct{ x, lean, height, half float64 }

// New returns a town on a grid of some columns, and two thirds as many rows.
func New(seed uint64, columns int) *Town {
	t := &Town{random: rand.New(rand.NewPCG(seed, 32)), gaps: seed%4 == 0}
	size := math.Round(t.between(8, 25))
	t.Frame = grid.Frame{Columns: columns, Rows: columns * 2 / 3, CellSize: size}
	length, width := t.East(), t.North()
	t.slope, t.half, t.deep, t.side = t.between(3e-4, 2e-3), size*t.between(2, 7), t.between(1.5, 4), t.between(1.5, 4)/(width/3)
	t.skew, t.swing, t.wavelength = t.between(-0.12, 0.12), width*t.between(0.02, 0.08), length*t.between(0.3, 0.7)
	for i := range t.hummocks {
		t.hummocks[i] = [...]float64{t.between(0.02, 0.15), t.between(-0.25, 0.25) / size, t.between(-0.25, 0.25) / size, t.between(0, 7)}
	}
	t.noise, t.centre, t.radius = t.between(0, 0.05), length*t.between(0.35, 0.65), width*t.between(0.1, 0.15)
	t.crest, t.batter, t.notch = t.between(0.7, 1.6), t.between(0.5, 4), t.between(0, 0.4)
	for i := range t.roads {
		t.roads[i] = road{length * (float64(i) + t.between(0.2, 0.8)) / 3, t.between(-0.5, 0.5), t.between(0.3, 1.3), size * t.between(0.6, 1.2)}
	}
	t.manning, t.logSD = t.between(0.03, 0.05), t.between(0.18, 0.28)
	t.bankfull = 1.2 * t.half * math.Pow(t.deep, 5.0/3) * math.Sqrt(t.slope) / t.manning
	return t
}

func (t *Town) between(least, most float64) float64 { return least + (most-least)*t.random.Float64() }

// channel returns the river's y at an x.
func (t *Town) channel(x float64) float64 {
	return 0.55*t.North() + t.skew*(x-t.East()/2) + t.swing*math.Sin(2*math.Pi*x/t.wavelength)
}

// fromTown returns how far east and north a point lies from the middle of the ring.
func (t *Town) fromTown(x, y float64) (east, north float64) {
	return x - t.centre, y - (t.channel(t.centre) - t.half - t.swing - t.radius)
}

func (t *Town) ground(x, y float64) float64 {
	away, bank := math.Abs(y-t.channel(x)), 100-t.slope*x
	if away < t.half {
		return bank - t.deep*(1-away*away/(t.half*t.half))
	}
	plain := bank + t.side*(away-t.half)*(0.3+3*away/t.North())
	for _, h := range t.hummocks {
		plain += h[0] * math.Sin(h[1]*x+h[2]*y+h[3]) * min((away-t.half)/(5*t.CellSize), 1)
	}
	level := plain + t.noise*t.random.NormFloat64()
	for _, r := range t.roads {
		if math.Abs(x-r.x-r.lean*(y-t.North()/2)) < r.half*math.Hypot(1, r.lean) && away > t.half+2*t.CellSize {
			level = plain + r.height
		}
	}
	east, north := t.fromTown(x, y)
	if t.gaps && north > 0 && math.Abs(math.Abs(east)-t.radius/2) < t.CellSize/2 {
		return level
	}
	crest := bank + t.crest
	if math.Abs(east) < 1.5*t.CellSize && north > 0 {
		crest -= t.notch
	}
	return max(level, crest-max(math.Abs(math.Hypot(east, north)-t.radius)-0.75*t.CellSize, 0)/t.batter)
}

// Write puts the study in a folder, and returns the path of its file. Half of its buildings stand within the ring.
func (t *Town) Write(dir string) (string, error) {
	if err := muncie.Write(dir); err != nil { // for its curves
		return "", err
	}
	g := grid.Grid{Frame: t.Frame}
	for cell := range t.Cells() {
		g.Values = append(g.Values, t.ground(g.Centre(cell%t.Columns, cell/t.Columns)))
	}
	inventory := []byte("id,x,y,occtype,found_ht,val_struct,val_cont\n")
	for id := 0; id < 2000; {
		x, y := t.between(0.1, 0.9)*t.East(), t.between(0.05, 0.95)*t.North()
		column, row, _ := t.Locate(x, y)
		inside := math.Hypot(t.fromTown(x, y)) < t.radius-2*t.CellSize
		if inside == (id%2 == 0) && (inside || g.Values[row*t.Columns+column] > 100-t.slope*x+0.6) {
			inventory = fmt.Appendf(inventory, "%d,%.1f,%.1f,%s,0.3,200000,100000\n", id, x, y, []string{"RES1-1SNB", "RES3A", "COM1"}[id%3])
			id++
		}
	}
	study := fmt.Appendf(nil, `seed = 1
years = 100_000
terrain = { file = "terrain.tif", unit = "m", blocks = false }
buildings = { file = "buildings.csv", height_unit = "m", curves = "curves.csv", occupancy = "occupancy.csv" }
flows = { unit = "m3/s", log_mean = %.3f, log_sd = %.3f, log_skew = -0.2 }
inflow = { edge = "west", from = %.0f, to = %.0f }
outflow = [{ edge = "east", slope = %.5f }]

[hydraulics]
manning_n = %.3f
duration_hours = 6
`, math.Log10(t.bankfull), t.logSD, t.channel(0)-t.half, t.channel(0)+t.half, t.slope, t.manning)
	var terrain bytes.Buffer
	save := func(name string, data []byte) error { return os.WriteFile(filepath.Join(dir, name), data, 0o644) }
	return filepath.Join(dir, muncie.StudyFile), errors.Join(g.Field().WriteTIFF(&terrain, nil), save("terrain.tif", terrain.Bytes()), os.Remove(filepath.Join(dir, "terrain.asc")), save("buildings.csv", inventory),
		save(muncie.StudyFile, study), os.Remove(filepath.Join(dir, "terrain.prj")))
}
