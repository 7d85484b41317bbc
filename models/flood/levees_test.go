package flood

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const westToEast = anyRiver + `hydraulics = { duration_hours = 1, ramp_hours = 0.1 }
outflow = [{ edge = "east", from = 0, to = 200, slope = 0.002 }]
`

// stream is a bed 20 m wide at y = 100, between banks of 1 m.
func stream(x, y float64) float64 {
	if math.Abs(y-100) < 10 {
		return 10 - 0.002*x
	}
	return 11 - 0.002*x + 0.002*math.Abs(y-100)
}

func TestALeveeRaisesTheCellsOfItsLineAndPartsTheBuildings(t *testing.T) {
	t.Parallel()
	draw := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		west, east := 130+40*draw.Float64(), 130+40*draw.Float64()
		lineAt := func(x float64) float64 { return west + (east-west)*(x-1)/398 }
		var houses strings.Builder
		for i := range 60 {
			x := 25 + 350*draw.Float64()
			fmt.Fprintf(&houses, "h%d,%v,%v,RES,0,1,0\n", i, x, lineAt(x)+float64(i%2*2-1)*(0.5+8*draw.Float64()))
		}
		s := load(t, madeUp(20, 10, 20, func(x, _ float64) float64 { return 10 - 0.002*x }, houses.String(), westToEast+fmt.Sprintf(`
inflow = { edge = "west", from = 0, to = 100 }
scenario = [{ name = "wall", levee = [{ line = [[1, %v], [399, %v]], crest = 20 }] }]`, west, east)), nil)
		site := &s.Scenarios[1].Site
		for x := 1.0; x < 399; x += 0.25 {
			if column, row, _ := s.Frame.Locate(x, lineAt(x)); site.River.Terrain.Bed[row*20+column] != 20 {
				t.Fatalf("the levee from y = %v to %v has left out the cell at x = %v", west, east, x)
			}
		}
		for i, depth := range site.Solve(20).Depths()[1:] {
			if house := s.Buildings[i]; (depth > 0) != (house.Y < lineAt(house.X)) {
				t.Fatalf("beside the levee from y = %v to %v, the house at (%v, %v) has %v m of water", west, east, house.X, house.Y, depth)
			}
		}
	}
}

func TestNoInflowFallsOnOrBehindAScenariosLevee(t *testing.T) {
	t.Parallel()
	for name, inflow := range map[string]string{
		"a stretch that ends in its cell": `{ edge = "west", from = 70, to = 128 }`,
		"a stretch that reaches past it":  `{ edge = "west", from = 70, to = 160 }`,
		"a point at its foot":             `{ point = [55, 122] }`,
	} {
		s := load(t, madeUp(30, 20, 10, stream, "behind,155,145,RES,0,1,0\n", westToEast+"inflow = "+inflow+`
scenario = [{ name = "wall", levee = [{ line = [[1, 129], [299, 129]], crest = 20 }] }]`), nil)
		if depth := s.Scenarios[1].Site.Solve(50).Depths()[1]; depth > 0 {
			t.Errorf("with %s, the land behind the levee has %.3f m of water", name, depth)
		}
	}
}

func TestALeveeBuriesNoCulvert(t *testing.T) {
	t.Parallel()
	depthUpstream := func(ends string) float64 {
		return load(t, madeUp(30, 20, 10, stream, "above,105,105,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 110 }
[[scenario]]
name = "road"
levee = [{ line = [[155, 1], [155, 199]], crest = 13 }]
culvert = [{ width = 3, height = 2, barrels = 2, length = 20, ends = `+ends+` }]`), nil).Scenarios[1].Site.Solve(5).Depths()[1]
	}
	want := depthUpstream("[[145, 105], [165, 105]]")
	for _, ends := range []string{"[[145, 105], [159, 105]]", "[[151, 105], [165, 105]]", "[[151, 105], [159, 105]]"} {
		if got := depthUpstream(ends); got != want {
			t.Errorf("with its ends at %s the water stands %.2f m deep, not %.2f", ends, got, want)
		}
	}
}

func TestACulvertThatEndsOnItsRoadIsRefused(t *testing.T) {
	t.Parallel()
	site := madeUp(30, 20, 10, func(x, y float64) float64 {
		if x > 150 && x < 160 {
			return 11.5
		}
		return stream(x, y)
	}, "above,105,105,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 110 }
culvert = [{ width = 3, height = 2, ends = [[145, 105], [159, 105]] }]`)
	if _, err := study.Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), "culvert 1: end 2 is in a cell of the bank") || !strings.Contains(err.Error(), "(165, 105)") {
		t.Errorf("got %v", err)
	}
}
