package flood

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func load(t *testing.T, site brook.Site, adjust func(*study.File)) *study.Study {
	t.Helper()
	s, err := study.Load(site.Write(t), adjust)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// madeUp returns a study in metres on any ground. Its buildings, of the type RES, lose a tenth of their value for each metre.
func madeUp(columns, rows int, size float64, ground func(x, y float64) float64, buildings, keys string) brook.Site {
	terrain := fmt.Appendf(nil, "ncols %d\nnrows %d\nxllcorner 0\nyllcorner 0\ncellsize %v\n", columns, rows, size)
	for cell := range columns * rows {
		terrain = fmt.Appendf(terrain, "%.3f\n", ground((float64(cell%columns)+0.5)*size, (float64(rows-cell/columns)-0.5)*size))
	}
	return brook.Site{
		"terrain.asc": string(terrain), "buildings.csv": inventory + buildings,
		"curves.csv": "occtype,part,depth_m,damage_pct\nRES,structure,0,0\nRES,structure,10,100\nRES,contents,0,0\nRES,contents,10,100\n",
		"study.toml": "seed = 1\nterrain = { file = 'terrain.asc', unit = 'm', unchecked = true }\nbuildings = { file = 'buildings.csv', height_unit = 'm', contents_percent_of = 'contents', curves = 'curves.csv' }\n" + keys,
	}
}

// oneHouse returns a valley with banks that rise by 1 in 100, and a house of 1,000,000 on them.
func oneHouse(y, floor float64, keys string) brook.Site {
	return madeUp(12, 10, 50, func(x, y float64) float64 {
		if y > 150 && y < 250 {
			return 8 - x/2000
		}
		return 10 - x/2000 + max(y-200, 200-y)/100
	}, fmt.Sprintf("house,275,%v,RES,%v,1000000,0\n", y, floor), keys+`
inflow = { edge = "west", from = 150, to = 250 }
outflow = [{ edge = "east", from = 0, to = 500, slope = 0.0005 }]
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.25, log_skew = 0, sizes = 12 }
`)
}
