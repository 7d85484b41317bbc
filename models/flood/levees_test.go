package flood

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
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

func TestALeveeTakesNoCellAndPartsTheBuildings(t *testing.T) {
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
		if !slices.Equal(site.River.Terrain.Bed, s.Scenarios[0].Site.River.Terrain.Bed) {
			t.Fatalf("the levee from y = %v to %v has changed a cell", west, east)
		}
		for i, depth := range site.Solve(20).Depths()[1:] {
			if house := s.Buildings[i]; (depth > 0) != (house.Y < lineAt(house.X)) {
				t.Fatalf("beside the levee from y = %v to %v, the house at (%v, %v) has %v m of water", west, east, house.X, house.Y, depth)
			}
		}
	}
}

// surveyed returns a plain whose scenario has a wall through a table's rows of x and y.
func surveyed(houses string, rows []string) brook.Site {
	return madeUp(20, 12, 20, func(x, _ float64) float64 { return 10 - 0.002*x }, houses, westToEast+`inflow = { edge = "west", from = 0, to = 80 }
scenario = [{ name = "wall", levee = [{ cells = "wall.csv", crest = 20 }] }]`).Append("wall.csv", "x,y\n"+strings.Join(rows, "\n"))
}

func TestALeveeOfPointsInAnyOrderPartsTheBuildings(t *testing.T) {
	t.Parallel()
	draw := rand.New(rand.NewPCG(3, 4))
	for trial := range 40 {
		middle, bend, phase, step := 140+20*draw.Float64(), 30*draw.Float64(), 6*draw.Float64(), []float64{0.3, 2, 5, 15}[trial%4]
		wallAt := func(x float64) float64 { return middle + bend*math.Sin(phase+x/60) }
		var rows []string
		for x := 1.0; x < 400; x += step {
			rows = append(rows, fmt.Sprintf("%v,%v", x, wallAt(x)+0.2*draw.Float64()))
		}
		draw.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
		var houses strings.Builder
		for i := range 60 {
			x := 45 + 310*draw.Float64()
			fmt.Fprintf(&houses, "h%d,%v,%v,RES,0,1,0\n", i, x, wallAt(x)+float64(i%2*2-1)*(1+8*draw.Float64()))
		}
		s := load(t, surveyed(houses.String(), rows), nil)
		for i, depth := range s.Scenarios[1].Site.Solve(20).Depths()[1:] {
			if house := s.Buildings[i]; (depth > 0) != (house.Y < wallAt(house.X)) {
				t.Fatalf("in trial %d, with points every %v m, the house at (%v, %v) has %v m of water", trial, step, house.X, house.Y, depth)
			}
		}
	}
}

// inSections returns a plain whose scenario has a wall through a table's rows of x, y and section, with a levee for each section.
func inSections(houses string, sections int, rows []string) brook.Site {
	var levees []string
	for i := range sections {
		levees = append(levees, fmt.Sprintf(`{ cells = "wall.csv", where = { section = %d }, crest = %d }`, i, 20+i))
	}
	return madeUp(20, 12, 20, func(x, _ float64) float64 { return 10 - 0.002*x }, houses, westToEast+`inflow = { edge = "west", from = 0, to = 80 }
scenario = [{ name = "wall", levee = [`+strings.Join(levees, ", ")+`] }]`).Append("wall.csv", "x,y,section\n"+strings.Join(rows, "\n"))
}

func TestALeveeInSectionsPartsTheBuildingsAtItsJoints(t *testing.T) {
	t.Parallel()
	for _, wall := range []float64{144, 150, 156} {
		var rows []string
		for x := 1; x < 400; x += 17 {
			rows = append(rows, fmt.Sprintf("%d,%v,%d", x, wall, x/50))
		}
		var houses strings.Builder
		for x := 45; x < 355; x++ {
			fmt.Fprintf(&houses, "h%d,%d,%v,RES,0,1,0\n", x, x, wall+float64(x%2*4-2))
		}
		s := load(t, inSections(houses.String(), 8, rows), nil)
		for i, depth := range s.Scenarios[1].Site.Solve(20).Depths()[1:] {
			if house := s.Buildings[i]; (depth > 0) != (house.Y < wall) {
				t.Fatalf("with the wall at %v, the house at (%v, %v) has %v m of water", wall, house.X, house.Y, depth)
			}
		}
	}
}

