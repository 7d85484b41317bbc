package study

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// regraded returns the brook with another bed. Its channel is row 4.
func regraded(change func(column, row int) float64) brook.Site {
	text := "ncols 16\nnrows 9\nxllcorner 0\nyllcorner 0\ncellsize 100\n"
	for cell := range 16 * 9 {
		column, row := cell%16, cell/16
		across := math.Abs(float64(row - 4))
		text += fmt.Sprintf("%.2f ", 102-0.1*float64(column)+min(across, 1)+0.3*across+change(column, row))
	}
	site := brook.New()
	site["terrain.asc"] = text
	return site
}

func when(is bool, metres float64) float64 {
	if is {
		return metres
	}
	return 0
}

func TestRiversThatCannotGetOutAreRefused(t *testing.T) {
	bridge := func(column, _ int) float64 { return when(column == 2, 4) }
	for want, site := range map[string]brook.Site{
		"dams the river at (250, 450): water would stand 3.9 m deep": regraded(bridge),
		"the outflow misses the river: water would stand 1.6 m deep against the closed edge at (1550, 450)": brook.New().
			Replace("study.toml", "slope =", "from = 600\nto = 700\nslope ="),
	} {
		if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v, want %q", err, want)
		}
	}
	coast := brook.Coast()
	coast["terrain.asc"] = regraded(bridge)["terrain.asc"]
	expectRefusal(t, coast, "dams the river at (250, 450)")
	load(t, regraded(bridge).Replace("study.toml", "[hydraulics]", "[hydraulics]\nhighest_dam = 4"))
	load(t, regraded(bridge).Append("study.toml", "[[culvert]]\nends = [[150, 450], [350, 450]]\nwidth = 10\nheight = 3"))
}

func TestSoundRiversAreNotRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		load(t, regraded(func(_, _ int) float64 { return random.Float64() - 0.5 }))
	}
	for _, change := range []func(column, row int) float64{
		func(column, row int) float64 { return when(row == 4 && column > 5 && column < 9, -9) }, // a lake
		func(column, row int) float64 { return when(row == 4 && column == 14, -6) },             // a scour hole at the outflow
		func(column, row int) float64 { return when(row == 4 && column > 7, -6) },               // a waterfall
		func(column, row int) float64 { return when(row == 4, 0.1*float64(column)-2) },          // a level canal
		func(column, row int) float64 { return when(row == 4 && column == 9, 0.9) },             // a weir
		func(_, row int) float64 { return when(row == 8, -5) },                                  // low land behind a bank
	} {
		load(t, regraded(change))
	}
}
