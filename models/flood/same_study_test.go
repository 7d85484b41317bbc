package flood

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

const valleyLength, valleyWidth, valleyCell = 14, 9, 80

// A valley is a physical study, in metres. It has a river, a fixed tributary and a levee to try, and perhaps a sea at its low end.
type valley struct {
	bed     [valleyLength][valleyWidth]float64
	houses  [][2]int // along and across
	logMean float64
	surgeAt float64 // hours; zero without a sea
}

func randomValley(seed uint64) valley {
	random := rand.New(rand.NewPCG(seed, 0))
	v := valley{logMean: 1.9 + 0.2*random.Float64(), surgeAt: float64(seed%2) * (2 + 2*random.Float64())}
	for along := range valleyLength {
		for across := range valleyWidth {
			bank := math.Abs(float64(across - valleyWidth/2))
			v.bed[along][across] = 1 - 0.1*float64(along) + min(bank, 1) + 0.25*bank + 0.2*random.Float64()
			if bank > 1 && along > 1 && random.IntN(3) == 0 {
				v.houses = append(v.houses, [2]int{along, across})
			}
		}
	}
	return v
}

// A writing is a way to put a valley into files. Its zero is in metres, with the river flowing east.
type writing struct {
	feet, centimetres, litres bool
	mirrored, transposed      bool
	datum, origin             float64
	margin                    int // of missing cells
	reversed, leveeAsTerrain  bool
}

func (w writing) units() (length string, perMetre float64, height string, heightsPerMetre float64) {
	length, perMetre = "m", 1
	if w.feet {
		length, perMetre = "ft", 1/0.3048
	}
	if w.centimetres {
		return length, perMetre, "cm", 100
	}
	return length, perMetre, length, perMetre
}

// cell returns the column, and the row from the south.
func (w writing) cell(along, across int) (column, row int) {
	if w.mirrored {
		along = valleyLength - 1 - along
	}
	if w.transposed {
		along, across = across, along
	}
	return along + w.margin, across + w.margin
}

func (w writing) place(along, across int) string {
	_, perMetre, _, _ := w.units()
	column, row := w.cell(along, across)
	return fmt.Sprintf("%f, %f", w.origin+(float64(column)+0.5)*valleyCell*perMetre, w.origin+(float64(row)+0.5)*valleyCell*perMetre)
}

func (w writing) grid(height func(along, across int) float64) string {
	_, perMetre, _, heightsPerMetre := w.units()
	columns, rows := valleyLength+2*w.margin, valleyWidth+2*w.margin
	if w.transposed {
		columns, rows = rows, columns
	}
	cells := slices.Repeat([]string{"-9999"}, columns*rows)
	for cell := range valleyLength * valleyWidth {
		column, row := w.cell(cell/valleyWidth, cell%valleyWidth)
		cells[(rows-1-row)*columns+column] = fmt.Sprint((w.datum + height(cell/valleyWidth, cell%valleyWidth)) * heightsPerMetre)
	}
	return fmt.Sprintf("ncols %d\nnrows %d\nxllcorner %[3]v\nyllcorner %[3]v\ncellsize %v\n%s", columns, rows, w.origin, valleyCell*perMetre, strings.Join(cells, " "))
}

