package flood

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// townAndMeadow returns a river with a town of so many rows behind one levee, and a small empty meadow behind the other.
func townAndMeadow(rows int, chance, width float64) brook.Site {
	return madeUp(12, 6+rows, 50, func(x, y float64) float64 {
		switch {
		case y > 150 && y < 250:
			return 8 - x/2000
		case y > 300:
			return 8
		case y > 50 && y < 100 && x > 400 && x < 500:
			return 9
		}
		return 16
	}, "town,275,375,RES,0.1,10000000,0\n", fmt.Sprintf(`years = 100
inflow = { edge = "west", from = 150, to = 250 }
outflow = [{ edge = "east", from = 150, to = 250, slope = 0.0005 }]
flows = { unit = "m3/s", log_mean = 2.2, log_sd = 0.15, log_skew = 0 }
hydraulics = { duration_hours = 6 }
[[reach]]
name = "town"
ends = [[225, 225], [225, 325]]
fragility = [[9, 0], [9.5, %v]]
breach_width = %v
`, chance, width))
}

const meadow = "[[reach]]\nname = 'meadow'\nends = [[425, 175], [425, 75]]\nfragility = [[9, 0], [9.5, 0.9]]\nbreach_width = 20\n"

func TestAReachThatSettlesDoesNotHideOneThatHasNot(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	_, err := Run(t.Context(), load(t, townAndMeadow(20, 0.05, 5).Append("study.toml", meadow), nil), t.TempDir(), Local{})
	if err == nil || !strings.Contains(err.Error(), "floods in which a reach fails have not settled") {
		t.Error(err)
	}
}

func TestAWeakReachDoesNotHideAStrongOne(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	alone := run(t, load(t, townAndMeadow(4, 0.0005, 40), nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	if both := run(t, load(t, townAndMeadow(4, 0.0005, 40).Append("study.toml", meadow), nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss; !(math.Abs(both/alone-1) < 0.02) {
		t.Errorf("the town loses %v, and %v once the meadow's bank can fail", alone, both)
	}
}

func TestAnInnerDikeCountsEvenIfNoYearBreaksIt(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	loss := func(chance float64) float64 {
		site := madeUp(8, 3, 100, func(x, _ float64) float64 { return []float64{0, 0, 5, -1, -1, 6, -4, -4}[int(x/100)] },
			"town,50,150,RES,0,100000000,0\n", fmt.Sprintf(`years = 50
hydraulics = { series = "series.csv" }
sea = { edge = "east", level = "storm_m", location = 2.3, scale = 0.25, shape = 0.1, cut_off = "dry" }
reach = [
  { name = "outer", ends = [[650, 150], [450, 150]], fragility = [[2, 0], [3, 0.6]], breach_width = 50 },
  { name = "inner", ends = [[350, 150], [150, 150]], fragility = [[0.5, 0], [0.6, %v]], breach_width = 50 },
]
`, chance)).Append("series.csv", "hours,storm_m\n0,-1.5\n6,2.5\n12,-1.5\n15,-1.5\n")
		got := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]
		if outer, inner := got.Reaches[0].Loss, got.Reaches[1].Loss; outer <= 0 || inner <= 0 || math.Abs((outer+inner)/got.AverageAnnualLoss-1) > 0.001 {
			t.Errorf("the town's %v came through both reaches, which have %v and %v", got.AverageAnnualLoss, outer, inner)
		}
		return got.AverageAnnualLoss
	}
	if sure, rare := loss(1), loss(0.0001); !(math.Abs(rare/0.0001/sure-1) < 0.02) {
		t.Errorf("the town loses %v behind a dike that always fails, and %v behind one that does so once in 10,000 times", sure, rare)
	}
}

// The polder is deepest when several of its sea walls fail and the dike that would drain it holds, which no reference has.
func TestMapsGoDeeperThanTheirReferences(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := madeUp(16, 10, 100, func(x, _ float64) float64 {
		return []float64{-6, -6, -6, -6, -6, -6, 5, -1, -1, -1, -1, -1, -1, 6, -4, -4}[int(x/100)]
	}, "house,1050,450,RES,0,1000000,0\n", `years = 200
uncertainty = false
hydraulics = { series = "series.csv" }
sea = { edge = "east", level = "storm_m", location = 2.3, scale = 0.25, shape = 0.1, cut_off = "dry" }
[[reach]]
name = "inner"
ends = [[750, 450], [550, 450]]
fragility = [[-0.8, 0], [3, 0.1]]
breach_width = 200
`).Append("series.csv", "hours,storm_m\n0,-1.5\n6,2.5\n12,-1.5\n15,-1.5\n")
	for y := 150; y < 800; y += 200 {
		site.Append("study.toml", fmt.Sprintf("[[reach]]\nname = 'sea%d'\nends = [[1450, %[1]d], [1250, %[1]d]]\nfragility = [[2, 0], [3, 0.6]]\nbreach_width = 5\n", y))
	}
	got := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]
	for i, m := range got.DepthMaps {
		if mapped, want := float64(m.Depths[5*16+10]), got.Losses[i].Loss/100_000; math.Abs(mapped-want) > got.MapStep+0.005 {
			t.Errorf("the %d-year map has %.2f m, and the years %.2f m", m.ReturnPeriod, mapped, want)
		}
	}
	if label := got.YearsJob().Label; label != "baseline-deeper1" {
		t.Errorf("the last job is %s", label)
	}
}

func TestAFloodGoesOnUntilItsBreachHasOpened(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(duration string, breachHours int) (*Results, error) {
		site := townAndMeadow(4, 0.5, 40).Replace("study.toml", "duration_hours = 6", duration).Append("study.toml", fmt.Sprintln("breach_hours =", breachHours))
		return Run(t.Context(), load(t, site, nil), t.TempDir(), Local{})
	}
	quick, err := with("", 1)
	slow, slowErr := with("", 24)
	if err != nil || slowErr != nil {
		t.Fatal(err, slowErr)
	}
	if got, want := slow.Scenarios[0].AverageAnnualLoss, quick.Scenarios[0].AverageAnnualLoss; !(math.Abs(got/want-1) < 0.02) {
		t.Errorf("the town loses %v through a slow breach, and %v through a quick one", got, want)
	}
	if _, err := with("duration_hours = 6", 24); err == nil || !strings.Contains(err.Error(), "a breach is still opening") {
		t.Errorf("floods that end first: %v", err)
	}
}

func TestAReachIsNotBlamedForLandThatItsWaterNeverReaches(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	got := run(t, load(t, townAndMeadow(4, 0.3, 40).Append("study.toml", meadow), nil), t.TempDir(), nil).Scenarios[0]
	if town, meadow := got.Reaches[0], got.Reaches[1]; meadow.Chance == 0 || meadow.Loss != 0 || math.Abs(town.Loss/got.AverageAnnualLoss-1) > 1e-6 {
		t.Errorf("the town loses %v, through %+v", got.AverageAnnualLoss, got.Reaches)
	}
}