func TestAnOpeningBetweenALeveesPointsStaysOpen(t *testing.T) {
	t.Parallel()
	var rows []string
	for x := 1; x < 400; x += 3 {
		if x < 200 || x > 220 {
			rows = append(rows, fmt.Sprintf("%d,145", x))
		}
	}
	s := load(t, surveyed("behind,250,190,RES,0,1,0\n", rows), nil)
	if depth := s.Scenarios[1].Site.Solve(20).Depths()[1]; depth <= 0 {
		t.Errorf("the house behind the opening has %v m of water", depth)
	}
}

// narrowRiver is 30 m wide at y = 105, and 3 m deep.
func narrowRiver(x, y float64) float64 {
	if math.Abs(y-105) < 15 {
		return 7 - 0.001*x
	}
	return 10 + 0.002*math.Abs(y-105) - 0.001*x
}

func TestAWallBesideANarrowChannelLeavesItOpenAndADamDoesNot(t *testing.T) {
	t.Parallel()
	points := "x,y\n"
	for x := 200; x < 700; x += 5 {
		points += fmt.Sprintf("%d,118\n", x)
	}
	parts := "x,y,part\n"
	for i := range 11 {
		parts += fmt.Sprintf("430,%d,south\n430,%d,north\n%d,92,right\n", 101-10*i, 111+10*i, 300+10*i)
	}
	banks := points
	for x := 203; x < 700; x += 5 {
		banks += fmt.Sprintf("%d,92\n", x)
	}
	for levee, open := range map[string]bool{
		"line = [[1, 119], [899, 119]]":                                                            true,
		"line = [[195, 239], [195, 119], [705, 119], [705, 239]]":                                  true,
		"line = [[195, 239], [195, 100], [705, 100], [705, 239]]":                                  true,
		"line = [[1, 140], [435, 119], [899, 140]]":                                                true,
		"cells = 'bank.csv'":                                                                       true,
		"line = [[1, 121], [899, 121]]":                                                            true,
		"line = [[195, 239], [195, 119], [705, 104]]":                                              true,
		"line = [[100, 118], [800, 97]]":                                                           true,
		"cells = 'banks.csv'":                                                                      true,
		"line = [[435, 1], [435, 239]]":                                                            false,
		"line = [[435, 1], [435, 105], [400, 239]]":                                                false,
		"line = [[200, 61], [700, 149]]":                                                           false,
		"line = [[300, 200], [300, 20], [600, 20], [600, 200]]":                                    false,
		"line = [[425, 1], [425, 239], [445, 239], [445, 1], [425, 1]]":                            false,
		"line = [[195, 112], [195, 118], [705, 118], [705, 112], [195, 112]]":                      true,
		"line = [[195, 239], [195, 100], [705, 100], [705, 239], [195, 239]]":                      true,
		"cells = 'parts.csv', where.part = 'south' }, { cells = 'parts.csv', where.part = 'north'": false,
		"cells = 'parts.csv', where.part = 'right' }, { cells = 'bank.csv'":                        true,
		"cells = 'gate.csv' }, { line = [[1, 200], [899, 200]]":                                    false,
	} {
		site := madeUp(30, 8, 30, narrowRiver, "opposite,150,45,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 120 }
scenario = [{ name = "wall", levee = [{ `+strings.Replace(levee, " }", ", crest = 15 }", 1)+`, crest = 15 }] }]`)
		site.Append("bank.csv", points).Append("banks.csv", banks).Append("parts.csv", parts).Append("gate.csv", "x,y\n435,105\n")
		if depth := load(t, site, nil).Scenarios[1].Site.Solve(30).Depths()[1]; (depth == 0) != open {
			t.Errorf("with %s, a flow that the channel holds puts %.2f m of water on the other bank", levee, depth)
		}
	}
}

func TestNoInflowFallsOnOrBehindAScenariosLevee(t *testing.T) {
	t.Parallel()
	for name, inflow := range map[string]string{
		"a stretch that ends in its cell": `{ edge = "west", from = 70, to = 128 }`,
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
	for _, ends := range []string{"[[145, 105], [159, 105]]", "[[151, 105], [165, 105]]", "[[151, 105], [159, 105]]", "[[145, 104], [157, 109]]"} {
		if got := depthUpstream(ends); math.Abs(got-want) > 0.02 {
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
	if _, err := study.Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), "culvert 1: end 2 is in a cell of the bank") || !strings.Contains(err.Error(), "(175, 105)") {
		t.Errorf("got %v", err)
	}
}

func TestALeveeOfPointsIsTightOrRefused(t *testing.T) {
	t.Parallel()
	draw := rand.New(rand.NewPCG(3, 4))
	for round := range 60 {
		step, slope := 5+13*draw.Float64(), 0.15*draw.Float64()
		points := "x,y\n"
		for x := 1.0; x < 300; x += step {
			points += strings.Repeat(fmt.Sprintf("%v,%v\n", x, 125+slope*x), 1+round%2)
		}
		site := madeUp(30, 20, 10, stream, "behind,155,195,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 110 }
scenario = [{ name = "wall", levee = [{ cells = "wall.csv", crest = 20 }] }]`).Append("wall.csv", points)
		s, err := study.Load(site.Write(t), nil)
		if err != nil {
			if step <= 10 || !strings.Contains(err.Error(), "water would pass between") {
				t.Errorf("points every %v m: %v", step, err)
			}
			continue
		}
		terrain := &s.Scenarios[1].Site.River.Terrain
		for column := 1; column < 27; column++ {
			if !slices.ContainsFunc(terrain.Weirs, func(w hydro.Weir) bool { return w.Face%2 == 1 && w.Face/2%30 == column }) {
				t.Errorf("points every %v m leave a hole in column %d", step, column)
			}
		}
	}
}

