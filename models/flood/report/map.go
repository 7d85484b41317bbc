package report

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"html/template"
	"image"
	"image/color"
	"image/png"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// mapSize is the longer side of a map, in view-box units and at most in pixels.
	mapSize = 1000
	// mappedBuildings keeps the page light. They are those with the largest losses.
	mappedBuildings = 2000
)

// zone is a band of the annual chance of flooding.
type zone struct {
	Label  string
	from   float64
	colour color.NRGBA
}

var (
	zones = []zone{
		{"1 year in 2", 0.5, color.NRGBA{8, 58, 122, 235}},
		{"in 10", 0.1, color.NRGBA{29, 108, 181, 220}},
		{"in 100", 0.01, color.NRGBA{84, 163, 217, 205}},
		{"in 500", 0.002, color.NRGBA{150, 203, 232, 195}},
		{"in 10,000", 0.0001, color.NRGBA{203, 229, 243, 185}},
	}
	changedGround = color.NRGBA{20, 24, 28, 255}
)

// Swatch returns the zone's colour for the legend.
func (z zone) Swatch() string {
	return fmt.Sprintf("#%02x%02x%02x", z.colour.R, z.colour.G, z.colour.B)
}

// maps is a map of each scenario, over one picture of the terrain.
type maps struct {
	Width, Height float64
	Terrain       template.URL
	Zones         []zone
	ScaleLength   float64
	ScaleLabel    string
	Scenarios     []scenarioMap
}

type scenarioMap struct {
	Name      string
	Water     template.URL
	Buildings []dot
}

// dot is a building. Its area grows with its share of the study's loss.
type dot struct {
	X, Y, Radius float64
	Title        string // empty if it loses nothing
}

func newMaps(results *flood.Results) maps {
	frame := results.Study.Frame
	perCell := mapSize / float64(max(frame.Columns, frame.Rows))
	perLength := perCell / frame.CellSize
	bar := roundBelow(0.2 * float64(frame.Columns) * frame.CellSize)
	m := maps{
		Width: perCell * float64(frame.Columns), Height: perCell * float64(frame.Rows), Zones: zones,
		Terrain:     shadeTerrain(results.Study.Scenarios[0].Site.River.Terrain),
		ScaleLength: bar * results.Study.MapScale * perLength, ScaleLabel: fmt.Sprintf("%v %s", bar, results.Study.Length.Name),
	}
	largest := 0.01
	for _, s := range results.Scenarios {
		largest = max(largest, s.AverageAnnualLoss)
	}
	tenths := func(v float64) float64 { return math.Round(10*v) / 10 }
	for i, s := range results.Scenarios {
		drawn := scenarioMap{Name: s.Name, Water: paintWater(results, i)}
		for _, index := range byLoss(s.BuildingLoss, mappedBuildings) {
			b, loss := results.Study.Buildings[index], s.BuildingLoss[index]
			d := dot{X: tenths((b.X - frame.West) * perLength), Y: tenths((frame.North() - b.Y) * perLength), Radius: tenths(1.8 + 32*math.Sqrt(loss/largest))}
			if loss > 0 {
				d.Title = fmt.Sprintf("%s (%s): %s a year", b.ID, b.Occupancy, Money(results.Currency).Exact(loss))
			}
			drawn.Buildings = append(drawn.Buildings, d)
		}
		m.Scenarios = append(m.Scenarios, drawn)
	}
	return m
}

// byLoss returns the indexes of the largest losses, largest first, and in file order on a tie.
func byLoss(losses []float64, most int) []int {
	order := make([]int, len(losses))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(losses[b], losses[a]) })
	return order[:min(most, len(order))]
}

// maskedChance returns a scenario's chance of flooding, with NaN where the terrain has no data.
func maskedChance(results *flood.Results, index int) []float64 {
	chance := slices.Clone(results.Scenarios[index].WetChance)
	for cell, bed := range results.Study.Scenarios[index].Site.River.Terrain.Bed {
		if bed >= hydro.Wall {
			chance[cell] = math.NaN()
		}
	}
	return chance
}

// picture paints a pixel for each cell, or for a sample of them on a large grid.
func picture(t hydro.Terrain, paint func(cell int) color.NRGBA) template.URL {
	skip := (max(t.Columns, t.Rows) + mapSize - 1) / mapSize
	canvas := image.NewNRGBA(image.Rect(0, 0, (t.Columns+skip-1)/skip, (t.Rows+skip-1)/skip))
	for y := range canvas.Rect.Dy() {
		for x := range canvas.Rect.Dx() {
			canvas.SetNRGBA(x, y, paint(y*skip*t.Columns+x*skip))
		}
	}
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, canvas) // fails only on an empty image or a broken writer
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(encoded.Bytes()))
}

// shadeTerrain lights the ground from the north-west. Slopes are measured against
// the terrain's own, so that a plain shows as much relief as a valley.
func shadeTerrain(t hydro.Terrain) template.URL {
	rise := func(cell int) float64 {
		if cell%t.Columns == 0 || cell < t.Columns || max(t.Bed[cell], t.Bed[cell-1], t.Bed[cell-t.Columns]) >= hydro.Wall {
			return 0
		}
		return 2*t.Bed[cell] - t.Bed[cell-1] - t.Bed[cell-t.Columns]
	}
	typical := 1e-9
	for cell := range t.Bed {
		typical += math.Abs(rise(cell)) / float64(len(t.Bed))
	}
	return picture(t, func(cell int) color.NRGBA {
		if t.Bed[cell] >= hydro.Wall {
			return color.NRGBA{}
		}
		light := uint8(222 + 26*math.Tanh(rise(cell)/typical/3))
		return color.NRGBA{light + 5, light + 3, light - 4, 255}
	})
}

func paintWater(results *flood.Results, index int) template.URL {
	scenarios := results.Study.Scenarios
	before, after := scenarios[0].Site.River.Terrain, scenarios[index].Site.River.Terrain
	return picture(after, func(cell int) color.NRGBA {
		if after.Bed[cell] != before.Bed[cell] {
			return changedGround
		}
		for _, z := range zones {
			if results.Scenarios[index].WetChance[cell] >= z.from {
				return z.colour
			}
		}
		return color.NRGBA{}
	})
}
