package report

import (
	"cmp"
	"fmt"
	"html/template"
	"image/color"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const (
	// mapSize is the longer side of a map, in view-box units and at most in pixels.
	mapSize = 1000
	// mappedBuildings keeps the page light. They are those with the largest losses.
	mappedBuildings = 2000
	// pinSpacing keeps the numbers of the costliest buildings apart even on a phone, where a map is a third of mapSize.
	pinSpacing    = 58
	tallestPixels = 720
)

// zone is a band of the annual chance of flooding.
type zone struct {
	Label  string
	from   float64
	colour color.RGBA
}

var (
	zones = []zone{
		{"1 year in 2", 0.5, color.RGBA{8, 58, 122, 255}},
		{"in 10", 0.1, color.RGBA{29, 108, 181, 255}},
		{"in 100", 0.01, color.RGBA{84, 163, 217, 255}},
		{"in 500", 0.002, color.RGBA{150, 203, 232, 255}},
		{"in 10,000", 0.0001, color.RGBA{203, 229, 243, 255}},
	}
	changedGround = color.RGBA{20, 24, 28, 255}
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
	ScalePercent  float64 // of the width
	ScaleLabel    string
	Scenarios     []scenarioMap
	Harms         []harmMap
	Changed       bool // whether any has levees or other earthworks

	west, north, perLength float64
}

type scenarioMap struct {
	Name      string
	Water     template.URL
	Buildings []dot
	Pins      []pin
}

// A pin is a number, joined by a line to its building. Its coordinates are percentages.
type pin struct {
	Number                     int
	X, Y, BuildingX, BuildingY float64
}

// dot is a building. Its area grows with its share of the study's loss.
type dot struct {
	X, Y, Radius float64
	Title        string // empty if it loses nothing
}

func newMaps(results *flood.Results, before []float64) maps {
	frame := results.Study.Frame
	perCell := mapSize / float64(max(frame.Columns, frame.Rows))
	perLength := perCell / frame.CellSize
	bar := roundBelow(0.2 * float64(frame.Columns) * frame.CellSize)
	m := maps{
		Width: perCell * float64(frame.Columns), Height: perCell * float64(frame.Rows), Zones: zones, west: frame.West, north: frame.North(), perLength: perLength,
		Terrain: shadeTerrain(frame, results.Study.Scenarios[0].Site.River.Terrain.Bed),
	}
	if scale := results.Study.MapScale; scale > 0 {
		m.ScalePercent, m.ScaleLabel = tenths(100*bar*scale*perLength/m.Width), fmt.Sprintf("%v %s", bar, results.Study.Length.Name)
	}
	largest, aYear := 0.01, " a year"
	if results.Study.OneMap {
		m.Zones, aYear = []zone{{"in this flood", 0, zones[0].colour}}, ""
	}
	for _, s := range results.Scenarios {
		largest = max(largest, s.AverageAnnualLoss)
	}
	for i, s := range results.Scenarios[:min(len(results.Scenarios), drawnScenarios)] {
		drawn := scenarioMap{Name: s.Name, Water: paintWater(results, i, before)}
		after := &results.Study.Scenarios[i].Site.River.Terrain
		m.Changed = m.Changed || !slices.Equal(before, after.Bed) || len(after.Weirs) > 0
		for _, index := range byLoss(s.BuildingLoss, mappedBuildings) {
			b, loss := results.Study.Buildings[index], s.BuildingLoss[index]
			d := m.dotAt(b, 1.8+float64(32*math.Sqrt(loss/largest)), "")
			if loss > 0 {
				d.Title = fmt.Sprintf("%s (%s): %s%s", b.ID, b.Occupancy, Money(results.Currency).Exact(loss), aYear)
			}
			drawn.Buildings = append(drawn.Buildings, d)
		}
		m.Scenarios = append(m.Scenarios, drawn)
	}
	m.Scenarios[0].Pins = m.pinFirst(m.Scenarios[0].Buildings)
	m.addHarms(results, before)
	return m
}

func (m *maps) dotAt(b study.Building, radius float64, title string) dot {
	return dot{tenths((b.X - m.west) * m.perLength), tenths((m.north - b.Y) * m.perLength), tenths(radius), title}
}

func tenths(v float64) float64 { return math.Round(10*v) / 10 }

// WidestPixels keeps a tall map within one screen or page.
func (m maps) WidestPixels() int { return int(max(tallestPixels*m.Width/m.Height, 200)) }

// pinFirst numbers the buildings of one of the report's lists. They often stand side by side, so each number
// takes the nearest free point of a lattice, off the buildings if the map has room.
func (m *maps) pinFirst(buildings []dot) (pins []pin) {
	costliest := slices.DeleteFunc(slices.Clone(buildings[:min(len(buildings), listedBuildings)]), func(d dot) bool { return d.Title == "" })
	squared := func(a, b dot) float64 { return float64((a.X-b.X)*(a.X-b.X)) + float64((a.Y-b.Y)*(a.Y-b.Y)) }
	var free []dot
	for y := min(pinSpacing, m.Height) / 2; y <= max(m.Height-pinSpacing/2, m.Height/2); y += pinSpacing {
		for x := min(pinSpacing, m.Width) / 2; x <= max(m.Width-pinSpacing/2, m.Width/2); x += pinSpacing {
			free = append(free, dot{X: x, Y: y})
		}
	}
	for i, building := range costliest {
		cost := func(at dot) float64 {
			if slices.ContainsFunc(costliest, func(d dot) bool { return squared(at, d) < pinSpacing*pinSpacing*3/4 }) {
				return mapSize*mapSize + squared(at, building)
			}
			return squared(at, building)
		}
		at := slices.MinFunc(free, func(a, b dot) int { return cmp.Compare(cost(a), cost(b)) })
		free = slices.DeleteFunc(free, func(d dot) bool { return d == at })
		pins = append(pins, pin{i + 1, tenths(100 * at.X / m.Width), tenths(100 * at.Y / m.Height), tenths(100 * building.X / m.Width), tenths(100 * building.Y / m.Height)})
	}
	return pins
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