func TestABlockHasTheWaterOfItsOwnSideOfAWall(t *testing.T) {
	t.Parallel()
	for _, wall := range []float64{159, 161, 171} {
		site := madeUp(30, 20, 10, func(x, y float64) float64 {
			if x > 120 && x < 190 && y > 120 && y < 160 {
				return 20
			}
			return stream(x, y)
		}, "block,155,155,RES,0,1,0\n", westToEast+fmt.Sprintf(`inflow = { edge = "west", from = 90, to = 110 }
scenario = [{ name = "wall", levee = [{ line = [[1, %v], [299, %[1]v]], crest = 15 }] }]`, wall))
		s := load(t, site, func(f *study.File) { f.Terrain.Blocks = new(true) })
		if depth := s.Scenarios[1].Site.Solve(150).Depths()[1]; !(depth > 0) {
			t.Errorf("a wall behind it, at y = %v, keeps the block dry", wall)
		}
	}
}

func TestABreachPassesUnderNoSecondWall(t *testing.T) {
	t.Parallel()
	s := load(t, madeUp(40, 20, 20, func(x, y float64) float64 {
		switch {
		case y < 20 || y > 380:
			return 16
		case y < 100:
			return 7 - 0.0005*x
		case y < 120:
			return 13
		}
		return 8
	}, "inside,450,190,RES,0,1,0\noutside,350,190,RES,0,1,0\n", anyRiver+`hydraulics = { duration_hours = 2, ramp_hours = 0.1 }
inflow = { edge = "west", from = 20, to = 100 }
outflow = [{ edge = "east", from = 20, to = 100, slope = 0.0005 }]
reach = [{ name = "dike", ends = [[350, 70], [350, 130]], fragility = [[8.5, 0], [9, 1]], breach_width = 200, breach_hours = 0.1 }]
scenario = [{ name = "ring", levee = [{ line = [[390, 130], [510, 130], [510, 250], [390, 250], [390, 130]], crest = 16 }] }]`), nil)
	if depths := s.Scenarios[1].Site.SolveEvent(sim.Event{Size: 400, Strengths: []float64{8.6}}).Depths(); depths[1] > 0 || !(depths[2] > 0) {
		t.Errorf("%v m of water inside the ring, and %v m outside", depths[1], depths[2])
	}
}