func (w writing) write(v valley) brook.Site {
	length, _, height, heightsPerMetre := w.units()
	level := func(metres float64) float64 { return (w.datum + metres) * heightsPerMetre }
	flow, perCumec := "m3/s", 1.0
	if w.litres {
		flow, perCumec = "L/s", 1000
	}
	var houses []string
	for id, at := range v.houses {
		houses = append(houses, fmt.Sprintf("%d, %s, HOME, %v, 100000, 50000\n", id, w.place(at[0], at[1]), 0.2*heightsPerMetre))
	}
	if w.reversed {
		slices.Reverse(houses)
	}
	site := brook.Site{
		"terrain.asc": w.grid(func(along, across int) float64 { return v.bed[along][across] }), "curves.csv": brook.New()["curves.csv"],
		"buildings.csv": "id,x,y,occtype,found_ht,val_struct,val_cont\n" + strings.Join(houses, ""),
	}
	lowEnd := map[[2]bool]string{{false, false}: "east", {true, false}: "west", {false, true}: "north", {true, true}: "south"}[[2]bool{w.mirrored, w.transposed}]
	site.Append("study.toml", fmt.Sprintf(`seed = 1
years = 1000
terrain = { file = "terrain.asc", unit = %q, elevation_unit = %q, unchecked = true }
buildings = { file = "buildings.csv", height_unit = %[2]q, curves = "curves.csv", contents_percent_of = "contents" }
tributary = [{ point = [%s], flow = %v }]
`, length, height, w.place(3, 4), 5*perCumec))
	if v.surgeAt == 0 {
		site.Append("study.toml", fmt.Sprintf(`flows = { unit = %q, log_mean = %v, log_sd = 0.2, log_skew = 0, sizes = 5, extra_sizes = 0 }
hydraulics = { duration_hours = 4 }
inflow = { point = [%s] }
outflow = [{ edge = %q, slope = 0.001 }]
`, flow, v.logMean+math.Log10(perCumec), w.place(0, 4), lowEnd))
	} else {
		site.Append("series.csv", fmt.Sprintf("hours,tide_%[1]s,storm_%[1]s\n", height))
		for hours := range 9 {
			tide := 0.6 * math.Sin(float64(hours)/2.5)
			site.Append("series.csv", fmt.Sprintf("%d,%v,%v\n", hours, level(tide), level(tide+max(1-math.Abs(float64(hours)-v.surgeAt)/2, 0))))
		}
		site.Append("study.toml", fmt.Sprintf(`flows = { unit = %q }
hydraulics = { series = "series.csv" }
sea = { edge = %q, level = "storm_%s", tide = "tide_%[3]s", location = %v, scale = %v, shape = 0, sizes = 5, extra_sizes = 0, below = %v }
`, flow, lowEnd, height, level(1.8), 0.2*heightsPerMetre, level(0.5)))
	}
	const crest, bank = 2.9, 5
	site.Append("study.toml", fmt.Sprintf("[[scenario]]\nname = 'wall'\nlevee = [{ line = [[%s], [%s]], crest = %v }]\n", w.place(0, bank), w.place(valleyLength-1, bank), level(crest)))
	if !w.leveeAsTerrain {
		site.Append("levee.csv", "x,y\n")
		for along := range valleyLength {
			site.Append("levee.csv", w.place(along, bank)+"\n")
		}
		return site.Append("study.toml", fmt.Sprintf("[[scenario]]\nname = 'levee'\nlevee = [{ cells = 'levee.csv', crest = %v }]", level(crest)))
	}
	return site.Append("study.toml", "[[scenario]]\nname = 'levee'\nterrain = 'levee.asc'").Append("levee.asc", w.grid(func(along, across int) float64 {
		if across == bank {
			return crest
		}
		return v.bed[along][across]
	}))
}

// twoWritings returns a random one, and its opposite.
func twoWritings(seed uint64) [2]writing {
	random := rand.New(rand.NewPCG(seed, 1))
	coin := func() bool { return random.IntN(2) == 0 }
	w := writing{coin(), coin(), coin(), coin(), coin(), 400 * random.Float64(), 1e6 * random.Float64(), random.IntN(3), coin(), coin()}
	return [2]writing{w, {!w.feet, !w.centimetres, !w.litres, !w.mirrored, !w.transposed, 0, 0, 0, !w.reversed, !w.leveeAsTerrain}}
}

