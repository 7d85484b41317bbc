package study

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
)

func TestATileInAnotherUnitIsFoundOnLowLandAndAWallIsNot(t *testing.T) {
	tier.Long(t)
	const side = 80
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		level, phase, west, north := 3+20*random.Float64(), 6*random.Float64(), 5+random.IntN(30), 5+random.IntN(30)
		sin, cos := math.Sincos(float64(seed/50) * phase) // the second half slant
		for name, patch := range map[string]func(float64) float64{
			"tile in metres": func(height float64) float64 { return height * 0.3048 },
			"tile in feet":   func(height float64) float64 { return height / 0.3048 },
			"level block":    func(float64) float64 { return level / 0.3048 },
			"raised block":   func(height float64) float64 { return height + level/0.3048 - level },
			"dock":           func(float64) float64 { return level * 0.3048 },
		} {
			g := &grid.Grid{Frame: grid.Frame{Columns: side, Rows: side}}
			for cell := range side * side {
				column, row := cell%side, cell/side
				height := level * (1 + 0.1*math.Sin(phase+float64(column)/9) + 0.1*math.Cos(float64(row)/7) + 0.005*random.NormFloat64())
				x, y := float64(column-west)-19.5, float64(row-north)-19.5
				if max(math.Abs(x*cos+y*sin), math.Abs(y*cos-x*sin)) < 20 {
					height = patch(height)
				}
				g.Values = append(g.Values, height)
			}
			if err := (surface{g, metre, 10}).checkSeams(); (err != nil) != strings.HasPrefix(name, "tile") {
				t.Errorf("seed %d, %s: %v", seed, name, err)
			}
		}
	}
}

func TestSoundLowlandOnSmallerCellsHasNoSeam(t *testing.T) {
	tier.Long(t)
	const side = 240
	for seed := range uint64(60) {
		random, coarse := rand.New(rand.NewPCG(seed, 1)), 2+int(seed%5)
		var waves [18]struct{ angle, phase, length float64 }
		for i := range waves {
			waves[i].angle, waves[i].phase = 6.3*random.Float64(), 6.3*random.Float64()
			waves[i].length = []float64{2000, 1000, 600, 300, 200, 120}[i/3] * (0.7 + 0.6*random.Float64())
		}
		g := &grid.Grid{Frame: grid.Frame{Columns: side, Rows: side}}
		for cell := range side * side {
			x, y := float64(25*(cell%side/coarse*coarse)), float64(25*(cell/side/coarse*coarse))
			height := 3 - 7*x*x*x/(6000*6000*6000)
			for _, w := range waves {
				height += 0.5 * math.Pow(w.length/1000, 0.4) * math.Sin(w.phase+6.28*(x*math.Cos(w.angle)+y*math.Sin(w.angle))/w.length)
			}
			g.Values = append(g.Values, height)
		}
		if err := (surface{g, metre, 25}).checkSeams(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestAChannelWhoseBanksFallFasterThanItsBedHasNoSeam(t *testing.T) {
	const columns, rows = 100, 12
	for seed := range uint64(300) {
		random, g := rand.New(rand.NewPCG(seed, 2)), &grid.Grid{Frame: grid.Frame{Columns: columns, Rows: rows}}
		bed, depth, fall, noise := 0.2+2*random.Float64(), 1+3*random.Float64(), 0.02*random.Float64(), 0.02*float64(seed%2)
		for cell := range columns * rows {
			height := bed + fall*float64(cell%columns)
			if row := cell / columns; row < 4 || row > 7 {
				height = bed + depth + 3*fall*float64(cell%columns)
			}
			g.Values = append(g.Values, height+noise*random.NormFloat64())
		}
		if err := (surface{g, metre, 10}).checkSeams(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// plain returns land of 10 m cells that falls evenly and has noise, with a change on each row.
func plain(random *rand.Rand, columns, rows int, change func(row int, height, noise float64) float64) surface {
	g, level, fall := &grid.Grid{Frame: grid.Frame{Columns: columns, Rows: rows}}, 1+10*random.Float64(), 0.015+0.03*random.Float64()
	for cell := range columns * rows {
		g.Values = append(g.Values, change(cell/columns, level+fall*float64(cell%columns), 0.03*random.NormFloat64()))
	}
	return surface{g, metre, 10}
}

func TestATileOnAnEvenSlopeIsFoundThoughItsEdgeIsBlurred(t *testing.T) {
	for seed := range uint64(60) {
		blur, factor := float64(seed%3), []float64{0.3048, 1 / 0.3048}[seed%2]
		land := plain(rand.New(rand.NewPCG(seed, 3)), 100, 40, func(row int, height, noise float64) float64 {
			inside := min(max(float64(row-19)/(1+blur), 0), 1)
			return (height + noise) * (1 - inside + inside*factor)
		})
		if land.checkSeams() == nil {
			t.Errorf("seed %d: it passes", seed)
		}
	}
}

// Each has nearly the heights of a tile in metres.
func TestAChannelOrATerraceOnAnEvenSlopeIsNoTile(t *testing.T) {
	for seed := range uint64(20) {
		for name, change := range map[string]func(int, float64, float64) float64{
			"smooth channel": func(row int, height, noise float64) float64 {
				return (height + noise) * map[bool]float64{true: 0.32, false: 1}[row > 15 && row < 20+int(seed)]
			},
			"rough terrace": func(row int, height, noise float64) float64 {
				return height*map[bool]float64{true: 0.3048, false: 1}[row > 25] + noise
			},
		} {
			if err := plain(rand.New(rand.NewPCG(seed, 4)), 100, 56, change).checkSeams(); err != nil {
				t.Errorf("seed %d, %s: %v", seed, name, err)
			}
		}
	}
}

func TestASmallTileWithBlurredEdgesIsFoundByItsCorner(t *testing.T) {
	const side = 60
	for seed := range uint64(10) {
		for name, patch := range map[string]func(height, noise float64) float64{
			"tile":  func(height, noise float64) float64 { return 0.3048 * (height + noise) },
			"basin": func(_, noise float64) float64 { return 0.3048 * (10 + noise) },
			"pit":   func(height, noise float64) float64 { return height + noise - 7 },
		} {
			random, g := rand.New(rand.NewPCG(seed, 5)), &grid.Grid{Frame: grid.Frame{Columns: side, Rows: side}}
			for cell := range side * side {
				x, y := float64(cell%side-side/2), float64(cell/side-side/2)
				height, noise, inside := 10+0.04*x+0.04*y, 0.05*random.NormFloat64(), min(max((11-max(x, -x, y, -y))/2, 0), 1)
				g.Values = append(g.Values, (1-inside)*(height+noise)+inside*patch(height, noise))
			}
			if err := (surface{g, metre, 20}).checkSeams(); (err != nil) != (name == "tile") {
				t.Errorf("seed %d, %s: %v", seed, name, err)
			}
		}
	}
}