func TestWhatALeveeOrARoadLeavesUnclearIsRefused(t *testing.T) {
	t.Parallel()
	const house, inflow = "a,5,5,RES,0,1,0\n", "inflow = { edge = 'west', from = 90, to = 110 }\n"
	wideRoad := func(x, y float64) float64 { return max(stream(x, y), 12.5-max(math.Abs(x-30)-3, 0)/3) }
	for want, site := range map[string]brook.Site{
		"would enter behind that bank": madeUp(30, 20, 10, stream, house, westToEast+`inflow = { edge = "west", from = 70, to = 160 }
scenario = [{ name = "wall", levee = [{ line = [[1, 129], [299, 129]], crest = 20 }] }]`),
		"end 1 is in a cell of the bank": madeUp(56, 200, 1, wideRoad, house, westToEast+inflow+`culvert = [{ width = 3, height = 2, ends = [[24.5, 100.5], [35.5, 100.5]] }]`),
		"end 2 lies behind a levee": madeUp(30, 20, 10, stream, house, westToEast+inflow+`[[scenario]]
name = "ring"
levee = [{ line = [[156, 131], [159, 131], [159, 134], [156, 134], [156, 131]], crest = 13 }]
culvert = [{ diameter = 1, ends = [[155, 115], [158, 132]] }]`),
	} {
		if _, err := study.Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestABlockInsideALowRingFloodsWhenThatIsTopped(t *testing.T) {
	t.Parallel()
	site := madeUp(30, 20, 10, func(x, y float64) float64 {
		if x > 120 && x < 190 && y > 130 && y < 160 {
			return 20
		}
		return stream(x, y)
	}, "block,155,145,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 110 }
scenario = [{ name = "ring", levee = [{ line = [[115, 125], [195, 125], [195, 165], [115, 165], [115, 125]], raise = 0.1 }] }]`)
	if depth := load(t, site, func(f *study.File) { f.Terrain.Blocks = new(true) }).Scenarios[1].Site.Solve(300).Depths()[1]; !(depth > 0) {
		t.Error("it stays dry")
	}
}

func TestALeveeThatOnlyTheLargestFloodTopsStopsNoStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	var houses strings.Builder
	for i := range 32 {
		fmt.Fprintf(&houses, "h%d,%d,%d,RES,0.3,200000,100000\n", i, 450+400*(i/4), 450+300*(i%4))
	}
	site := madeUp(40, 20, 100, func(x, y float64) float64 {
		if y < 200 {
			return 10 - 0.0003*x
		}
		return 11.5 - 0.0003*x + 0.001*y
	}, houses.String(), `years = 100000
uncertainty = false
flows = { unit = "m3/s", log_mean = 2.3, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "west", from = 1, to = 199 }
outflow = [{ edge = "east", from = 1, to = 199, slope = 0.0003 }]
scenario = [{ name = "levee", levee = [{ line = [[1, 250], [3999, 250]], crest = 15.5 }] }]`)
	results, err := Run(t.Context(), load(t, site, nil), t.TempDir(), Local{})
	if err != nil {
		t.Fatal(err)
	}
	if before, after := results.Scenarios[0].AverageAnnualLoss, results.Scenarios[1].AverageAnnualLoss; after > before/1000 {
		t.Errorf("the town loses %v without the levee, and %v with it", before, after)
	}
}

func TestAHouseBelowASlopeFloodsWhenItsWallIsTopped(t *testing.T) {
	t.Parallel()
	hillside := func(x, y float64) float64 {
		if y > 130 {
			return 20
		}
		return stream(x, y)
	}
	s := load(t, madeUp(30, 20, 10, hillside, "house,155,127,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 110 }
scenario = [{ name = "wall", levee = [{ line = [[1, 123], [299, 123]], raise = 0.1 }] }]`), nil)
	if depth := s.Scenarios[1].Site.Solve(300).Depths()[1]; !(depth > 0) {
		t.Error("it stays dry")
	}
}

func TestNoBreachPassesThroughALowWallAtItsLeveesFoot(t *testing.T) {
	t.Parallel()
	dike := func(x, y float64) float64 {
		if y < 100 {
			return 7 - 0.0005*x
		}
		return max(13-max(math.Abs(y-115)-5, 0)/5, 8)
	}
	for works, refused := range map[string]bool{
		"levee = [{ line = [[1, 165], [399, 165]], crest = 12 }]":                                           true,
		"levee = [{ line = [[1, 172], [399, 172]], crest = 12 }]":                                           true,  // in the cell of its end
		"levee = [{ line = [[1, 178], [399, 178]], crest = 8.4 }]":                                          false, // beyond its end
		"levee = [{ line = [[1, 172], [399, 172]], crest = 8.4 }]":                                          true,
		"levee = [{ line = [[1, 185], [399, 185]], crest = 12 }]":                                           false,
		"levee = [{ line = [[1, 125], [399, 125]], crest = 13 }]":                                           false, // a wider top
		"levee = [{ line = [[1, 165], [399, 165]], crest = 12 }], fragility = { dike = [[9, 0], [10, 1]] }": false,
	} {
		_, err := study.Load(madeUp(40, 30, 10, dike, "inside,205,250,RES,0,1,0\n", anyRiver+`inflow = { edge = "west", from = 20, to = 100 }
outflow = [{ edge = "east", from = 20, to = 100, slope = 0.0005 }]
reach = [{ name = "dike", ends = [[205, 95], [205, 175]], fragility = [[8.5, 0], [9, 1]], breach_width = 30 }]
scenario = [{ name = "wall", `+works+` }]`).Write(t), nil)
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), `between the ends of reach "dike"`) {
			t.Errorf("%s: %v", works, err)
		}
	}
}

