package study

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
)

func TestATileInAnotherUnitIsFoundOnLowLandAndAWallIsNot(t *testing.T) {
	const side = 80
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		level, phase, west, north := 3+20*random.Float64(), 6*random.Float64(), 5+random.IntN(30), 5+random.IntN(30)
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
				if column >= west && column < west+40 && row >= north && row < north+40 {
					height = patch(height)
				}
				g.Values = append(g.Values, height)
			}
			if err := (surface{g, metre, 10}).check(); (err != nil) != strings.HasPrefix(name, "tile") {
				t.Errorf("seed %d, %s: %v", seed, name, err)
			}
		}
	}
}
