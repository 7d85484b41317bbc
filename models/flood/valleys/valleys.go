// Package valleys makes up a region of river towns, each in a valley of its own.
package valleys

import (
	"embed"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"text/template"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

// RegionFile is the name of the region among the files.
const RegionFile = "region.toml"

// Region is the size of one.
type Region struct {
	Towns int
	// Side is a town's in cells, and CellSize is in metres. A valley should be at least 2 km wide, and a cell at most 60 m.
	Side      int
	CellSize  float64
	Buildings int // in each town
	Years     int
	// Sizes is how many floods a town's ladder begins with.
	Sizes int
	// Prices scales every building's value, and Damage every curve.
	Prices, Damage float64
	// Full is how many of the towns solve every year's flood.
	Full      int
	Scenarios bool
}

// Small is a first region, which takes under a minute.
func Small() Region {
	return Region{Towns: 3, Side: 36, CellSize: 60, Buildings: 400, Years: 100_000, Sizes: 16, Prices: 1, Damage: 1, Full: 1, Scenarios: true}
}

// Large is a consortium's, with 100 million cells and a million buildings.
func Large() Region {
	return Region{Towns: 20, Side: 2237, CellSize: 10, Buildings: 50_000, Years: 100_000, Sizes: 32, Prices: 1, Damage: 1}
}

// A valley's shape, in metres.
const (
	halfChannel, channelDepth = 90, 4
	slope, sideHeight         = 0.0008, 4
	widestPlain               = 1500
	west, south               = 300_000, 4_000_000
	townsInARow               = 10
)

type town struct {
	Region
	number int
}

func (t town) Name() string { return fmt.Sprint("town", t.number+1) }

func (t town) IsFull() bool { return t.number >= t.Towns-t.Full }

func (t town) IsFirst() bool { return t.number == 0 }

// LogMean is that of the river's annual peak. The rivers leave their channels about every three to six years.
func (t town) LogMean() float64 { return float64(250+t.number*7%10) / 100 }

func (t town) width() float64 { return float64(float64(t.Side) * t.CellSize) }

// plain is how far from the river the land has risen by sideHeight.
func (t town) plain() float64 { return min(t.width()/4, widestPlain) }

func (t town) frame() grid.Frame {
	return grid.Frame{
		Columns: t.Side, Rows: t.Side, CellSize: t.CellSize,
		West: west + float64(float64(t.number%townsInARow)*t.width()), South: south + float64(float64(t.number/townsInARow)*t.width()),
	}
}

// Inflow returns a map coordinate so far north of where the river enters.
func (t town) Inflow(north float64) int { return int(t.frame().South + t.river(t.CellSize/2) + north) }

// river returns the channel's y. Like x, it is from the town's own corner.
func (t town) river(x float64) float64 {
	bend, _ := portable.Sincos(x/t.plain() + float64(t.number))
	return float64(t.width()/2) + float64(0.4*t.plain()*bend)
}

func (t town) ground(x, y float64) float64 {
	away := math.Abs(y - t.river(x))
	up := max(away-halfChannel, 0) / t.plain()
	rolling, _ := portable.Sincos(x/170 + y/230)
	height := 100 - float64(slope*x) + float64(channelDepth*min(away/halfChannel, 1)) + float64(sideHeight*up*(1+up)/2) + float64(0.3*rolling*min(up, 1))
	return math.Round(1000*height) / 1000
}

func (t town) writeTerrain(w io.Writer) error {
	frame := t.frame()
	return grid.Field{Frame: frame, At: func(cell int) float64 {
		x, y := frame.Centre(cell%t.Side, cell/t.Side)
		return t.ground(x-frame.West, y-frame.South)
	}}.WriteTIFF(w, nil)
}

// writeBuildings crowds them toward the river.
func (t town) writeBuildings(w io.Writer) error {
	frame, random, text := t.frame(), rand.New(rand.NewPCG(1, uint64(t.number))), []byte("id,x_m,y_m,occtype,found_ht,val_struct,val_cont\n")
	for id := range t.Buildings {
		x := float64(t.width() * (0.05 + float64(0.9*random.Float64())))
		along := float64(1.3 * t.plain() * (random.Float64() - random.Float64()))
		y, value := t.river(x)+along+math.Copysign(halfChannel+t.CellSize, along), t.Prices*float64(100_000+1000*random.IntN(300))
		text = fmt.Appendf(text, "%d,%.0f,%.0f,%s,0.3,%.0f,%.0f\n", id+1, frame.West+x, frame.South+y, []string{"HOME", "HOME", "HOME", "SHOP"}[id%4], value, value/2)
	}
	_, err := w.Write(text)
	return err
}

func (r Region) writeCurves(w io.Writer) error {
	text := []byte("occtype,part,depth_m,damage_pct,dist,sd_pct\n")
	for i, curve := range []string{"HOME,structure", "HOME,contents", "SHOP,structure", "SHOP,contents"} {
		for depth, percent := range []float64{0, 24, 40, 50} {
			percent *= r.Damage * (1 - float64(i)/10)
			text = fmt.Appendf(text, "%s,%d,%.1f,normal,%.1f\n", curve, depth, percent, percent/8)
		}
	}
	_, err := w.Write(text)
	return err
}

//go:embed *.toml
var templates embed.FS

func fill(name string, data any) func(io.Writer) error {
	return func(w io.Writer) error { return template.Must(template.ParseFS(templates, name)).Execute(w, data) }
}

// Write makes the region and its towns in dir. If any of the files is there already, it writes nothing.
func (r Region) Write(dir string) error {
	files, towns := r.prices(), r.towns()
	files[RegionFile] = fill(RegionFile, map[string]any{"Years": r.Years, "Towns": towns})
	for _, t := range towns {
		files[t.Name()+"/terrain.tif"], files[t.Name()+"/study.toml"] = t.writeTerrain, fill("study.toml", t)
	}
	for name := range files {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s exists already; choose another folder", filepath.Join(dir, name))
		}
	}
	return write(dir, files)
}

// WritePrices replaces only the buildings and the curves of a region that was written.
func (r Region) WritePrices(dir string) error { return write(dir, r.prices()) }

func (r Region) towns() (towns []town) {
	for number := range r.Towns {
		towns = append(towns, town{r, number})
	}
	return towns
}

func (r Region) prices() map[string]func(io.Writer) error {
	files := map[string]func(io.Writer) error{"curves.csv": r.writeCurves}
	for _, t := range r.towns() {
		files[t.Name()+"/buildings.csv"] = t.writeBuildings
	}
	return files
}

func write(dir string, files map[string]func(io.Writer) error) error {
	for name, contents := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if _, err := atomicfile.Stream(path, 0o644, contents); err != nil {
			return err
		}
	}
	return nil
}