func TestOneStudyWrittenTwoWaysHasOneLoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for seed := range uint64(*valleys) {
		v, ways := randomValley(seed), twoWritings(seed)
		one, other := run(t, load(t, ways[0].write(v), nil), t.TempDir(), nil), run(t, load(t, ways[1].write(v), nil), t.TempDir(), nil)
		for i, scenario := range one.Scenarios {
			got, want := scenario.AverageAnnualLoss, other.Scenarios[i].AverageAnnualLoss
			t.Logf("seed %d, %s: %.2f and %.2f", seed, scenario.Name, got, want)
			if !(math.Abs(got/want-1) < 0.002) {
				t.Errorf("they differ, as %+v and as its opposite", ways[0])
			}
		}
	}
}

// withStructures puts the levee in the baseline, with a breach and a culvert, and adds rain.
func (w writing) withStructures(v valley) brook.Site {
	_, perMetre, _, heightsPerMetre := w.units()
	level := func(metres float64) float64 { return (w.datum + metres) * heightsPerMetre }
	rain, perMillimetre := "mm", 1.0
	if w.feet {
		rain, perMillimetre = "in", 1/25.4
	}
	w.leveeAsTerrain = true
	site := w.write(v).Replace("study.toml", "terrain.asc", "levee.asc").Replace("study.toml", "duration_hours = 4", "series = 'series.csv'")
	site["study.toml"], _, _ = strings.Cut(site["study.toml"], "[[scenario]]")
	return site.Append("series.csv", fmt.Sprintf("hours,rain_%s_h\n0,%v\n4,0\n", rain, 60*perMillimetre)).Append("study.toml", fmt.Sprintf(`
rain = { rate = "rain_%s_h", unit = %[1]q, infiltration = %v }
culvert = [{ ends = [[%s], [%s]], diameter = %v, length = %v, inverts = [%v, %[7]v] }]
reach = [{ name = "r", ends = [[%s], [%s]], breach_width = %v, fragility = [[%v, 0], [%v, 1]] }]
`, rain, 10*perMillimetre, w.place(11, 4), w.place(11, 6), 1.5*perMetre, 30*perMetre, level(1), w.place(9, 4), w.place(9, 6), 40*perMetre, level(1.85), level(2.5)))
}

func TestStructuresWrittenTwoWaysGiveOneFlood(t *testing.T) {
	t.Parallel()
	for seed := uint64(0); seed < uint64(*valleys); seed += 2 { // those without a sea
		var depths [2][]float64
		for i, w := range twoWritings(seed) {
			s := load(t, w.withStructures(randomValley(seed)), nil)
			scenario := &s.Scenarios[0]
			event := scenario.Site.Draws.Likeliest(300)
			if err := s.Breach(&event, scenario, s.Reaches); err != nil {
				t.Fatal(err)
			}
			flood := scenario.Site.SolveEvent(event)
			if !flood.Breaches[0].Failed || flood.Culverts[0].Volume == 0 {
				t.Errorf("seed %d: no water passed %+v or %+v", seed, flood.Breaches, flood.Culverts)
			}
			depths[i] = slices.Sorted(slices.Values(flood.Depths()))
		}
		if !slices.EqualFunc(depths[0], depths[1], func(a, b float64) bool { return math.Abs(a-b) < 0.005 }) {
			t.Errorf("seed %d:\n%.3f\n%.3f", seed, depths[0], depths[1])
		}
	}
}

func TestAHigherFloodNeverEndsWithALowerPeak(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*valleys) {
		s := load(t, writing{}.write(randomValley(seed)), nil)
		for _, scenario := range s.Scenarios {
			var before []float64
			for _, period := range []float64{1.1, 3, 20, 200, 5000} {
				size, _ := s.SizeOfPeriod(period)
				depths := scenario.Site.Solve(size).Depths()
				for house := range before {
					if depths[house] < before[house]-0.005 {
						t.Errorf("seed %d, %s: house %d has %.3f m in the %v-year flood, and had %.3f m", seed, scenario.Name, house, depths[house], period, before[house])
					}
				}
				before = depths
			}
		}
	}
}

var valleys = flag.Int("valleys", 4, "how many random valleys the properties are tried on")