// wallOfPoints loads a scenario with some listed points, and reports whether a column between the first and the last has none.
func wallOfPoints(t *testing.T, points [][2]float64) (holed bool, err error) {
	text, listed := "x,y\n", map[int]bool{}
	for _, p := range points {
		text, listed[int(p[0]/10)] = text+fmt.Sprintf("%v,%v\n", p[0], p[1]), true
	}
	_, err = study.Load(madeUp(30, 20, 10, stream, "behind,155,195,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 90, to = 110 }
scenario = [{ name = "wall", levee = [{ cells = "wall.csv", crest = 20 }] }]`).Append("wall.csv", text).Write(t), nil)
	return len(listed) <= int(points[len(points)-1][0]/10), err
}

func TestALeveeOfUnevenPointsIsRefusedIfItHasAHole(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	draw := rand.New(rand.NewPCG(5, 6))
	for range 200 {
		step, uneven, slope := 6+8*draw.Float64(), 0.1+0.7*draw.Float64(), 0.15*draw.Float64()
		var points [][2]float64
		for x := 1.0; x < 300; x += step * (1 + uneven*(2*draw.Float64()-1)) {
			points = append(points, [2]float64{x, 125 + slope*x})
		}
		if holed, err := wallOfPoints(t, points); holed != (err != nil) {
			t.Errorf("points every %.1f m ± %.0f%%, with a hole %v: %v", step, 100*uneven, holed, err)
		}
	}
}

func TestALeveeOfPointsMayHaveAnOpeningOrATwin(t *testing.T) {
	t.Parallel()
	draw := rand.New(rand.NewPCG(7, 8))
	var centres, dense, even, twins [][2]float64
	for x := 5.0; x < 300; x++ {
		if int(x)%10 == 5 && x != 155 {
			centres = append(centres, [2]float64{x, 125 + 10*float64(int(x)/10%2)*math.Floor(x/200)})
		}
		if x < 149 || x > 161 {
			dense = append(dense, [2]float64{x + draw.Float64()/2, 125})
		}
		if int(x)%8 == 5 && x != 157 {
			even = append(even, [2]float64{x, 125})
		}
		if int(x)%6 == 5 {
			twins = append(twins, [2]float64{x + 3*draw.Float64() - 3, 128}, [2]float64{x + 3*draw.Float64() - 3, 141})
		}
	}
	for name, points := range map[string][][2]float64{"centres": centres, "dense": dense, "even": even, "twins": twins} {
		if _, err := wallOfPoints(t, points); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The sections end in cells that touch at a corner, and the house is in the tip of a third that the wall cuts off between them.
func TestTheJointOfTwoSectionsIsAWall(t *testing.T) {
	var rows []string
	for x := 5; x < 200; x += 10 {
		rows = append(rows, fmt.Sprintf("%d,145,0", x), fmt.Sprintf("%d,162,1", min(x+210, 399)))
	}
	s := load(t, inSections("behind,202,158,RES,0,1,0\n", 2, rows), nil)
	if depth := s.Scenarios[1].Site.Solve(20).Depths()[1]; depth > 0 {
		t.Errorf("the house behind the wall has %v m of water", depth)
	}
}

// The houses' cells reach from y = 120 to the foot of the hill at 150, and the wall passes each side of their centres.
func TestAWallThatIsOpenAtAnEndSparesNoHouseBelowASlope(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	belowSlope := func(x, y float64) float64 {
		if y > 30 && y < 90 {
			return 8 - 0.001*x
		}
		return 10 + 0.08*max(y-150, 0) - 0.001*x
	}
	listed := "x,y\n255,135\n285,135\n315,135\n345,135"
	for _, y := range []float64{122, 125, 134, 135, 137, 141, 145.5} {
		for levee, open := range map[string]bool{
			fmt.Sprintf("line = [[250, %v], [350, %[1]v]]", y):                         true,
			fmt.Sprintf("line = [[250, 209], [250, %v], [350, %[1]v]]", y):             true,
			fmt.Sprintf("line = [[250, 209], [250, %v], [350, %[1]v], [350, 209]]", y): false,
			"cells = 'wall.csv'": true,
		} {
			s := load(t, madeUp(20, 7, 30, belowSlope, "a,285,146,RES,0,1,0\n", westToEast+`inflow = { edge = "west", from = 30, to = 90 }
scenario = [{ name = "wall", levee = [{ `+levee+`, crest = 12.5 }] }]`).Append("wall.csv", listed), nil)
			before, after := s.Scenarios[0].Site.Solve(350).Depths()[1], s.Scenarios[1].Site.Solve(350).Depths()[1]
			if before < 0.4 || open && math.Abs(after-before) > 0.2 || !open && after > 0 {
				t.Errorf("%s takes the depth from %.2f m to %.2f m, at %+v", levee, before, after, s.Scenarios[1].Site.Plots[0])
			}
		}
	}
}

func TestAWallInTheCellsOfTheSeaKeepsItOut(t *testing.T) {
	t.Parallel()
	for _, x := range []float64{275, 285, 295} {
		s := load(t, madeUp(10, 6, 30, func(x, _ float64) float64 { return 9.5 - x/100 }, "a,45,75,RES,0,1,0\n", fmt.Sprintf(`years = 10
hydraulics = { series = "series.csv" }
sea = { edge = "east", level = "sea_m", location = 9.5, scale = 0.3, shape = 0 }
scenario = [{ name = "wall", levee = [{ line = [[%v, 1], [%[1]v, 179]], crest = 12 }] }]`, x)).Append("series.csv", "hours,sea_m\n0,7\n1,10\n2,7\n"), nil)
		half := s.Halved(&s.Scenarios[1])
		if open, walled, halved := s.Scenarios[0].Site.Solve(10).Depths()[1], s.Scenarios[1].Site.Solve(10).Depths()[1], half.Solve(10).Depths()[1]; open == 0 || walled+halved > 0 {
			t.Errorf("a wall at x = %v takes the depth from %.2f m to %.2f m, and to %.2f m on halved cells", x, open, walled, halved)
		}
	}
}

func TestALeveeHoldsOnASubgridUntilItIsTopped(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	draw := rand.New(rand.NewPCG(9, 10))
	for range 12 {
		west, east := 125+30*draw.Float64(), 125+30*draw.Float64()
		houses := fmt.Sprintf("behind,150,%v,RES,0,1,0\nbefore,150,%v,RES,0,1,0\n", (west+east)/2+1, (west+east)/2-1)
		site := load(t, madeUp(60, 40, 5, stream, houses, westToEast+fmt.Sprintf(`inflow = { edge = "west", from = 90, to = 110 }
scenario = [{ name = "wall", levee = [{ line = [[1, %v], [299, %v]], crest = 11.9 }] }]`, west, east)), nil).Scenarios[1].Site
		coarse := subgrid.New(&site.River, 2+draw.IntN(4)).Site(site)
		for flow, topped := range map[float64]bool{60: false, 250: true} {
			want, got := site.Solve(flow).Depths(), coarse.Solve(flow).Depths()
			if (got[1] > 0) != topped || got[2] == 0 || math.Abs(got[1]-want[1])+math.Abs(got[2]-want[2]) > 0.15 {
				t.Errorf("beside the levee from y = %v to %v, the depths are %.2f, and on a sub-grid of %d %.2f", west, east, want, coarse.River.Terrain.Subgrid.Size, got)
			}
		}
	}
}
