package flood

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// A town lies on both banks of a winding river, below a hill to its north. It has one wall.
type town struct {
	ground        func(x, y float64) float64
	houses, water string
	levee         string
}

const townColumns, townRows, townCell = 16, 10, 30.0

func randomTown(seed uint64) town {
	draw := rand.New(rand.NewPCG(seed, 52))
	between := func(low, high float64) float64 { return low + (high-low)*draw.Float64() }
	const east, north = townColumns * townCell, townRows * townCell
	middle, bend, width, depth := between(70, 110), between(0, 25), between(36, 60), between(1, 2)
	slope, across, foot := between(0.0005, 0.002), between(0, 0.006), between(210, 250)
	if seed%3 == 0 { // one cell wide
		middle, bend, width, depth = 105, 0, 30, depth+0.7
	}
	river := func(x float64) float64 { return middle + bend*math.Sin(x/90) }
	ground := func(x, y float64) float64 {
		x, y = (math.Floor(x/townCell)+0.5)*townCell, (math.Floor(y/townCell)+0.5)*townCell
		if off := math.Abs(y - river(x)); off > width/2 {
			return 10 - slope*x + across*off + 0.1*max(y-foot, 0)
		}
		return 10 - slope*x - depth
	}
	var houses strings.Builder
	for i := 0; i < 40; {
		if x, y := between(35, east-35), between(5, foot); math.Abs(y-river(x)) > width/2+20 {
			fmt.Fprintf(&houses, "h%d,%.1f,%.1f,RES,%.1f,200000,0\n", i, x, y, between(0, 0.3))
			i++
		}
	}
	shape := wallShape{between, func(x float64) float64 { return river(x) + width/2 }, foot}
	inRiver := func(p [2]float64) bool { return p[1] < river(p[0]) || ground(p[0], p[1]+10) < 9.5-slope*p[0] }
	line := shape.corners(seed)
	for !*wallsAnywhere && slices.ContainsFunc(pointsAlong(line), inRiver) {
		line = shape.corners(seed)
	}
	written, _ := json.Marshal(line) // which is TOML too
	height := fmt.Sprintf("crest = %.2f", 10+between(0.3, 2))
	if draw.IntN(3) == 0 {
		height = fmt.Sprintf("raise = %.2f", between(0.3, 2))
	}
	bankfull := width * math.Pow(depth, 5.0/3) * math.Sqrt(slope) / 0.04
	return town{ground, houses.String(), fmt.Sprintf(`years = 10000
uncertainty = false
hydraulics = { manning_n = 0.04, duration_hours = 1.5, ramp_hours = 0.2 }
flows = { unit = "m3/s", log_mean = %.2f, log_sd = 0.25, log_skew = 0, sizes = 12, extra_sizes = 6 }
inflow = { edge = "west", from = %v, to = %v }
outflow = [{ edge = "east", from = 0, to = 210, slope = %.4f }]
`, math.Log10(bankfull*between(0.7, 1.2)), math.Floor(middle/townCell)*townCell, math.Floor(middle/townCell+1)*townCell, slope),
		fmt.Sprintf("{ line = %s, %s }", written, height)}
}

var wallsAnywhere = flag.Bool("walls-anywhere", false, "let the towns' walls stand more than 10 m out in the river, or cross it")

// A wallShape draws walls between a river's bank and the foot of a hill.
type wallShape struct {
	between func(low, high float64) float64
	bank    func(x float64) float64
	foot    float64
}

func (w wallShape) corners(kind uint64) (line [][2]float64) {
	const east, north = townColumns * townCell, townRows * townCell
	add := func(x, y float64) {
		line = append(line, [2]float64{min(max(math.Round(10*x)/10, 1), east-1), min(max(math.Round(10*y)/10, 1), north-1)})
	}
	between := w.between
	switch x, y, angle := between(100, east-100), between(130, 200), between(0, math.Pi); kind % 4 {
	case 0: // straight
		sin, cos := math.Sincos(angle)
		reach := between(40, 200)
		add(x-reach*cos, y-reach*sin)
		add(x+reach*cos, y+reach*sin)
	case 1: // a ring
		for corner, radius := 0, between(25, 80); corner <= 5; corner++ {
			sin, cos := math.Sincos(angle + float64(corner%5)*2*math.Pi/5)
			add(x+radius*cos, y+radius*sin)
		}
	default: // along the bank and up to the hill, at one end or both
		west, far := between(40, 180), between(300, east-40)
		add(west+between(-40, 40), w.foot+between(25, 50))
		add(west, w.bank(west)+between(-10, 50))
		add(far, w.bank(far)+between(-10, 50))
		if kind%8 != 2 {
			add(far+between(-40, 40), w.foot+between(25, 50))
		}
	}
	return line
}

func pointsAlong(line [][2]float64) (points [][2]float64) {
	for i, to := range line[1:] {
		for share := 0.0; share <= 1; share += 1.0 / 64 {
			points = append(points, [2]float64{line[i][0] + share*(to[0]-line[i][0]), line[i][1] + share*(to[1]-line[i][1])})
		}
	}
	return points
}

// site returns the town with each of its cells cut into parts × parts, which leaves the ground as it is.
func (t town) site(parts int) brook.Site {
	return madeUp(townColumns*parts, townRows*parts, townCell/float64(parts), t.ground, t.houses, t.water+"scenario = [{ name = 'wall', levee = ["+t.levee+"] }]")
}
