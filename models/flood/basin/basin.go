// Package basin makes up a river town on a coast, behind a levee that can fail. Each of its
// years draws several things, and so has a flood of its own.
package basin

import (
	"bytes"
	_ "embed" // for the study file
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"text/template"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

// StudyFile is the name of the study among the files.
const StudyFile = "study.toml"

// Town is the size of a basin. Lengths are in metres. Sizes far from those of [Small] and [Large] may give a study that is refused.
type Town struct {
	Side     int // cells
	CellSize float64
	// The plain falls so far across the grid, and the land rises by valleyDepth at Valley from it.
	Fall, Valley float64
	// Flow is the river's in an ordinary year, in times what its channel holds, and Levee a height above its banks.
	Flow, Levee float64
	Buildings   int
	Years       int
	// Everything adds rain, a road with a culvert, the hydrograph's length, the surge's timing and a scenario.
	Everything bool
}

// Small is a first study, which takes a minute or so.
func Small() Town {
	return Town{Side: 48, CellSize: 100, Fall: 6, Valley: 480, Flow: 0.8, Levee: 3, Buildings: 600, Years: 1000, Everything: true}
}

// Large is the study that a pool is measured with.
func Large() Town {
	return Town{Side: 1000, CellSize: 40, Fall: 24, Valley: 480, Flow: 1, Levee: 1.8, Buildings: 100_000, Years: 50_000}
}

// The town's shape. Places are in shares of its side, and heights in metres.
const (
	coast, shore         = 0.9, 1.6 // the plain ends there, that high
	channelDepth, seaBed = 3.5, -3.0
	leveeFrom, leveeTo   = 0.3, 0.72
	road, roadHeight     = 0.2, 1.5
	valleyDepth          = 2.5
	west, south          = 500_000, 4_000_000
	channelRoughness     = 0.035
	lowestBuilt          = 0.43 // above the banks, in shares of the levee
)

func (t Town) length() float64 { return float64(t.Side) * t.CellSize }

// halfWidth is the channel's.
func (t Town) halfWidth() float64 { return max(60, 0.75*t.CellSize) }

// river returns the channel's y, and the height of its banks.
func (t Town) river(x float64) (y, bank float64) {
	bend, _ := portable.Sincos(9 * x / t.length())
	return t.length()/2 + float64(0.4*t.Valley*bend), shore + float64(t.Fall*(coast-x/t.length()))
}

// leveeAt is how far north of the river the levee runs.
func (t Town) leveeAt() float64 { return t.halfWidth() + max(150, 1.75*t.CellSize) }

func (t Town) ground(x, y float64) float64 {
	middle, bank := t.river(x)
	along, north := x/t.length(), y-middle
	away := max(math.Abs(north)-t.leveeAt(), 0) / t.Valley
	rolling, _ := portable.Sincos(x/170 + y/230)
	height := bank + float64(valleyDepth*away*(1+away)/2) + float64(0.2*rolling*min(away, 1))
	if math.Abs(north) < t.halfWidth() {
		height = bank - channelDepth
	}
	near := func(place float64) bool { return math.Abs(x-float64(place*t.length())) <= t.CellSize/2 }
	onLevee := along > leveeFrom && along < leveeTo && math.Abs(north-t.leveeAt()) <= 0.7*t.CellSize
	if onLevee || (near(leveeFrom) || near(leveeTo)) && north > t.leveeAt()-t.CellSize {
		height = max(height, bank+t.Levee)
	}
	if t.Everything && near(road) && -north > t.halfWidth() {
		height = max(height, bank+roadHeight)
	}
	beach := min(max((along-coast)/0.06, 0), 1)
	if math.Abs(north) < 1.5*t.Valley {
		height += float64(beach * (seaBed - height))
	}
	return math.Round(100*height) / 100
}

// centre returns that of the cell under a point.
func (t Town) centre(x, y float64) (float64, float64) {
	return (math.Floor(x/t.CellSize) + 0.5) * t.CellSize, (math.Floor(y/t.CellSize) + 0.5) * t.CellSize
}

func (t Town) terrain() ([]byte, error) {
	g := grid.Grid{Frame: grid.Frame{Columns: t.Side, Rows: t.Side, West: west, South: south, CellSize: t.CellSize}}
	for cell := range t.Side * t.Side {
		x, y := g.Centre(cell%t.Side, cell/t.Side)
		g.Values = append(g.Values, t.ground(x-west, y-south))
	}
	var text bytes.Buffer
	err := g.Field().Write(&text)
	return text.Bytes(), err
}

// inventory crowds the buildings toward the river. They keep off its lowest land, unless the levee is there to guard it.
func (t Town) inventory() []byte {
	random, text := rand.New(rand.NewPCG(1, 1)), []byte("id,x_m,y_m,occtype,found_ht,val_struct,val_cont\n")
	for id := 1; id <= t.Buildings; {
		x := t.length() * (0.02 + float64(0.9*random.Float64()))
		middle, bank := t.river(x)
		x, y := t.centre(x, middle+float64(4*t.Valley*(random.Float64()-random.Float64())))
		guarded := x > leveeFrom*t.length() && x < leveeTo*t.length() && y-middle > t.leveeAt()+t.CellSize
		if !guarded && t.ground(x, y) < max(bank, shore)+float64(lowestBuilt*t.Levee) {
			continue
		}
		kind, value := []string{"HOME", "HOME", "HOME", "SHOP"}[id%4], 100_000+1000*random.IntN(300)
		text, id = fmt.Appendf(text, "%d,%.0f,%.0f,%s,0.3,%d,%d\n", id, west+x, south+y, kind, value, value/2), id+1
	}
	return text
}

func curves() []byte {
	text := []byte("occtype,part,depth_m,damage_pct,dist,sd_pct\n")
	for k, kind := range []string{"HOME", "SHOP"} {
		for _, part := range []string{"structure", "contents"} {
			for depth, percent := range []int{0, 25, 42, 55, 62} {
				text = fmt.Appendf(text, "%s,%s,%d,%d,normal,%d\n", kind, part, depth, percent*(4-k)/4, percent/8)
			}
		}
	}
	return text
}

// series is a day in which the river, a surge and a storm all peak near the second high water.
func series() []byte {
	const hours, peak, tidalHours = 24, 13, 12.4
	text := []byte("hours,tide_m,storm_m,river_m3s,rain_mm_h\n")
	for hour := range hours + 1 {
		from := float64(hour - peak)
		bell := func(width float64) float64 { return portable.Exp(-from * from / (width * width)) }
		_, tide := portable.Sincos(2 * math.Pi * from / tidalHours)
		text = fmt.Appendf(text, "%d,%.2f,%.2f,%.0f,%.1f\n", hour, 0.7*tide, float64(0.7*tide)+bell(4), 150+float64(850*bell(5)), 15*bell(2))
	}
	return text
}

//go:embed study.toml
var studyTemplate string

// A reach is where the levee may fail.
type reach struct {
	Name        string
	X, Wet, Dry float64 // its ends
	Toe, Height float64
}

// Level returns the water's at a share of the levee's height.
func (r reach) Level(share float64) string {
	return fmt.Sprintf("%.2f", r.Toe+float64(share*r.Height))
}

func (t Town) study() ([]byte, error) {
	var reaches []reach
	for i, along := range []float64{0.42, 0.62} {
		x, _ := t.centre(along*t.length(), 0)
		middle, bank := t.river(x)
		gap := max(70, 1.3*t.CellSize)
		reaches = append(reaches, reach{[]string{"upper", "lower"}[i], west + x, south + middle + t.leveeAt() - gap, south + middle + t.leveeAt() + gap, bank, t.Levee})
	}
	source, _ := t.river(t.CellSize / 2)
	verge, _ := t.river(road * t.length())
	bankfull := 2 * t.halfWidth() * portable.Pow(channelDepth, 5.0/3) * math.Sqrt(t.Fall/t.length()) / channelRoughness
	parsed, err := template.New(StudyFile).Funcs(template.FuncMap{"whole": func(v float64) string { return fmt.Sprintf("%.0f", v) }}).Parse(studyTemplate)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err = parsed.Execute(&text, map[string]any{
		"Town": t, "Reaches": reaches, "LogMean": fmt.Sprintf("%.2f", portable.Log(t.Flow*bankfull)/math.Ln10),
		"From": south + source - t.halfWidth(), "To": south + source + t.halfWidth(),
		"Before": west + float64(road*t.length()) - t.CellSize, "Beyond": west + float64(road*t.length()) + t.CellSize, "Ditch": south + verge - t.leveeAt(),
	})
	return text.Bytes(), err
}

// Write makes the study and its data in dir. If any of the files is there already, it writes nothing.
func (t Town) Write(dir string) (err error) {
	files := map[string][]byte{"buildings.csv": t.inventory(), "curves.csv": curves(), "series.csv": series()}
	if files["terrain.asc"], err = t.terrain(); err != nil {
		return err
	}
	if files[StudyFile], err = t.study(); err != nil {
		return err
	}
	for name := range files {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s exists already; choose another folder", filepath.Join(dir, name))
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o644); err != nil {
			return err
		}
	}
	return nil
}
