// Bigriver writes a made-up study of 100,000 buildings in a valley 30 km square, on
// 1,000 × 1,000 cells or as many as -side says, to measure the flood model at that size.
//
//	go run ./models/flood/internal/bigriver DIR && tidepool flood run DIR/study.toml --local
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
)

const width, buildings = 30_000, 100_000

const study = `name = "A made-up river"
seed = 1
years = 100_000
terrain = { file = "terrain.tif", unit = "m", unchecked = true }
hydraulics = { manning_n = 0.035 }
buildings = { file = "buildings.csv", height_unit = "m", curves = "curves.csv", occupancy = "occupancy.csv" }
flows = { unit = "m3/s", log_mean = 2.6, log_sd = 0.24, log_skew = -0.3 }
inflow = { edge = "west", from = 14_900, to = 15_100 }
outflow = [{ edge = "east", slope = 0.0006 }]
`

// channel is the river's y at each x.
func channel(x float64) float64 { return 15_000 + 1500*math.Sin(x/1900) }

// ground is a channel in a flood plain between hills.
func ground(x, y float64) float64 {
	away := math.Abs(y - channel(x))
	bumps := math.Sin(x/170) * math.Sin(y/230) * min(away/1000, 3)
	return 100 - 0.0006*x + 4*min(away/90, 1) + 0.002*away + away*away/6.25e6 + bumps
}

func main() {
	cells := flag.Int("side", 1000, "cells along each side")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("usage: bigriver [-side CELLS] DIR")
	}
	dir, side := flag.Arg(0), *cells
	if err := muncie.Write(dir); err != nil { // for its curves
		log.Fatal(err)
	}
	frame := grid.Frame{Columns: side, Rows: side, CellSize: width / float64(side)}
	terrain := grid.Field{Frame: frame, At: func(cell int) float64 { return math.Round(1000*ground(frame.Centre(cell%side, cell/side))) / 1000 }}
	random := rand.New(rand.NewPCG(1, 1))
	inventory := []byte("id,x,y,occtype,found_ht,val_struct,val_cont\n")
	for id := range buildings {
		x, away := 1+29_998*random.Float64(), 150+min(2500*random.ExpFloat64(), 13_000)
		y, value := channel(x)+away*float64(2*(id%2)-1), 50_000+random.IntN(400_000)
		kind := []string{"RES1-1SNB", "RES1-2SWB", "RES3A", "COM1", "IND2"}[id%5]
		inventory = fmt.Appendf(inventory, "%d,%.1f,%.1f,%s,0.5,%d,%d\n", id, x, y, kind, value, value/2)
	}
	_, err := atomicfile.Stream(filepath.Join(dir, "terrain.tif"), 0o644, func(w io.Writer) error { return terrain.WriteTIFF(w, nil) })
	save := func(name string, data []byte) error { return os.WriteFile(filepath.Join(dir, name), data, 0o644) }
	if err := errors.Join(err, os.Remove(filepath.Join(dir, "terrain.asc")), save("buildings.csv", inventory),
		save("study.toml", []byte(study)), os.Remove(filepath.Join(dir, "terrain.prj"))); err != nil {
		log.Fatal(err)
	}
}
